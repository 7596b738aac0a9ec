package generator

import (
	"context"
	"fmt"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/chain"
)

const (
	// cacheBytesPerAccount lets the engine's entry cache hold most of the state.
	cacheBytesPerAccount = 600
	maxCacheBytes        = 1 << 30
)

// ledgerCloser closes ledgers with the replay engine, and from the upgrade to protocol 20 on with package contractsim.
type ledgerCloser struct {
	// Exactly one of classic and contracts is set while it is open.
	classic   *replay.Producer
	contracts *contractsim.Closer

	options         contractsim.Options
	firstLakeLedger chain.Sequence
	last            chain.Ledger
}

// open starts after options.Start. It returns the genesis ledger if that is 0.
func (c *ledgerCloser) open(ctx context.Context, options StreamOptions) (genesis *chain.Ledger, err error) {
	c.firstLakeLedger = GetFirstLakeLedger(&options.Chain)
	c.options = contractsim.Options{
		Passphrase: GetPassphrase(options.Chain), Buckets: options.Buckets, Archival: getArchivalSettings(&options.Chain),
		CacheBytes: min(64<<20+cacheBytesPerAccount*int64(options.Chain.Accounts), maxCacheBytes), LastLedger: options.lastLedger,
	}
	classicOptions := replay.Options{
		Passphrase: c.options.Passphrase, Buckets: options.Buckets, CacheBytes: c.options.CacheBytes,
		TrustSignatures: true, SkipMeta: !options.HasMeta, LastLedger: options.lastLedger,
	}
	if options.Start == 0 {
		c.classic, c.last, err = replay.NewProducer(classicOptions)
		return new(c.last), err
	}
	source := DirectorySource(options.ArchiveDirectories)
	start, err := source.ReadHeader(ctx, options.Start)
	if err == nil && options.Start < options.Chain.FindContractUpgrade() {
		c.classic, err = replay.OpenProducer(ctx, classicOptions, source, start)
	} else if err == nil {
		c.contracts, err = contractsim.Open(ctx, c.options, source, start)
	}
	if err != nil {
		return nil, fmt.Errorf("load the snapshot of ledger %d: %w", options.Start, err)
	}
	c.last = *start
	return nil, nil
}

// stateSource is the part of both closers that reads the state between ledgers.
type stateSource interface {
	offerSource
	NewPreloader() *replay.Preloader
}

func (c *ledgerCloser) getStateSource() stateSource {
	if c.classic != nil {
		return c.classic
	}
	return c.contracts
}

func (c *ledgerCloser) closeLedger(ctx context.Context, signed *signedLedger) (closed ClosedLedger, err error) {
	if c.classic != nil && signed.protocol >= contractsim.ProtocolContracts {
		if c.contracts, err = contractsim.New(c.options, &c.last, c.classic.CloneList()); err != nil {
			return closed, err
		}
		c.classic.Close()
		c.classic = nil
	}
	if c.classic == nil {
		closed.Ledger, closed.contractMeta, closed.Snapshot, err = c.contracts.CloseLedger(ctx, contractsim.Proposal{
			CloseTime: signed.proposal.CloseTime, Version: signed.protocol, Transactions: signed.proposal.Transactions, Calls: signed.calls,
			Preload: signed.proposal.Preload,
		})
	} else {
		if c.last.Sequence+1 >= c.firstLakeLedger {
			c.classic.EnableMeta()
		}
		closed.Ledger, closed.Snapshot, err = c.classic.CloseLedger(ctx, signed.proposal)
	}
	c.last = closed.Ledger
	closed.ContractTransactionCount = signed.calls.CountCalls()
	closed.TransactionCount = len(signed.proposal.Transactions) + closed.ContractTransactionCount
	closed.PlannedFailureCount = signed.failedCount
	closed.SignatureCount = signed.signatureCount
	return closed, err
}

func (c *ledgerCloser) close() {
	if c.classic != nil {
		c.classic.Close()
	}
	if c.contracts != nil {
		c.contracts.Close()
	}
}
