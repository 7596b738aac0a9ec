// Package contractsim closes the ledgers of a synthetic chain from its upgrade to protocol 20 on.
//
// Classic transactions are executed. No contract is: a Call states its own effects, and the closer applies
// them by the rules for fees, TTLs, restoration and eviction. The package shares no code with the prover
// of meta (engine/meta) or with its parser (stellar/ledgermeta), so each checks the other.
package contractsim

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// The first protocol with each feature.
const (
	ProtocolContracts = 20
	// protocolNetFeeBumps subtracts the refund from feeCharged of a fee bump.
	protocolNetFeeBumps = 21
	// ProtocolHotArchive also has the parallel phase, automatic restoration, late refunds and the events of CAP-67.
	ProtocolHotArchive = 23
	// protocolWithoutInnerFee reports no fee in the inner result of a fee bump.
	protocolWithoutInnerFee = 25
)

// Options configures a Closer.
type Options struct {
	Passphrase string
	// Buckets holds the large buckets. If it is nil, all buckets stay in memory.
	Buckets    *bucketlist.Directory
	CacheBytes int64
	// Archival is the setting that the upgrade to ProtocolContracts creates.
	Archival xdr.StateArchivalSettings
	// LastLedger is that of replay.Options.
	LastLedger chain.Sequence
}

func (o *Options) getHorizon() chain.Sequence { return cmp.Or(o.LastLedger, math.MaxUint32) }

// Proposal is the content of a new ledger. Its signatures are not verified.
type Proposal struct {
	CloseTime uint64 // Unix seconds
	// Version is the protocol after the ledger, at least ProtocolContracts.
	Version      uint32
	Transactions []*replay.Transaction
	// Calls have distinct sources. Neither those nor their fee sources pay the fee of one of Transactions.
	Calls Stages
	// Preload, if set, is from a Preloader of the Closer. It never affects a result.
	Preload *state.Preload
}

// Closer closes consecutive ledgers. It is not safe for concurrent use, and after an error only Close may follow.
type Closer struct {
	options Options
	// header is that of the last closed ledger, or of the open ledger before its upgrade.
	header     xdr.LedgerHeader
	lastHash   chain.Hash
	live       *bucketlist.List
	hotArchive *bucketlist.List // nil before ProtocolHotArchive
	state      *state.State

	applier    *apply.Applier
	sorter     apply.Sorter
	warmer     state.Warmer
	hotChanges []bucketlist.Change
	scratch    []byte
	// callBytes is the size of the encoded calls of the last ledger.
	callBytes int
}

// New returns a closer after last, whose header fields are set and whose protocol is at least 19. It takes ownership of live.
func New(options Options, last *chain.Ledger, live *bucketlist.List) (*Closer, error) {
	var record xdr.LedgerHeaderHistoryEntry
	if err := record.UnmarshalBinary(last.Header); err != nil {
		live.Close()
		return nil, fmt.Errorf("decode the header of ledger %d: %w", last.Sequence, err)
	}
	live.SetHorizon(options.getHorizon())
	return &Closer{
		options: options, header: record.Header, lastHash: last.Hash, live: live,
		state: state.New(live, options.CacheBytes), applier: apply.NewApplier(true),
	}, nil
}

// Open is New for a checkpoint ledger whose snapshot source has.
func Open(ctx context.Context, options Options, source engine.Source, start *chain.Ledger) (*Closer, error) {
	data, err := source.GetState(ctx, start)
	if err != nil {
		return nil, err
	}
	published, err := archive.VerifyState(data, start)
	if err != nil {
		return nil, err
	}
	live, err := bucketlist.RestoreState(ctx, options.Buckets, published, source)
	if err != nil {
		return nil, err
	}
	c, err := New(options, start, live)
	if err != nil || published.HotArchive == nil {
		return c, err
	}
	if err := c.openHotArchive(ctx, *published.HotArchive, source); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Closer) openHotArchive(ctx context.Context, levels archive.Levels, source bucketlist.BucketSource) (err error) {
	c.hotArchive, err = bucketlist.RestoreHotArchive(ctx, c.options.Buckets, c.live.Ledger(), levels, source)
	if err == nil {
		c.hotArchive.SetHorizon(c.options.getHorizon())
	}
	return err
}

