package replication

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

const (
	testDirectory = "/data"
	testEpoch     = 5
	testRevision  = 2
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// listReceipts returns count receipts. Those from forkIndex on have other content than with a higher forkIndex.
func listReceipts(count, forkIndex int) (receipts []*chain.Receipt) {
	for index := range count {
		digest := chain.Hash{byte(index), byte(index >> 8)}
		if index >= forkIndex {
			digest[2] = 1
		}
		receipts = append(receipts, &chain.Receipt{
			Range: chain.DefaultSegmentSize.Range(index), CheckpointDigests: []chain.Hash{digest}, Fingerprints: []byte{byte(index)},
		})
	}
	return receipts
}

func newAnchorBatch(revision uint64, ledger chain.Sequence) AnchorBatch {
	return AnchorBatch{Revision: revision, Anchors: []chain.Anchor{{Ledger: ledger, Hash: chain.Hash{byte(ledger)}}}}
}

// testLeader restores receipts up to settledCount.
type testLeader struct {
	*Source
	settledCount int
	receipts     []*chain.Receipt
	anchors      []chain.Anchor
	summary      Summary
	now          time.Time
}

func newTestLeader(receipts []*chain.Receipt, settledCount int) *testLeader {
	l := &testLeader{receipts: receipts, settledCount: settledCount, now: time.Unix(1e9, 0)}
	l.Source = NewSource(testEpoch, testRevision, Summary{}, l)
	l.SetReceipts(receipts)
	return l
}

func (l *testLeader) LacksReceipts() bool { return len(l.receipts) < l.settledCount }

func (l *testLeader) RestoreReceipts(receipts []*chain.Receipt) {
	l.receipts = append(l.receipts, receipts[:min(len(receipts), l.settledCount-len(l.receipts))]...)
	l.SetReceipts(l.receipts)
}

func (l *testLeader) RestoreAnchors(anchors []chain.Anchor) bool {
	l.anchors = append(l.anchors, anchors...)
	return true
}

func (l *testLeader) RestoreSummary(summary Summary) { l.summary = summary }

// runSession exchanges messages with replica until none is due, or for at most 20 commands. It returns their number.
func (l *testLeader) runSession(replica *Replica) (commandCount int) {
	ctx, cancel := context.WithCancel(context.Background())
	cancel() // A failure of the disk then causes no delay.
	peer := l.NewPeer(replica.GetReport(), true)
	for ; commandCount < 20; commandCount++ {
		command := peer.BuildCommand(l.now)
		if command.Sequence == 0 {
			break
		}
		peer.ApplyReport(replica.ApplyCommand(ctx, command))
	}
	return commandCount
}

func newOptions(t *testing.T, contents Contents) Options {
	options := Options{FS: memfs.New(), Directory: testDirectory, NodeID: "node", IsCoordinator: true}
	require.NoError(t, options.FS.MkdirAll(testDirectory))
	require.NoError(t, Import(options, contents))
	return options
}

func requireReceipts(t *testing.T, description string, expected, actual []*chain.Receipt) {
	t.Helper()
	if !slices.EqualFunc(expected, actual, func(a, b *chain.Receipt) bool { return reflect.DeepEqual(a, b) }) {
		t.Fatalf("%s: expected %d receipts, actual %d or other content", description, len(expected), len(actual))
	}
}

func TestEveryReplicaBecomesEqualToTheSource(t *testing.T) {
	const count = 2*maxBatchReceipts + 10
	expected := listReceipts(count, count)
	for name, test := range map[string]struct {
		receipts        []*chain.Receipt
		maxCommandCount int
	}{
		"empty":             {nil, 3},
		"old":               {expected[:count-5], 1},
		"equal":             {expected, 0},
		"diverged early":    {listReceipts(count, 3), 3},
		"beyond the record": {listReceipts(count+5, count+5), 3},
	} {
		for _, keepsContents := range []bool{false, true} {
			options := newOptions(t, Contents{Receipts: test.receipts})
			options.IsCoordinator = keepsContents
			if actual := newTestLeader(expected, count).runSession(Open(options)); actual > test.maxCommandCount {
				t.Errorf("%s: expected at most %d commands, actual %d", name, test.maxCommandCount, actual)
			}
			options.IsCoordinator = true
			requireReceipts(t, name, expected, Open(options).GetContents().Receipts)
		}
	}
}

func TestLeaderRestoresTheLongestListThatContinuesItsOwn(t *testing.T) {
	const count = maxBatchReceipts + 10
	expected := listReceipts(count, count)
	l := newTestLeader(slices.Clone(expected[:5]), count)
	diverged := Open(newOptions(t, Contents{Receipts: listReceipts(count, 3)}))
	l.runSession(diverged)
	requireReceipts(t, "the leader after a diverged member", expected[:5], l.receipts)
	requireReceipts(t, "that member while the leader lacks receipts", listReceipts(count, 3), diverged.GetContents().Receipts)
	for _, length := range []int{20, 10, count} {
		l.runSession(Open(newOptions(t, Contents{Receipts: expected[:length]})))
	}
	requireReceipts(t, "the leader", expected, l.receipts)
	l.runSession(diverged)
	requireReceipts(t, "the diverged member", expected, diverged.GetContents().Receipts)
}

func TestOneMemberAtATimeIsAskedUntilItsAnswerIsOverdue(t *testing.T) {
	l := newTestLeader(nil, 3)
	replica := Open(newOptions(t, Contents{Receipts: listReceipts(3, 3)}))
	l.NewPeer(replica.GetReport(), false).BuildCommand(l.now) // Its disk blocks.
	if actual := l.runSession(replica); actual != 0 {
		t.Fatalf("commands during another fetch: expected 0, actual %d", actual)
	}
	l.now = l.now.Add(2 * fetchTimeout)
	l.runSession(replica)
	requireReceipts(t, "the leader", listReceipts(3, 3), l.receipts)
}

func TestOnlyAnchorsOfThePresentRevisionAreRestored(t *testing.T) {
	l := newTestLeader(nil, 0)
	revoked := Open(newOptions(t, Contents{Anchors: []AnchorBatch{newAnchorBatch(testRevision-1, 63)}}))
	l.runSession(revoked)
	expected := []AnchorBatch{newAnchorBatch(testRevision, 127), newAnchorBatch(testRevision, 191)}
	l.runSession(Open(newOptions(t, Contents{Anchors: expected})))
	l.runSession(revoked)
	if actual := revoked.GetContents().Anchors; len(l.anchors) != 2 || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %v on both, actual %v on the leader and %v on the member", expected, l.anchors, actual)
	}
}

