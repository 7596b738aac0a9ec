package worker

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

func TestRejectedFileIsReportedAtOnce(t *testing.T) {
	f := newFixture(t, 63)
	w, err := newWorker(f.options, f.memory, f.fs)
	require.NoError(t, err)
	w.leaseContext = t.Context()
	w.node, err = newNode(w, &f.settings)
	require.NoError(t, err)
	defer w.node.close()
	require.NoError(t, w.node.applySettings(&f.settings))

	r := reporter{worker: w, mirrorStatsTime: time.Now().Add(time.Hour)} // so that mirrorStatsInterval never elapses
	requireEqual(t, "mirrors before the rejection", 0, len(r.makeReport().Mirrors))
	file := archive.File{Category: archive.CategoryLedger, Checkpoint: 63}
	w.node.source.pool.RejectFile(f.settings.Mirrors[0].URL, file, "wrong hash")
	requireEqual(t, "pending requests for a report", 1, len(w.reportDue))
	if mirrors := r.makeReport().Mirrors; len(mirrors) == 0 || len(mirrors[0].RejectedFiles) != 1 || mirrors[0].RejectedFiles[0].Path != file.Path() {
		t.Fatalf("expected the rejected file %s, actual %+v", file.Path(), mirrors)
	}
}

func TestLocalErrorIsRepeatedToTheNextLeader(t *testing.T) {
	f := newFixture(t, 63)
	w, err := newWorker(f.options, f.memory, f.fs)
	require.NoError(t, err)
	w.leaseContext = t.Context()
	w.recordResult(protocol.LeaseResult{Outcome: protocol.OutcomeLocalError, Party: protocol.PartyLocalDisk, Message: "input/output error"})
	w.results = nil // They were sent to a leader that was cut off.
	var actual []protocol.Problem
	_ = w.sendReports(t.Context(), func(report *protocol.WorkerReport) error {
		actual = report.Warnings
		return io.EOF
	})
	expected := protocol.Problem{Party: protocol.PartyLocalDisk, Source: f.options.Name, Message: "input/output error"}
	if len(actual) != 1 || actual[0] != expected {
		t.Errorf("warnings of the first report: expected %+v, actual %+v", expected, actual)
	}
}
