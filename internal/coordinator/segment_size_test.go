package coordinator

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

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
			stores[0].wipeDisk()
			n.restart(t.TempDir())
			stores[0].start()
			n.requireUnavailable(quietDuration, clonesource.ManifestKey)
			manifest, err := json.Marshal(&clonesource.Manifest{Identity: testIdentity})
			requireNoError(t, errors.Join(err, os.WriteFile(manifestPath, manifest, 0o600)))
			if actual := n.waitForWatermark(0).Identity.SegmentSize; actual != testSegmentSize {
				t.Fatalf("segment size: expected %d, actual %d", testSegmentSize, actual)
			}
		})
	}
}
