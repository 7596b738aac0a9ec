package sourceuse

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func TestFileThatSeveralWorkersRejectCountsOnce(t *testing.T) {
	const url = "https://mirror.example"
	first, second := protocol.RejectedFile{Path: "a", Reason: "missing"}, protocol.RejectedFile{Path: "b", Reason: "missing"}
	var use Meter
	for process, files := range map[string][]protocol.RejectedFile{
		"worker 0": {first}, "worker 1": {first, second}, "worker 2": {{Path: "a", Reason: "wrong hash"}},
	} {
		use.ApplyStats(process, []protocol.MirrorStats{{URL: url, RejectedCount: uint64(len(files)), RejectedFiles: files}})
	}
	if actual := use.totals[url].RejectedCount; actual != 2 {
		t.Errorf("rejected files: expected 2, actual %d", actual)
	}
}

func TestOutageNeedsEveryMirrorAndEndsWithTheNextByte(t *testing.T) {
	mirrors := []protocol.MirrorConfig{{URL: "https://a.example"}, {URL: "https://b.example"}}
	var use Meter
	for _, step := range []struct {
		stats    protocol.MirrorStats
		expected bool
	}{
		{protocol.MirrorStats{URL: nodesettings.GetMirrorName(mirrors[0].URL), TransientErrors: 1}, false},
		{protocol.MirrorStats{URL: nodesettings.GetMirrorName(mirrors[1].URL), TransientErrors: 1}, true},
		{protocol.MirrorStats{URL: nodesettings.GetMirrorName(mirrors[0].URL), TransientErrors: 2, BytesFetched: 1}, false},
	} {
		use.ApplyStats("worker", []protocol.MirrorStats{step.stats})
		if actual := use.FindOutage(time.Now().Add(outageDelay), mirrors); (actual != nil) != step.expected {
			t.Fatalf("after %+v: expected an outage %t, actual %+v", step.stats, step.expected, actual)
		}
	}
}

func TestMirrorThatBreaksOffEveryReplyIsFailing(t *testing.T) {
	mirrors := []protocol.MirrorConfig{{URL: "https://a.example"}}
	var use Meter
	for _, step := range []struct {
		stats    protocol.MirrorStats
		expected bool
	}{
		{protocol.MirrorStats{Requests: 30, TransientErrors: 2, BytesFetched: 1000}, false}, // long downloads
		{protocol.MirrorStats{Requests: 900, TransientErrors: 4, BytesFetched: 2000, FilesVerified: 890}, false},
		// each error follows many resumptions
		{protocol.MirrorStats{Requests: 1000, TransientErrors: 14, BytesFetched: 3000, FilesVerified: 890}, true},
		{protocol.MirrorStats{Requests: 1001, TransientErrors: 14, BytesFetched: 4000, FilesVerified: 890}, true},
		{protocol.MirrorStats{Requests: 1001, TransientErrors: 14, BytesFetched: 5000, FilesVerified: 890, PiecesFetched: 1}, false},
	} {
		step.stats.URL = nodesettings.GetMirrorName(mirrors[0].URL)
		use.ApplyStats("worker", []protocol.MirrorStats{step.stats})
		if actual := use.ListStatus(mirrors)[0].FailingSince; actual.IsZero() == step.expected {
			t.Fatalf("after %+v: expected failing %t, actual since %v", step.stats, step.expected, actual)
		}
	}
}

func TestStatusListsSourcesOfOneNameOnce(t *testing.T) {
	list := new(Meter).ListStatus([]protocol.MirrorConfig{
		{URL: "https://a.example/archive"}, {URL: "https://:token@a.example/archive/", IsCloneSource: true},
	})
	if len(list) != 1 {
		t.Fatalf("expected one mirror, actual %+v", list)
	}
}

func TestSavedCountersDoNotGrowWithWorkerRestarts(t *testing.T) {
	const restartCount = 100_000
	const maxSizeBytes = 16 << 10
	var use Meter
	stats := []protocol.MirrorStats{{URL: "https://mirror.example", BytesFetched: 1}}
	use.ApplyStats(WorkerPrefix+"running", stats)
	use.ApplyStats("store a", stats)
	for index := range restartCount {
		use.ApplyStats(fmt.Sprint(WorkerPrefix, index), stats)
	}
	use.PruneAbsentWorkers(func(name string) bool { return name == "running" })
	_, lastStats := use.CopyStats()
	encoded, err := transport.Codec{}.Marshal(lastStats)
	require.NoError(t, err)
	if len(encoded) > maxSizeBytes {
		t.Errorf("size of the counters: expected at most %d bytes, actual %d", maxSizeBytes, len(encoded))
	}
	use.ApplyStats(WorkerPrefix+"running", stats)
	use.ApplyStats("store a", stats)
	if actual := use.totals[stats[0].URL].BytesFetched; actual != restartCount+2 {
		t.Errorf("fetched bytes: expected %d, actual %d", restartCount+2, actual)
	}
}
