package worker

import (
	"testing"
	"time"

	"ledgersync/internal/stellar/archive"
)

func TestRejectedFileIsReportedAtOnce(t *testing.T) {
	f := newFixture(t, 63)
	w, err := newWorker(f.options, f.memory, f.fs)
	requireNoError(t, err)
	w.leaseContext = t.Context()
	w.node, err = newNode(w, &f.settings)
	requireNoError(t, err)
	defer w.node.close()
	requireNoError(t, w.node.applySettings(&f.settings))

	r := reporter{worker: w, mirrorStatsTime: time.Now().Add(time.Hour)} // so that mirrorStatsInterval never elapses
	requireEqual(t, "mirrors before the rejection", 0, len(r.makeReport().Mirrors))
	file := archive.File{Category: archive.CategoryLedger, Checkpoint: 63}
	w.node.source.pool.RejectFile(f.settings.Mirrors[0].URL, file, "wrong hash")
	requireEqual(t, "pending requests for a report", 1, len(w.reportDue))
	if mirrors := r.makeReport().Mirrors; len(mirrors) == 0 || len(mirrors[0].RejectedFiles) != 1 || mirrors[0].RejectedFiles[0].Path != file.Path() {
		t.Fatalf("expected the rejected file %s, actual %+v", file.Path(), mirrors)
	}
}
