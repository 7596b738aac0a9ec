package generator

import (
	"context"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// StreamOptions selects a chain and a position in it.
type StreamOptions struct {
	Chain scenario.Chain
	// Start is the checkpoint ledger after which the stream begins, or 0 for genesis.
	Start chain.Sequence
	// ArchiveDirectories supply the snapshot of Start. The first match wins.
	ArchiveDirectories []string
	// ForkLedger, if above Start and 1, is the first ledger that differs from the true chain.
	ForkLedger chain.Sequence
	// HasMeta makes the stream compute chain.Ledger.Meta.
	HasMeta bool
	// Buckets, if set, holds the large buckets, so that the state need not fit in memory.
	Buckets *bucketlist.Directory

	// batches, if set, replaces the signing in this process. The stream closes it.
	batches batchSource
	// lastLedger, if not 0, is the last that the caller will close.
	lastLedger chain.Sequence
}

// ClosedLedger is one ledger of a Stream.
type ClosedLedger struct {
	chain.Ledger
	// Snapshot is set for a checkpoint ledger. The caller releases it.
	Snapshot *chain.Snapshot

	// TransactionCount includes ContractTransactionCount.
	TransactionCount, ContractTransactionCount, SignatureCount int
	// PlannedFailureCount is exact for scenario.MixPayments. In a market, some outcomes depend on the apply order.
	PlannedFailureCount int

	// contractMeta is set from the upgrade to protocol 20 on.
	contractMeta *contractsim.Meta
}

// EncodeMeta returns Meta, or encodes it for a ledger from GetFirstLakeLedger on. It is safe for concurrent use.
func (l *ClosedLedger) EncodeMeta() []byte {
	if l.Meta != nil || l.contractMeta == nil {
		return l.Meta
	}
	return l.contractMeta.Encode()
}

// Stream closes the ledgers of a chain in order and without end. It is not safe for concurrent use.
type Stream struct {
	closer  ledgerCloser
	batches batchSource
	queue   *batchQueue
	hasMeta bool
	catalog *marketCatalog // nil for scenario.MixPayments
	genesis *chain.Ledger  // until it is returned
	pending []signedLedger
}

// OpenStream starts a stream. ctx bounds only the call. The caller closes the stream.
func OpenStream(ctx context.Context, options StreamOptions) (_ *Stream, err error) {
	if err := options.Chain.Validate(); err != nil {
		return nil, err
	}
	stream := &Stream{hasMeta: options.HasMeta, batches: options.batches}
	var keys *keyring
	if stream.batches == nil {
		local := startSigner(options, Shard{})
		stream.batches, keys = local, local.keys
	} else {
		keys = newKeyring(archive.ComputeNetworkID(GetPassphrase(options.Chain)), maxCallerCount)
	}
	if options.Chain.Mix == scenario.MixPublic {
		drafts := newDraftSigner(stream.batches, keys)
		stream.batches, stream.catalog = drafts, drafts.catalog
	}
	stream.queue = startBatchQueue(stream.batches)
	if stream.genesis, err = stream.closer.open(ctx, options); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

// CloseLedger closes the next ledger. After an error only Close may follow.
func (s *Stream) CloseLedger(ctx context.Context) (ClosedLedger, error) {
	if genesis := s.genesis; genesis != nil {
		s.genesis = nil
		return ClosedLedger{Ledger: *genesis}, nil
	}
	if len(s.pending) == 0 {
		if err := s.receiveBatch(ctx); err != nil {
			return ClosedLedger{}, err
		}
	}
	signed := &s.pending[0]
	s.pending = s.pending[1:]
	closed, err := s.closer.closeLedger(ctx, signed)
	if err == nil && s.hasMeta {
		closed.Meta = closed.EncodeMeta()
	}
	return closed, err
}

// receiveBatch sets s.pending to the ledgers of the next batch.
func (s *Stream) receiveBatch(ctx context.Context) (err error) {
	if s.catalog != nil && needsOffersAfter(s.closer.last.Sequence) {
		offers, err := s.catalog.listOffers(s.closer.getStateSource())
		if err == nil {
			err = s.batches.supplyOffers(ctx, offers)
		}
		if err != nil {
			return err
		}
	}
	s.pending, err = s.queue.takeBatch(ctx, s.closer.getStateSource())
	return err
}

// Close stops the stream's goroutines and releases its state.
func (s *Stream) Close() {
	s.queue.close()
	s.batches.close()
	s.closer.close()
}