func TestNewestSummaryIsRestoredUntilTheLeaderSetsOne(t *testing.T) {
	l := newTestLeader(nil, 0)
	var replicas []*Replica
	connectMember := func(version Version, leaseCount int) {
		replica := Open(newOptions(t, Contents{Summary: Summary{Version: version, Counters: Counters{Leases: leaseCount}}}))
		replicas = append(replicas, replica)
		l.runSession(replica)
	}
	connectMember(Version{Epoch: 2, Sequence: 9}, 1)
	connectMember(Version{Epoch: 3, Sequence: 1}, 2)
	connectMember(Version{Epoch: 2, Sequence: 10}, 3)
	l.SetSummary(Summary{Counters: Counters{Leases: 4}})
	connectMember(Version{Epoch: testEpoch + 1}, 5)
	if actual := l.summary.Counters.Leases; actual != 2 {
		t.Errorf("leases of the restored summary: expected 2, actual %d", actual)
	}
	for index, replica := range replicas {
		l.runSession(replica)
		if actual := Open(replica.options).GetContents().Summary.Counters.Leases; actual != 4 {
			t.Errorf("leases on member %d: expected 4, actual %d", index, actual)
		}
	}
}

func TestDamagedOrForeignFileIsNeverServedAndIsReplaced(t *testing.T) {
	expected := listReceipts(10, 10)
	for name, damage := range map[string]func(*Options){
		"flipped bit": func(options *Options) {
			path := filepath.Join(testDirectory, receiptLogName)
			content, err := vfs.ReadFile(options.FS, path)
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			require.NoError(t, vfs.WriteFile(options.FS, path, content))
		},
		"another node": func(options *Options) { options.NodeID = "other" },
	} {
		options := newOptions(t, Contents{Receipts: expected})
		damage(&options)
		replica := Open(options)
		intact := replica.GetContents().Receipts
		requireReceipts(t, name, expected[:min(len(intact), 5)], intact)
		newTestLeader(expected, 10).runSession(replica)
		requireReceipts(t, name, expected, Open(options).GetContents().Receipts)
	}
}

func TestReplicaCatchesUpAfterItsDiskFailed(t *testing.T) {
	expected := listReceipts(10, 10)
	options := newOptions(t, Contents{Receipts: expected[:3]})
	replica, l := Open(options), newTestLeader(expected, 10)
	disk := options.FS.(*memfs.FS)
	disk.SetFault(func(string, string) error { return syscall.EIO })
	l.runSession(replica)
	requireReceipts(t, "during the fault", expected[:3], replica.GetContents().Receipts)
	disk.SetFault(nil)
	l.runSession(replica)
	requireReceipts(t, "after the fault", expected, Open(options).GetContents().Receipts)
}

func TestMemberThatIsNoReceiverKeepsOnlyAPrefixOfTheSource(t *testing.T) {
	expected := listReceipts(10, 10)
	for name, test := range map[string]struct{ initial, final []*chain.Receipt }{
		"empty":    {},
		"prefix":   {expected[:4], expected[:4]},
		"diverged": {listReceipts(6, 3), nil},
	} {
		replica := Open(newOptions(t, Contents{Receipts: test.initial}))
		leader := newTestLeader(expected, len(expected))
		peer := leader.NewPeer(replica.GetReport(), false)
		if command := peer.BuildCommand(leader.now); command.Sequence > 0 {
			peer.ApplyReport(replica.ApplyCommand(t.Context(), command))
		}
		requireReceipts(t, name, test.final, replica.GetContents().Receipts)
		if command := peer.BuildCommand(leader.now); command.Sequence > 0 {
			t.Errorf("%s: expected no further command, actual %+v", name, command)
		}
	}
}
