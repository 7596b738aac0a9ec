package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"ledgersync/internal/coordinator/recovery"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
)

func TestInheritedSegmentSizeOutlastsTheSourceAndTheCatalog(t *testing.T) {
	n, stores := newTestNode(t, 2)
	upload(listReceipts(0, 1), stores...)
	n.waitForWatermark(127)
	requireSize := func(status *protocol.Status) {
		if status.Identity.SegmentSize != testSegmentSize {
			t.Fatalf("segment size: expected %d, actual %d", testSegmentSize, status.Identity.SegmentSize)
		}
	}
	n.options.SegmentSize, n.options.SourceSegmentSize = 0, 2*testSegmentSize
	n.restart("")
	requireSize(n.waitForWatermark(127))

	// The empty store connects first.
	stores[0].wipeDisk()
	_ = stores[1].stop() // Its error is the cancellation.
	stores[1].hello.Identity, n.options.SourceSegmentSize = new(testIdentity), 0
	n.restart(t.TempDir())
	stores[0].start()
	n.requireUnavailable(quietDuration, "1 of 2")
	stores[1].start()
	requireSize(n.waitForWatermark(127))
}

func TestRestoreWaitsForTheRepairOfItsManifest(t *testing.T) {
	for name, hasStoppedNode := range map[string]bool{"alone": false, "beside a stopped node": true} {
		t.Run(name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			backup := t.TempDir()
			manifestPath := filepath.Join(backup, clonesource.ManifestKey)
			requireNoError(t, os.WriteFile(manifestPath, []byte("damaged"), 0o600))
			n.options.SegmentSize, n.options.Mirrors, n.options.CloneSources = 0, nil, []string{"file://" + backup}
			if hasStoppedNode {
				node := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
				t.Cleanup(node.Close)
				n.options.CloneSources = append(n.options.CloneSources, node.URL)
			}
			for _, url := range n.options.CloneSources {
				n.options.Mirrors = append(n.options.Mirrors, protocol.MirrorConfig{URL: url, IsCloneSource: true})
			}
			n.options.TransientTimeout = quietDuration
			stores[0].wipeDisk()
			n.restart(t.TempDir())
			stores[0].start()
			halt := n.waitForStatus("the sync halts", func(status *protocol.Status) bool { return status.Halt != nil && status.Halt.Settled }).Halt
			if halt.File.Path != clonesource.ManifestKey || len(halt.File.Answers) != len(n.options.CloneSources) {
				t.Fatalf("expected a halt at %s with the answer of each source, actual %+v", clonesource.ManifestKey, halt.File)
			}
			manifest, err := json.Marshal(&clonesource.Manifest{Identity: testIdentity})
			requireNoError(t, errors.Join(err, os.WriteFile(manifestPath, manifest, 0o600)))
			status := n.waitForStatus("the halt ends", func(status *protocol.Status) bool { return status.Halt == nil })
			if actual := status.Identity.SegmentSize; actual != testSegmentSize {
				t.Fatalf("segment size: expected %d, actual %d", testSegmentSize, actual)
			}
		})
	}
}

func TestSizeSearchHaltsOnDefiniteAnswersOrAfterTheTimeout(t *testing.T) {
	for err, isDefinite := range map[error]bool{nil: false, os.ErrDeadlineExceeded: false, os.ErrNotExist: true, clonesource.ErrWrongData: true} {
		search := backupSizeSearch{startTime: time.Now().Add(-time.Minute)}
		if index := search.addSource("s3://backup"); err != nil {
			search.recordFailure(index, err)
		}
		if failure := search.getFailure(time.Hour); failure.err == nil || (failure.block != nil) != isDefinite {
			t.Errorf("error %v before the timeout: expected a failure with block=%t, actual %+v", err, isDefinite, failure)
		}
		if search.getFailure(time.Second).block == nil {
			t.Errorf("error %v after the timeout: expected a block, actual none", err)
		}
	}
}

func TestContradictedSegmentSizeIsNeverConfirmed(t *testing.T) {
	for name, applyEvent := range map[string]func(*leader){
		"a last step":                   func(l *leader) { l.updateSegmentSize(time.Now()) },
		"a store with the assumed size": func(l *leader) { _ = l.confirmSegmentSize(testSegmentSize) },
	} {
		t.Run(name, func(t *testing.T) {
			l := &leader{server: new(server), hub: newHub(testIdentity), machine: recovery.New(recovery.State{}, recovery.Config{StoreCount: 1}, false)}
			l.ctx, l.end = context.WithCancelCause(t.Context())
			l.isSegmentSizeAssumed = true
			if err := l.confirmSegmentSize(2 * testSegmentSize); err == nil {
				t.Fatal("another segment size: expected an error, actual none")
			}
			applyEvent(l)
			if l.hasIdentity() || l.getCatalogIdentity().Passphrase != "" {
				t.Fatalf("expected no identity to distribute or save, actual %+v", l.identity)
			}
		})
	}
}
