package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// acknowledgements is what a store had confirmed when it lost power.
type acknowledgements struct {
	segments  []chain.Range
	watermark chain.Sequence
}

// runUntilPowerLoss runs a store from an empty disk through uploads, records and
// a supersession, and stops at the first step that the power loss interrupts.
func runUntilPowerLoss(t *testing.T, c *testCluster, fileSystem *memfs.FS, source *segmenttest.Chain, contents map[chain.Range][]byte, steps []chain.Range) (confirmed acknowledgements) {
	options := newMemoryOptions("store")
	options.FS = fileSystem
	s := c.launchStore(options)
	defer s.stop()
	waitFor := func(condition func(*sessionView) bool) (isMet bool) {
		testutil.WaitUntilWithin(t, testTimeout, "the step ends", func() bool {
			isMet = s.checkView(condition)
			return isMet || fileSystem.HasLostPower()
		})
		return isMet
	}
	if !waitFor(func(view *sessionView) bool { return view.isComplete }) {
		return confirmed
	}
	for _, ledgers := range steps {
		if err := s.upload(contents[ledgers]); err != nil {
			if !fileSystem.HasLostPower() {
				t.Fatal(err)
			}
			return confirmed
		}
		command := &protocol.StoreCommand{
			State:    protocol.StoreState{Digests: computeDigests(source)[:(ledgers.Last + 1).CheckpointIndex()]},
			Requests: protocol.StoreRequests{Prepare: ledgers.Last},
		}
		confirmed.segments = append(slices.DeleteFunc(confirmed.segments, func(held chain.Range) bool {
			if ledgers.Covers(held) {
				command.Requests.Removals.Delete = append(command.Requests.Removals.Delete, listSegmentIDs(t, source, held)...)
			}
			return ledgers.Covers(held)
		}), ledgers)
		s.send(command)
		if !waitFor(func(view *sessionView) bool { return view.prepared == ledgers.Last }) {
			return confirmed
		}
		c.commitWatermark(newWatermark(source, ledgers.Last))
		if !waitFor(func(*sessionView) bool { return s.hasSavedRecord() }) {
			return confirmed
		}
		confirmed.watermark = ledgers.Last
	}
	return confirmed
}

func TestPowerLossAtEveryWriteKeepsWhatWasAcknowledged(t *testing.T) {
	t.Parallel()
	source := newChain(t, 2)
	steps := []chain.Range{segmentSize.Range(0), {First: 64, Last: 70}, {First: 71, Last: 71}, segmentSize.Range(1)}
	contents := map[chain.Range][]byte{}
	for _, ledgers := range steps {
		contents[ledgers] = source.WriteSegment(t, ledgers)
	}
	uninterrupted := memfs.New()
	synctest.Test(t, func(t *testing.T) { runUntilPowerLoss(t, newCluster(t), uninterrupted, source, contents, steps) })
	for writeCount := range uninterrupted.GetWriteCount() + 1 {
		runSubtest(t, fmt.Sprint("writes=", writeCount), func(t *testing.T) {
			c, fileSystem := newCluster(t), memfs.New()
			fileSystem.CutPowerAfter(writeCount)
			confirmed := runUntilPowerLoss(t, c, fileSystem, source, contents, steps)
			for _, random := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, uint64(writeCount))), rand.New(rand.NewPCG(2, uint64(writeCount)))} {
				options := newMemoryOptions("store")
				options.FS = fileSystem.Reboot(random)
				checkRecovery(t, c.startStore(options), source, confirmed)
			}
		})
	}
}

func checkRecovery(t *testing.T, s *testStore, source *segmenttest.Chain, confirmed acknowledgements) {
	defer s.stop()
	view := s.getView()
	stored := s.member.options.State.Record
	if stored.Watermark.Ledger < confirmed.watermark || len(view.firstReport.Problems)+len(view.lastReport.Problems) > 0 {
		t.Fatalf("expected watermark %d and no problem, actual %+v and %v", confirmed.watermark, stored, view.lastReport.Problems)
	}
	// A leader sets aside such a segment above the watermark.
	if slices.ContainsFunc(view.unknownOrigins, func(ledgers chain.Range) bool { return ledgers.Last > stored.Watermark.Ledger }) {
		t.Fatalf("the store has no record of receiving %v", view.unknownOrigins)
	}
	for _, ledgers := range confirmed.segments {
		if view.receipts[ledgers] == nil {
			t.Fatalf("acknowledged segment %s is lost", ledgers)
		}
	}
	checks := s.reader.CheckSegments(t.Context(), source.GetRange()).Segments
	if files := s.listFiles("segments"); len(checks) != len(view.receipts) || len(files) != len(checks) {
		t.Fatalf("%d segments are reported and %d checked, in the files %q", len(view.receipts), len(checks), files)
	}
	for _, check := range checks {
		if check.Damage != "" {
			t.Fatalf("a partial segment is visible: %s", check.Damage)
		}
	}
	// The digests that survived are a correct prefix, and everything acknowledged is searchable.
	digestCount := view.firstReport.DigestCount
	s.sendState(protocol.StoreState{DigestStart: digestCount, Digests: computeDigests(source)[digestCount:]})
	for sequence := chain.Sequence(1); sequence <= confirmed.watermark; sequence += 9 {
		requireLedger(t, s, source, sequence)
		requireTransactions(t, s, source, sequence)
	}
}

func TestStitchedLedgersAreServedAfterAPowerLossWithoutAQuorum(t *testing.T) {
	runInBubble(t, testStitchedLedgersAreServedAfterAPowerLossWithoutAQuorum)
}

func testStitchedLedgersAreServedAfterAPowerLossWithoutAQuorum(t *testing.T) {
	source := newChain(t, 2)
	s := startStitchedStore(t, source, segmentSize.Range(0), segmentSize.Range(1))
	time.Sleep(2 * protocol.HeartbeatInterval)
	options := newMemoryOptions("store")
	options.FS = s.options.FS.(*memfs.FS).Reboot(nil)
	s.stop()
	s.cluster.hasNoQuorum.Store(true)
	s = s.cluster.launchStore(options)
	requireLedger(t, s, source, 1)
	requireLedger(t, s, source, 127)
}
