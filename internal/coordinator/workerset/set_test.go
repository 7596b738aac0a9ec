package workerset

import (
	"log/slog"
	"testing"
	"time"

	"ledgersync/internal/coordinator/chaintest"
	"ledgersync/internal/coordinator/prefix"
	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func newTestSet(t *testing.T) *Set {
	return New(newTestPrefix(t, chaintest.SegmentSize), session.Outputs{
		Logger: slog.New(slog.DiscardHandler), Problems: new(problemlog.Log),
	}, Options{})
}

func TestBadSnapshotIsNoErrorOnceItsLedgersAreStitched(t *testing.T) {
	for _, file := range []protocol.FileFailure{
		{Path: archive.GetCheckpointPath(archive.CategoryLedger, 127), Range: chain.Range{First: 64, Last: 127}},
		{Path: archive.GetBucketPath(chain.Hash{1})},
	} {
		workers, now := newTestSet(t), time.Now()
		workers.VerifiedCheckpoint = 511
		workers.addBadSnapshotProblem(now, &protocol.LeaseResult{
			Outcome: protocol.OutcomeBadSnapshot, LeaseProgress: protocol.LeaseProgress{Range: chain.Range{First: 128, Last: 255}}, File: &file,
		})
		now = now.Add(problemlog.MinDuration)
		if present, _ := workers.outputs.Problems.List(now); len(present) != 1 && file.Range.Last == 0 {
			t.Errorf("%s: expected an error before the ledgers are stitched, actual %+v", file.Path, present)
		}
		workers.prefix.Floor.Ledger = 191
		if present, _ := workers.outputs.Problems.List(now); len(present) > 0 {
			t.Errorf("%s: expected no error, actual %+v", file.Path, present)
		}
	}
}

func TestLocalErrorWithAChangingMessageIsOneErrorForEachWorker(t *testing.T) {
	workers, now := newTestSet(t), time.Now()
	failLease := func(name string) {
		(&Session{workers: workers, name: name}).logResult(
			now,
			&protocol.LeaseResult{Outcome: protocol.OutcomeLocalError, Message: name + now.String()},
		)
	}
	requireCounts := func(expectedPresent, expectedResolved int) {
		t.Helper()
		if present, resolved := workers.outputs.Problems.List(now); len(present) != expectedPresent || len(resolved) != expectedResolved {
			t.Fatalf("expected %d present and %d resolved errors, actual %+v and %+v", expectedPresent, expectedResolved, present, resolved)
		}
	}
	for range 5 {
		now = now.Add(problemlog.MinDuration / 2)
		failLease("first")
		failLease("second")
		requireCounts(2, 0)
	}
	now = now.Add(problemlog.MinDuration)
	requireCounts(0, 2)
	failLease("first")
	requireCounts(1, 2)
}

func TestOnlyInputThatCanPassTheNextLedgerCountsAsAChangeOfSources(t *testing.T) {
	complete := cloneInput{end: 900, hasDigests: true}
	for name, test := range map[string]struct {
		previous, current cloneInput
		expected          bool
	}{
		"no source":              {cloneInput{}, complete, true},
		"no digests":             {cloneInput{end: 900}, complete, true},
		"next ledger":            {cloneInput{end: 705}, cloneInput{end: 706}, true},
		"whole checkpoint":       {cloneInput{end: 720}, cloneInput{end: 767}, true},
		"only committed ledgers": {cloneInput{end: 511}, cloneInput{end: 575}, true},
		"still too short":        {cloneInput{}, cloneInput{end: 511, hasDigests: true}, false},
		"source has grown":       {cloneInput{end: 767, hasDigests: true}, complete, false},
		"within the committed":   {cloneInput{end: 575}, cloneInput{end: 705}, false},
	} {
		if actual := test.current.extends(test.previous, 512, 706); actual != test.expected {
			t.Errorf("%s: expected %t, actual %t", name, test.expected, actual)
		}
	}
}

func newTestPrefix(t *testing.T, size chain.SegmentSize) *prefix.Prefix {
	t.Helper()
	p, err := prefix.New(prefix.Options{Size: size, HasMeta: true, Problems: new(problemlog.Log)})
	if err != nil {
		t.Fatal(err)
	}
	return p
}