// Close releases the buckets. Returned ledgers and snapshots stay valid.
func (c *Closer) Close() {
	c.live.Close()
	if c.hotArchive != nil {
		c.hotArchive.Close()
	}
}

// VisitOffers is replay.Producer.VisitOffers.
func (c *Closer) VisitOffers(selling, buying []byte, visit func(seller [32]byte, id int64)) error {
	return c.state.VisitOffers(selling, buying, visit)
}

func (c *Closer) getSequence() uint32 { return uint32(c.header.LedgerSeq) }
func (c *Closer) getVersion() uint32  { return uint32(c.header.LedgerVersion) }

// CloseLedger closes the next ledger, whose Meta it leaves to Meta.Encode. It reorders proposal.Transactions.
// The snapshot is set for a checkpoint ledger, and the caller releases it.
func (c *Closer) CloseLedger(ctx context.Context, proposal Proposal) (chain.Ledger, *Meta, *chain.Snapshot, error) {
	c.header.LedgerSeq++
	c.header.PreviousLedgerHash = xdr.Hash(c.lastHash)
	ledger, meta, err := c.closeLedger(ctx, proposal)
	var snapshot *chain.Snapshot
	if err == nil && ledger.Sequence.IsCheckpoint() {
		snapshot, err = c.getSnapshot()
	}
	if err != nil {
		return chain.Ledger{}, nil, nil, fmt.Errorf("close ledger %d: %w", c.header.LedgerSeq, err)
	}
	return ledger, meta, snapshot, nil
}

func (c *Closer) closeLedger(ctx context.Context, proposal Proposal) (chain.Ledger, *Meta, error) {
	ledger := chain.Ledger{Sequence: chain.Sequence(c.header.LedgerSeq), PreviousHash: c.lastHash}
	meta := &Meta{version: c.getVersion()}
	var setHash chain.Hash
	c.state.InsertPreload(proposal.Preload)
	ledger.Transactions, meta.set, setHash = c.encodeSet(&proposal)
	c.header.ScpValue = xdr.StellarValue{TxSetHash: xdr.Hash(setHash), CloseTime: xdr.TimePoint(proposal.CloseTime)}
	c.hotChanges = c.hotChanges[:0]
	results, err := c.applyTransactions(&proposal, &setHash, meta)
	if err == nil && meta.version >= ProtocolContracts {
		meta.evictedKeys, err = c.evictEntries()
	}
	if err == nil {
		meta.upgrades, err = c.applyUpgrade(proposal.Version)
	}
	if err == nil && meta.version >= ProtocolContracts {
		meta.meanStateSizeBytes = c.sampleStateSize()
	}
	if err == nil {
		ledger.StateHash, err = c.addBatches(ctx)
	}
	if err != nil {
		return ledger, nil, cmp.Or(c.state.Err(), err)
	}
	c.header.TxSetResultHash = xdr.Hash(archive.ComputeResultSetHash(results))
	c.header.BucketListHash = xdr.Hash(ledger.StateHash)
	replay.UpdateSkipList(&c.header.SkipList, ledger.Sequence, c.header.BucketListHash)
	header, err := c.header.MarshalBinary()
	if err != nil {
		return ledger, nil, err
	}
	ledger.Results = archive.EncodeResultsRecord(ledger.Sequence, results)
	ledger.Header = archive.EncodeHeaderRecord(header)
	ledger.Hash = chain.Hash(ledger.Header)
	c.lastHash = ledger.Hash
	meta.header = ledger.Header
	return ledger, meta, nil
}

