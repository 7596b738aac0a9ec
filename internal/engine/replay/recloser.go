package replay

import (
	"context"
	"errors"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Recloser closes recorded ledgers again, one at a time, with the code of an
// Engine's session. It is not safe for concurrent use, and after an error only Close may follow.
type Recloser struct{ session session }

// OpenRecloser starts after start, a checkpoint ledger whose snapshot source has, or before genesis if start is nil.
func OpenRecloser(ctx context.Context, options Options, source engine.Source, start *chain.Ledger) (*Recloser, error) {
	if start == nil {
		return newRecloser(newCloser(options)), nil
	}
	c, err := openCloser(ctx, options, source, start)
	if err != nil {
		return nil, err
	}
	return newRecloser(c), nil
}

// NewRecloserAfterGenesis starts before second, ledger 2 of a chain whose ledger 1 has the given version and
// xdr(LedgerEntry) values. Header fields that ledger 2 upgrades are assumed to have had the usual values of genesis.
func NewRecloserAfterGenesis(options Options, second *chain.Ledger, version uint32, entries [][]byte) (*Recloser, error) {
	next, err := parseHeader(second.Header)
	if err != nil {
		return nil, err
	}
	genesis := newGenesisHeader()
	if genesis.version = version; len(next.value.listUpgrades()) == 0 {
		genesis.totalCoins, genesis.baseFee, genesis.baseReserve, genesis.maxTxSetSize = next.totalCoins, next.baseFee, next.baseReserve, next.maxTxSetSize
	}
	changes := make([]bucketlist.Change, len(entries))
	for index, entry := range entries {
		changes[index] = bucketlist.Change{Kind: bucketlist.Init, Data: entry}
	}
	c := newCloser(options)
	if err := c.list.AddBatch(1, version, changes); err != nil {
		c.close()
		return nil, err
	}
	c.previous, c.lastHash = genesis, second.PreviousHash
	return newRecloser(c), nil
}

func newRecloser(c *closer) *Recloser {
	return &Recloser{session{closer: c, networkID: archive.ComputeNetworkID(c.options.Passphrase)}}
}

// CloseLedger closes the next ledger, whose Results are set. An *engine.DivergenceError reports another header hash.
//
// developmentOrder is nil, except for a ledger of a development build of stellar-core. It then holds the index of each
// transaction hash in that build's apply order, and ManageData is executed at protocol 3 as well.
func (r *Recloser) CloseLedger(recorded *chain.Ledger, developmentOrder map[chain.Hash]int) (chain.Ledger, error) {
	ledger, err := r.session.replayLedger(recorded, signature.Exact{}, developmentOrder)
	if divergence, isDivergence := errors.AsType[*engine.DivergenceError](err); isDivergence && r.session.divergentResults != nil {
		divergence.Detail = describeFirstResultDifference(recorded.Results, r.session.divergentResults) + "; " + divergence.Detail
	}
	return ledger, err
}

// Close releases the buckets.
func (r *Recloser) Close() { r.session.Close() }
