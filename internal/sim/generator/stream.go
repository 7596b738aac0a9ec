package generator

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// cacheBytesPerAccount lets the engine's entry cache hold most of the state.
	cacheBytesPerAccount = 600
	maxCacheBytes        = 1 << 30
	// minQueuedBatches keeps signing ahead while compression takes the cores.
	minQueuedBatches = 64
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
}

// ClosedLedger is one ledger of a Stream.
type ClosedLedger struct {
	chain.Ledger
	// Snapshot is set for a checkpoint ledger. The caller releases it.
	Snapshot *chain.Snapshot

	TransactionCount, SignatureCount int
	// PlannedFailureCount is exact for scenario.MixPayments. In a market, some outcomes depend on the apply order.
	PlannedFailureCount int
}

// Stream closes the ledgers of a chain in order and without end. One goroutine
// plans ahead and others sign. It is not safe for concurrent use.
type Stream struct {
	producer *replay.Producer
	keys     *keyring
	catalog  *marketCatalog // nil for scenario.MixPayments
	genesis  *chain.Ledger  // until it is returned
	batches  chan *signedBatch
	pending  []signedLedger
	cancel   context.CancelFunc
	group    sync.WaitGroup
}

// OpenStream starts a stream. ctx bounds only the call. The caller closes the stream.
func OpenStream(ctx context.Context, options StreamOptions) (*Stream, error) {
	if err := options.Chain.Validate(); err != nil {
		return nil, err
	}
	stream := &Stream{
		batches: make(chan *signedBatch, max(2*runtime.GOMAXPROCS(0), minQueuedBatches)),
		keys:    newKeyring(archive.ComputeNetworkID(GetPassphrase(options.Chain)), options.Chain.Accounts),
	}
	if options.Chain.Mix == scenario.MixPublic {
		stream.catalog = newMarketCatalog(stream.keys)
	}
	var lifetime context.Context
	lifetime, stream.cancel = context.WithCancel(context.Background())
	stream.group.Go(func() { stream.planBatches(lifetime, options) })
	if err := stream.openProducer(ctx, options); err != nil {
		stream.Close()
		return nil, err
	}
	return stream, nil
}

func (s *Stream) openProducer(ctx context.Context, options StreamOptions) (err error) {
	engineOptions := replay.Options{
		Buckets:         options.Buckets,
		Passphrase:      GetPassphrase(options.Chain),
		CacheBytes:      min(64<<20+cacheBytesPerAccount*int64(options.Chain.Accounts), maxCacheBytes),
		TrustSignatures: true,
		SkipMeta:        !options.HasMeta,
	}
	if options.Start == 0 {
		s.genesis = &chain.Ledger{}
		s.producer, *s.genesis, err = replay.NewProducer(engineOptions)
		return err
	}
	source := DirectorySource(options.ArchiveDirectories)
	start, err := source.ReadHeader(ctx, options.Start)
	if err == nil {
		s.producer, err = replay.OpenProducer(ctx, engineOptions, source, start)
	}
	if err != nil {
		return fmt.Errorf("load the snapshot of ledger %d: %w", options.Start, err)
	}
	return nil
}

// CloseLedger closes the next ledger. After an error only Close may follow.
func (s *Stream) CloseLedger(ctx context.Context) (_ ClosedLedger, err error) {
	if genesis := s.genesis; genesis != nil {
		s.genesis = nil
		return ClosedLedger{Ledger: *genesis}, nil
	}
	if len(s.pending) == 0 {
		select {
		case batch := <-s.batches:
			if batch.startsCheckpoint && s.catalog != nil {
				if batch.offers.value, err = s.catalog.listOffers(s.producer); err != nil {
					return ClosedLedger{}, err
				}
				close(batch.offers.ready)
			}
			<-batch.done
			if batch.err != nil {
				return ClosedLedger{}, batch.err
			}
			s.pending = batch.ledgers
		case <-ctx.Done():
			return ClosedLedger{}, ctx.Err()
		}
	}
	signed := s.pending[0]
	s.pending = s.pending[1:]
	ledger, snapshot, err := s.producer.CloseLedger(ctx, signed.proposal)
	if err != nil {
		return ClosedLedger{}, err
	}
	return ClosedLedger{
		Ledger: ledger, Snapshot: snapshot, TransactionCount: len(signed.proposal.Transactions),
		PlannedFailureCount: signed.failedCount, SignatureCount: signed.signatureCount,
	}, nil
}

// Close stops the stream's goroutines and releases its state.
func (s *Stream) Close() {
	s.cancel()
	s.group.Wait()
	if s.producer != nil {
		s.producer.Close()
	}
}