// applyTransactions returns the xdr(TransactionResultSet), and adds the transactions to meta.
func (c *Closer) applyTransactions(proposal *Proposal, setHash *chain.Hash, meta *Meta) (results []byte, err error) {
	header := &c.header
	c.state.Counters = state.Counters{
		TotalCoins: int64(header.TotalCoins), FeePool: int64(header.FeePool),
		InflationSequence: uint32(header.InflationSeq), IDPool: uint64(header.IdPool),
	}
	// stellar-core charges the classic fees first. The order has no effect, because the payers differ.
	calls := proposal.Calls.sortForApply(setHash)
	phase, err := c.chargeCalls(calls)
	if err != nil {
		return nil, err
	}
	c.sorter.SortForApply(proposal.Transactions, setHash)
	classic, err := c.applier.Apply(c.state, signature.Trusted{}, apply.Ledger{
		Sequence: c.getSequence(), CloseTime: proposal.CloseTime, Version: c.getVersion(),
		BaseFee: uint32(header.BaseFee), BaseReserve: uint32(header.BaseReserve),
	}, int64(header.BaseFee), proposal.Transactions)
	if err == nil {
		c.warmCalls(calls)
		err = phase.applyCalls()
	}
	if err != nil {
		return nil, err
	}
	meta.classic = slices.Clone(classic.Meta)
	meta.calls = phase.outcomes
	results = append(make([]byte, 0, len(classic.Results)+maxCallResultBytes*len(phase.outcomes)), classic.Results...)
	binary.BigEndian.PutUint32(results, uint32(len(proposal.Transactions)+len(phase.outcomes)))
	for index := range phase.outcomes {
		results = append(results, phase.outcomes[index].result...)
	}
	header.FeePool = xdr.Int64(c.state.FeePool)
	header.IdPool = xdr.Uint64(c.state.IDPool)
	return results, nil
}

// addBatches adds the changes of the open ledger to the bucket lists, and returns its bucketListHash.
func (c *Closer) addBatches(ctx context.Context) (chain.Hash, error) {
	sequence := chain.Sequence(c.header.LedgerSeq)
	err := c.state.FinishLedger(func(changes []bucketlist.Change) error { return c.live.AddBatch(sequence, c.getVersion(), changes) })
	if err := cmp.Or(c.state.Err(), err); err != nil || c.getVersion() < ProtocolHotArchive {
		return c.live.Hash(), err
	}
	if c.hotArchive == nil { // The ledger of the upgrade adds no batch.
		err = c.openHotArchive(ctx, archive.Levels{}, nil)
	} else {
		err = c.hotArchive.AddHotArchiveBatch(sequence, c.getVersion(), c.hotChanges)
	}
	if err != nil {
		return chain.Hash{}, err
	}
	liveHash, hotArchiveHash := c.live.Hash(), c.hotArchive.Hash()
	return sha256.Sum256(slices.Concat(liveHash[:], hotArchiveHash[:])), nil
}

func (c *Closer) getSnapshot() (*chain.Snapshot, error) {
	levels, buckets, err := c.live.GetSnapshot()
	if err != nil {
		return nil, err
	}
	snapshot := &chain.Snapshot{NewBuckets: buckets}
	published := archive.State{
		CurrentLedger: c.live.Ledger(), NetworkPassphrase: c.options.Passphrase, Levels: bucketlist.ConvertLevels(&levels),
	}
	if c.hotArchive != nil {
		levels, buckets, err = c.hotArchive.GetSnapshot()
		if err != nil {
			snapshot.Release()
			return nil, err
		}
		snapshot.AddBuckets(buckets)
		published.HotArchive = new(bucketlist.ConvertLevels(&levels))
		for index := range published.HotArchive {
			published.HotArchive[index].Next = archive.Next{}
		}
	}
	snapshot.State = published.Encode()
	return snapshot, nil
}
