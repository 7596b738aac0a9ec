package coordinator

import (
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestFileThatSeveralWorkersRejectCountsOnce(t *testing.T) {
	const url = "https://mirror.example"
	first, second := protocol.RejectedFile{Path: "a", Reason: "missing"}, protocol.RejectedFile{Path: "b", Reason: "missing"}
	var use mirrorUse
	for process, files := range map[string][]protocol.RejectedFile{
		"worker 0": {first}, "worker 1": {first, second}, "worker 2": {{Path: "a", Reason: "wrong hash"}},
	} {
		use.applyStats(process, []protocol.MirrorStats{{URL: url, RejectedCount: uint64(len(files)), RejectedFiles: files}})
	}
	if actual := use.totals[url].RejectedCount; actual != 2 {
		t.Errorf("rejected files: expected 2, actual %d", actual)
	}
}
