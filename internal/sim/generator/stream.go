package generator

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

const (
	// A signing batch ends with the ledger that reaches either limit.
	batchTransactionCount = 256
	batchLedgerCount      = 256
	// cacheBytesPerAccount lets the engine's entry cache hold most of the state.
	cacheBytesPerAccount = 600
	maxCacheBytes        = 1 << 30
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
}

// ClosedLedger is one ledger of a Stream.
type ClosedLedger struct {
	chain.Ledger
	// Snapshot is set for a checkpoint ledger. The caller releases it.
	Snapshot *chain.Snapshot

	TransactionCount, FailedTransactionCount, SignatureCount int
}

// signedLedger is a ledger that is ready to close.
type signedLedger struct {
	proposal                    replay.Proposal
	failedCount, signatureCount int
}

// signedBatch is consecutive ledgers. Its other fields are valid once done is closed.
type signedBatch struct {
	done    chan struct{}
	ledgers []signedLedger
	err     error
}

// Stream closes the ledgers of a chain in order and without end. One goroutine
// plans ahead and others sign. It is not safe for concurrent use.
type Stream struct {
	producer *replay.Producer
	genesis  *chain.Ledger // until it is returned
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
	stream := &Stream{batches: make(chan *signedBatch, 2*runtime.GOMAXPROCS(0))}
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
	start, err := source.ReadHeader(options.Start)
	if err == nil {
		s.producer, err = replay.OpenProducer(ctx, engineOptions, source, start)
	}
	if err != nil {
		return fmt.Errorf("load the snapshot of ledger %d: %w", options.Start, err)
	}
	return nil
}

// planBatches sends batches to s.batches in order, and signs each on its own goroutine.
func (s *Stream) planBatches(ctx context.Context, options StreamOptions) {
	planner := newPlanner(options.Chain, options.ForkLedger)
	for planner.ledger < options.Start && ctx.Err() == nil {
		planner.skipLedger()
	}
	keys := newKeyring(archive.ComputeNetworkID(GetPassphrase(options.Chain)), options.Chain.Accounts)
	for {
		var plans []ledgerPlan
		for count := 0; count < batchTransactionCount && len(plans) < batchLedgerCount; {
			plan := planner.planLedger()
			plans, count = append(plans, plan), count+len(plan.transactions)
		}
		batch := &signedBatch{done: make(chan struct{})}
		select {
		case s.batches <- batch:
		case <-ctx.Done():
			return
		}
		s.group.Go(func() {
			defer close(batch.done)
			batch.ledgers, batch.err = signLedgers(options.Chain, keys, plans)
		})
	}
}

func signLedgers(parameters scenario.Chain, keys *keyring, plans []ledgerPlan) (ledgers []signedLedger, err error) {
	builder := newEnvelopeBuilder(keys)
	ledgers = make([]signedLedger, len(plans))
	for ledgerIndex, plan := range plans {
		ledger := &ledgers[ledgerIndex]
		ledger.proposal = replay.Proposal{CloseTime: plan.closeTime, Transactions: make([]*replay.Transaction, len(plan.transactions))}
		if plan.sequence == upgradeLedger {
			if ledger.proposal.Upgrades, err = encodeUpgrades(parameters); err != nil {
				return nil, err
			}
		}
		for index := range plan.transactions {
			envelope, signatureCount, err := builder.buildEnvelope(&plan.transactions[index], plan.closeTime)
			if err == nil {
				ledger.proposal.Transactions[index], err = replay.ParseTransaction(keys.networkID, envelope)
			}
			if err != nil {
				return nil, fmt.Errorf("build transaction %d of ledger %d: %w", index, plan.sequence, err)
			}
			ledger.signatureCount += signatureCount
			if plan.transactions[index].fails {
				ledger.failedCount++
			}
		}
	}
	return ledgers, nil
}

func encodeUpgrades(parameters scenario.Chain) (encoded [][]byte, err error) {
	for _, upgrade := range []xdr.LedgerUpgrade{
		{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: new(xdr.Uint32(ProtocolVersion))},
		{Type: xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize, NewMaxTxSetSize: new(xdr.Uint32(getMaxSetSize(parameters)))},
		{Type: xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve, NewBaseReserve: new(xdr.Uint32(baseReserve))},
	} {
		data, err := upgrade.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("encode upgrade %s: %w", upgrade.Type, err)
		}
		encoded = append(encoded, data)
	}
	return encoded, nil
}

// CloseLedger closes the next ledger. After an error only Close may follow.
func (s *Stream) CloseLedger(ctx context.Context) (ClosedLedger, error) {
	if genesis := s.genesis; genesis != nil {
		s.genesis = nil
		return ClosedLedger{Ledger: *genesis}, nil
	}
	if len(s.pending) == 0 {
		select {
		case batch := <-s.batches:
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
		FailedTransactionCount: signed.failedCount, SignatureCount: signed.signatureCount,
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
