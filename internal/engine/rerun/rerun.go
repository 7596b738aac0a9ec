// Package rerun closes recorded ledgers again with the replay engine, and
// compares the output with the record.
//
// Where the input has the complete state and a protocol up to 19, whole ledgers
// are closed and their header hashes compared. Elsewhere each classic transaction
// is executed alone, on what the record tells about the state before it.
package rerun

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// Chain is consecutive recorded ledgers whose records match their headers.
type Chain struct {
	Path       string
	Passphrase string
	// Ledgers have Results, and canonical Meta unless Archive is set.
	Ledgers []chain.Ledger
	// Archive supplies snapshots. Buckets, which may be nil, holds their large buckets.
	Archive engine.Source
	Buckets *bucketlist.Directory
	// GenesisEntries, unless it is nil, holds the xdr(LedgerEntry) values of ledger 1. Ledgers then starts at 1 or 2.
	GenesisEntries [][]byte
	GenesisVersion uint32
}

// chainRun is the progress through one chain.
type chainRun struct {
	*Chain
	report *Report
	// recloser is set while whole ledgers are closed.
	recloser *replay.Recloser
	// known is the state for single transactions. In an archive it lasts from one snapshot to the next, and may be nil.
	known    *knownEntries
	snapshot *bucketlist.List
	// noStateReason is why known is nil.
	noStateReason SkipReason
}

// AddChain reruns a chain and adds the outcome to r. An error means that the input could not be read.
func (r *Report) AddChain(ctx context.Context, input *Chain) error {
	run := &chainRun{Chain: input, report: r, noStateReason: SkipNoSnapshot}
	defer run.closeState()
	if err := run.start(ctx); err != nil {
		return err
	}
	var previous *xdr.LedgerHeader
	for index := range input.Ledgers {
		if err := ctx.Err(); err != nil {
			return err
		}
		l, err := parseLedger(&input.Ledgers[index], previous, input.Passphrase)
		if err == nil && l.Sequence == 2 && previous == nil && input.GenesisEntries != nil {
			l.parameters.Version = input.GenesisVersion
		}
		if err == nil {
			err = run.rerunLedger(l)
		}
		if err == nil && index+1 < len(input.Ledgers) {
			err = run.openSnapshot(ctx, l)
		}
		if err != nil {
			return fmt.Errorf("ledger %d: %w", input.Ledgers[index].Sequence, err)
		}
		previous = &l.header
	}
	return nil
}

func (r *chainRun) getOptions() replay.Options {
	return replay.Options{Passphrase: r.Passphrase, Buckets: r.Buckets}
}

func (r *chainRun) closeState() {
	if r.recloser != nil {
		r.recloser.Close()
	}
	if r.snapshot != nil {
		r.snapshot.Close()
		r.known = nil
	}
	r.recloser, r.snapshot = nil, nil
}

// start prepares the state before the first ledger.
func (r *chainRun) start(ctx context.Context) (err error) {
	first := &r.Ledgers[0]
	if r.Archive == nil || r.GenesisEntries != nil {
		r.known = newKnownEntries()
	}
	if first.Sequence == 1 {
		// With another passphrase, ledger 1 is reported as a mismatch.
		if r.recloser, err = replay.OpenRecloser(ctx, r.getOptions(), nil, nil); err != nil {
			return err
		}
	}
	if r.GenesisEntries == nil {
		return r.learnFirstValues()
	}
	r.known.isComplete = true
	for _, entry := range r.GenesisEntries {
		if err = xdr.LedgerEntryView(entry).ValidateFull(); err == nil {
			err = r.known.addEntry(entry)
		}
		if err != nil {
			return fmt.Errorf("parse an entry of ledger 1: %w", err)
		}
	}
	if r.Archive != nil {
		r.known = nil
	}
	if first.Sequence == 2 && replay.IsProtocolSupported(r.GenesisVersion) {
		r.recloser, err = replay.NewRecloserAfterGenesis(r.getOptions(), first, r.GenesisVersion, r.GenesisEntries)
	}
	return err
}

func (r *chainRun) learnFirstValues() error {
	var parsed ledgermeta.Ledger
	for index := 0; index < len(r.Ledgers) && r.Archive == nil; index++ {
		if err := parsed.ParseValid(r.Ledgers[index].Meta); err != nil {
			return err
		}
		_ = parsed.VisitChanges(func(changes *[]ledgermeta.Change) error { // returns only the callback's error
			r.known.learnFirstValues(*changes)
			return nil
		})
	}
	return nil
}

// openSnapshot continues from the snapshot of l, if l is a checkpoint ledger of an archive and the state is not exact anyway.
func (r *chainRun) openSnapshot(ctx context.Context, l *ledger) (err error) {
	if r.Archive == nil || !l.Sequence.IsCheckpoint() || r.recloser != nil {
		return nil
	}
	r.closeState()
	r.noStateReason = SkipNoSnapshot
	if replay.IsProtocolSupported(uint32(l.header.LedgerVersion)) {
		r.recloser, err = replay.OpenRecloser(ctx, r.getOptions(), r.Archive, l.Ledger)
	} else if r.snapshot, err = r.restoreList(ctx, l.Ledger); err == nil {
		r.known, err = loadSnapshot(r.snapshot)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // a partial copy of an archive need not have every snapshot
	}
	return err
}

