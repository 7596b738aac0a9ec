package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// closer closes consecutive ledgers for a session or a Producer. After an error
// only replaceList and close may follow.
type closer struct {
	options  Options
	previous header // of the last closed ledger; zero before genesis
	lastHash chain.Hash
	list     *bucketlist.List
	state    *state.State

	applier      *apply.Applier
	sorter       apply.Sorter
	headerBuffer []byte
	upgradeMeta  []byte
}

// ledgerInput is what consensus decides about a ledger.
type ledgerInput struct {
	value        consensusValue
	record       []byte                  // canonical TransactionHistoryEntry, or nil
	transactions []*envelope.Transaction // those of record; closeLedger reorders them
	// developmentOrder, if it is not nil, holds the index in apply order of each transaction hash. See Recloser.
	developmentOrder map[chain.Hash]int
}

// newCloser returns a closer before genesis.
func newCloser(options Options) *closer {
	c := &closer{options: options, applier: apply.NewApplier(!options.SkipMeta), list: bucketlist.New(options.Buckets)}
	c.state = state.New(c.list, options.getCacheBytes())
	return c
}

// openCloser returns a closer after start, an anchored checkpoint ledger.
func openCloser(ctx context.Context, options Options, source engine.Source, start *chain.Ledger) (*closer, error) {
	previous, err := parseHeader(start.Header)
	if err != nil {
		return nil, err
	}
	if err := checkProtocol(previous.version); err != nil {
		return nil, attributeToLedger(err, start.Sequence+1)
	}
	list, err := restoreList(ctx, options.Buckets, source, start)
	if err != nil {
		return nil, fmt.Errorf("load the snapshot of ledger %d: %w", start.Sequence, err)
	}
	c := newCloser(options)
	c.replaceList(list, &previous, start.Hash)
	if err := c.pinOfferDependencies(); err != nil {
		c.close()
		return nil, fmt.Errorf("load the order book of ledger %d: %w", start.Sequence, err)
	}
	return c, nil
}

// replaceList continues after another ledger. It takes ownership of list and drops all cached entries.
func (c *closer) replaceList(list *bucketlist.List, previous *header, lastHash chain.Hash) {
	c.list.Close()
	c.list, c.previous, c.lastHash = list, *previous, lastHash
	c.state = state.New(list, c.options.getCacheBytes())
}

func (c *closer) close() { c.list.Close() }

// closeLedger charges fees, applies transactions and upgrades, and adds the bucket batch.
func (c *closer) closeLedger(input ledgerInput, verifier signature.Verifier) (chain.Ledger, error) {
	next := c.previous
	next.sequence, next.previousHash, next.value = next.sequence+1, c.lastHash, input.value

	c.sorter.SortForApply(input.transactions, input.value.getSetHash())
	described := c.describeLedger(&next)
	if order := input.developmentOrder; order != nil {
		slices.SortFunc(input.transactions, func(a, b *envelope.Transaction) int { return order[a.Hash] - order[b.Hash] })
		described.IsDevelopmentBuild = true
	}
	counters := &c.state.Counters
	*counters = state.Counters{TotalCoins: next.totalCoins, FeePool: next.feePool, InflationSequence: next.inflationSequence, IDPool: next.idPool}
	baseFee := apply.ComputeBaseFee(next.baseFee, next.maxTxSetSize, input.transactions)
	output, err := c.applier.Apply(c.state, verifier, described, baseFee, input.transactions)
	if err != nil {
		return chain.Ledger{}, attributeToLedger(err, next.sequence)
	}
	next.totalCoins, next.feePool, next.inflationSequence, next.idPool = counters.TotalCoins, counters.FeePool, counters.InflationSequence, counters.IDPool
	next.resultSetHash = archive.ComputeResultSetHash(output.Results)
	upgradeMeta, err := c.applyUpgrades(&next)
	if err != nil {
		return chain.Ledger{}, attributeToLedger(err, next.sequence)
	}
	ledger, err := c.sealLedger(&next)
	if err != nil {
		return chain.Ledger{}, err
	}
	ledger.Transactions = input.record
	ledger.Results = archive.EncodeResultsRecord(next.sequence, output.Results)
	if !c.options.SkipMeta {
		ledger.Meta = encodeMeta(&ledger, output.Meta, upgradeMeta)
	}
	return ledger, nil
}

// describeLedger returns the values of an open ledger's header that transactions and upgrades read.
func (c *closer) describeLedger(h *header) apply.Ledger {
	return apply.Ledger{
		Sequence: uint32(h.sequence), CloseTime: h.value.getCloseTime(), Version: h.version, BaseFee: h.baseFee, BaseReserve: h.baseReserve,
		Flags: h.getFlags(), IsPublicNetwork: c.options.Passphrase == network.PublicNetworkPassphrase,
	}
}

// sealLedger writes the state's changes to the bucket list, completes next and makes it the last closed ledger.
func (c *closer) sealLedger(next *header) (chain.Ledger, error) {
	err := c.state.FinishLedger(func(changes []bucketlist.Change) error {
		return c.list.AddBatch(next.sequence, next.version, changes)
	})
	if err != nil {
		return chain.Ledger{}, attributeToLedger(err, next.sequence)
	}
	next.stateHash = c.list.Hash()
	next.updateSkipList()
	c.headerBuffer = next.appendXDR(c.headerBuffer[:0])
	record := archive.EncodeHeaderRecord(c.headerBuffer)
	c.previous, c.lastHash = *next, chain.Hash(record)
	return chain.Ledger{
		Sequence: next.sequence, Hash: c.lastHash, PreviousHash: next.previousHash, StateHash: next.stateHash, Header: record,
	}, nil
}

// attributeToLedger names the ledger in err, which occurred while closing it.
func attributeToLedger(err error, sequence chain.Sequence) error {
	if unsupported, ok := errors.AsType[*engine.UnsupportedError](err); ok {
		return &engine.UnsupportedError{Ledger: sequence, Feature: unsupported.Feature}
	}
	return fmt.Errorf("close ledger %d: %w", sequence, err)
}
