package coordinator

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestInheritedSegmentSizeOutlastsTheSourceAndEveryRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 2)
		upload(listReceipts(0, 1), stores...)
		n.waitForWatermark(127)
		requireSize := func(status *protocol.Status) {
			if status.Identity.SegmentSize != testSegmentSize {
				t.Fatalf("segment size: expected %d, actual %d", testSegmentSize, status.Identity.SegmentSize)
			}
		}
		n.options.SegmentSize, n.options.SourceSegmentSize = 0, 2*testSegmentSize
		n.restart()
		requireSize(n.waitForWatermark(127))

		// Only the identity file of the last store to connect remains.
		stores[0].wipeDisk()
		stopStores(stores[1])
		stores[1].state = consensus.State{}
		stores[1].hello.Identity = new(testIdentity)
		n.options.SourceSegmentSize = 0
		n.restartEmpty()
		stores[0].start()
		n.requireUnavailable(quietDuration, "store-b")
		stores[1].start()
		requireSize(n.waitForWatermark(127))
	})
}

func TestRestoreWaitsForTheRepairOfItsManifest(t *testing.T) {
	for name, hasStoppedNode := range map[string]bool{"alone": false, "beside a stopped node": true} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			n, stores := newTestNode(t, 1)
			backup := t.TempDir()
			manifestPath := filepath.Join(backup, clonesource.ManifestKey)
			require.NoError(t, os.WriteFile(manifestPath, []byte("damaged"), 0o600))
			n.options.SegmentSize, n.options.Mirrors, n.options.CloneSources = 0, nil, []string{"file://" + backup}
			if hasStoppedNode {
				url := n.startServer(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
				n.options.CloneSources = append(n.options.CloneSources, url)
			}
			for _, url := range n.options.CloneSources {
				n.options.Mirrors = append(n.options.Mirrors, protocol.MirrorConfig{URL: url, IsCloneSource: true})
			}
			n.options.TransientTimeout = quietDuration
			n.replaceWithNewNode(stores...)
			halt := n.waitForStatus("the sync halts", func(status *protocol.Status) bool { return status.Halt != nil && status.Halt.Settled }).Halt
			if halt.File.Path != clonesource.ManifestKey || len(halt.File.Answers) != len(n.options.CloneSources) {
				t.Fatalf("expected a halt at %s with the answer of each source, actual %+v", clonesource.ManifestKey, halt.File)
			}
			manifest, err := json.Marshal(&clonesource.Manifest{Identity: testIdentity})
			require.NoError(t, errors.Join(err, os.WriteFile(manifestPath, manifest, 0o600)))
			status := n.waitForStatus("the halt ends", func(status *protocol.Status) bool { return status.Halt == nil })
			if actual := status.Identity.SegmentSize; actual != testSegmentSize {
				t.Fatalf("segment size: expected %d, actual %d", testSegmentSize, actual)
			}
		})
	}
}

func TestContradictedSegmentSizeIsNeverConfirmed(t *testing.T) {
	identity := testIdentity
	identity.SegmentSize = 0
	l := &leader{server: &server{survey: new(survey.Survey)}, identity: identity, record: new(protocol.Record), isWorking: true}
	l.prefix = newTestPrefix(t, testSegmentSize)
	// The second size is that of a store which agrees with the assumption. Steps can still run after the leadership has ended.
	for _, size := range []chain.SegmentSize{2 * testSegmentSize, testSegmentSize} {
		l.identity = completeIdentity(l.identity, testIdentity.Passphrase, size)
		if err := l.updateIdentity(); !errors.Is(err, errRestart) || l.isIdentityFound() {
			t.Fatalf("size %d: expected a restart and no identity to distribute or save, actual %v and %+v", size, err, l.identity)
		}
	}
}