func (r *chainRun) restoreList(ctx context.Context, checkpoint *chain.Ledger) (*bucketlist.List, error) {
	data, err := r.Archive.GetState(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	published, err := archive.VerifyState(data, checkpoint)
	if err != nil {
		return nil, err
	}
	return bucketlist.RestoreState(ctx, r.Buckets, published, r.Archive)
}

func (r *chainRun) addMismatch(l *ledger, t *transaction, detail string) {
	mismatch := Mismatch{Path: r.Path, Ledger: l.Sequence, Detail: detail}
	if t != nil {
		mismatch.Transaction = t.hash.String()
	}
	r.report.Mismatches = append(r.report.Mismatches, mismatch)
}

func (r *chainRun) rerunLedger(l *ledger) error {
	r.report.Ledgers++
	developmentOrder := r.findDeviations(l)
	if r.recloser != nil && replay.IsProtocolSupported(uint32(l.header.LedgerVersion)) {
		return r.recloseLedger(l, developmentOrder)
	}
	if r.recloser != nil {
		r.closeState()
	}
	if index := l.findOrderDifference(); index >= 0 && developmentOrder == nil {
		r.addMismatch(l, &l.transactions[index], fmt.Sprintf("the apply order differs at index %d", index))
	}
	if r.known == nil {
		for range l.transactions {
			r.report.addSkip(r.noStateReason)
		}
		return nil
	}
	verdicts, err := executeTransactions(l, r.known)
	for index, outcome := range verdicts {
		switch t := &l.transactions[index]; {
		case outcome.difference == "":
			if r.report.addMatch(t, l.parameters.Version); outcome.usesDefaults {
				r.report.TransactionsMatchedWithDefaults++
			}
		case outcome.reason != "":
			r.report.addSkip(outcome.reason)
		default:
			r.addMismatch(l, t, outcome.difference)
		}
	}
	return err
}

// findDeviations reports a ledger that only a development build of stellar-core can have closed, and
// returns its recorded apply order. Such builds ran private networks before protocol 10.
func (r *chainRun) findDeviations(l *ledger) (developmentOrder map[chain.Hash]int) {
	if l.parameters.IsPublicNetwork || l.parameters.Version >= versionWithCompleteMeta {
		return nil
	}
	var detail string
	if l.findOrderDifference() >= 0 {
		detail = "its transactions are in another apply order"
	}
	developmentOrder = map[chain.Hash]int{}
	for index := range l.transactions {
		t := &l.transactions[index]
		developmentOrder[t.hash] = index
		if l.parameters.Version == 3 && t.hasExecutedManageData() {
			detail = "it executes ManageData at protocol 3"
		}
	}
	if detail == "" {
		return nil
	}
	l.parameters.IsDevelopmentBuild = true
	r.report.Deviations = append(r.report.Deviations, Deviation{Path: r.Path, Ledger: l.Sequence, Detail: detail})
	return developmentOrder
}

// recloseLedger closes a whole ledger. After a divergence, the chain continues from its meta or from the next snapshot.
func (r *chainRun) recloseLedger(l *ledger, developmentOrder map[chain.Hash]int) error {
	if l.meta != nil {
		_ = l.meta.VisitChanges(func(changes *[]ledgermeta.Change) error { // returns only the callback's error
			r.known.applyChanges(*changes)
			return nil
		})
	}
	closed, err := r.recloser.CloseLedger(l.Ledger, developmentOrder)
	if divergence, isDivergence := errors.AsType[*engine.DivergenceError](err); isDivergence {
		r.addMismatch(l, nil, divergence.Detail)
		r.closeState()
		r.noStateReason = SkipAfterMismatch
		return nil
	}
	var computed ledgermeta.Ledger
	if err == nil {
		err = computed.ParseValid(closed.Meta)
	}
	if err != nil {
		return err
	}
	r.report.HeaderHashesMatched++
	for index := range l.transactions {
		t, actual := &l.transactions[index], &computed.Transactions[index]
		var difference string
		if t.meta != nil {
			c := comparer{isLegacy: l.parameters.Version < versionWithCompleteMeta}
			difference = cmp.Or(c.compareChanges("fee", t.meta.Fee, actual.Fee), c.compareMeta(t.meta, actual))
		}
		if difference == "" {
			r.report.addMatch(t, l.parameters.Version)
		} else {
			r.addMismatch(l, t, difference)
		}
	}
	// A ledger object records no changes for its upgrades.
	for index := 0; l.meta != nil && index < min(len(l.meta.Upgrades), len(computed.Upgrades)); index++ {
		if expected := l.meta.Upgrades[index].Changes; len(expected) > 0 {
			if difference := (comparer{}).compareChanges(fmt.Sprintf("upgrade %d", index), expected, computed.Upgrades[index].Changes); difference != "" {
				r.addMismatch(l, nil, difference)
			}
		}
	}
	return nil
}
