package coordinator

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/cloning"
	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// The inventory of a new store follows its found segments, which replay would make useless.
func TestReplayWaitsForTheFirstInventoryOfEveryStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		for _, store := range stores {
			store.wipeDisk()
		}
		n.restartEmpty()
		startTime, worker := time.Now(), n.startWorker("worker", nil)
		stores[2].isInventoryStuck = true
		startStores(stores...)
		testutil.WaitUntil(t, "the third store is a member", func() bool { return stores[2].getRecord().Epoch > 0 })
		stopStores(stores[2])
		stores[2].isInventoryStuck = false
		n.waitForStatus("the start of the sync", func(status *protocol.Status) bool {
			return status.State == protocol.StateSyncing && len(status.Workers) == 1
		})
		require.Nil(t, n.requireWatermark(0).Clone, "status.Clone of a node without a clone source")
		if leases := worker.listLeases(); len(leases) > 0 && time.Since(startTime) < cloning.SourceTimeout {
			t.Fatalf("expected no lease before the inventory or the timeout, actual %+v", leases)
		}
		stores[2].start()
		testutil.WaitUntil(t, "the start of replay", func() bool { return len(worker.listLeases()) > 0 })
	})
}

// followingClone is a restarted node at watermark 511, with the tip at 560 and one worker.
type followingClone struct {
	*testNode
	worker   *fakeWorker
	follower protocol.LeaseProgress
}

// startFollowingClone clones the node that handler serves, or if that is nil, the backup in directory.
func startFollowingClone(t *testing.T, handler http.HandlerFunc, directory string, contentDigest chain.Anchor) *followingClone {
	n, stores := newTestNode(t, 1)
	sourceURL := "file://" + directory
	if handler != nil {
		sourceURL = n.startServer(handler)
	}
	upload(listReceipts(0, testSegmentCount-1), stores...)
	n.waitForWatermark(511)
	url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(560))
	n.options.NetworkURLs, n.options.CloneSources, n.options.ContentDigest = []string{url}, []string{sourceURL}, contentDigest
	n.options.MinSettingsRevision = 100
	n.restart()
	n.waitForWatermark(511)
	c := &followingClone{testNode: n, worker: n.startWorker("worker", nil)}
	testutil.WaitUntil(t, "the worker follows", c.hasNewFollower)
	return c
}

func (c *followingClone) hasNewFollower() bool {
	leases := c.worker.listLeases()
	index := slices.IndexFunc(leases, func(lease protocol.LeaseProgress) bool {
		return lease.Kind == protocol.LeaseFollow && lease.ID != c.follower.ID
	})
	if index >= 0 {
		c.follower = leases[index]
	}
	return index >= 0
}

func (c *followingClone) failFollower() {
	c.worker.mutex.Lock()
	defer c.worker.mutex.Unlock()
	c.worker.leases = slices.DeleteFunc(c.worker.leases, func(lease protocol.LeaseProgress) bool { return lease.ID == c.follower.ID })
	c.worker.results = []protocol.LeaseResult{{LeaseProgress: c.follower, Outcome: protocol.OutcomeUnsupported, Message: "no meta", Ledger: 512}}
}

func (c *followingClone) waitForHalt() *protocol.Status {
	return c.waitForStatus("a halt", func(status *protocol.Status) bool { return status.Halt != nil })
}

func writeManifest(t *testing.T, backup string, end chain.Sequence) {
	manifest, err := json.Marshal(&clonesource.Manifest{Identity: testIdentity, End: clonesource.Point{Ledger: end}})
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(backup, clonesource.ManifestKey), manifest, 0o600)))
}

// Within a segment of the tip, a new leader polls its clone sources only after the follower has failed.
func TestBlockedFollowerIsRetriedOnceACloneSourceHasItsLedgers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		// Without news of a source, the scheduler retries an unsupported ledger after a minute.
		const retryTimeout = 45 * time.Second
		backup := t.TempDir()
		c := startFollowingClone(t, nil, backup, chain.Anchor{})
		// The leader may have polled the source before the store's inventory arrived, so the manifest appears only now.
		writeManifest(t, backup, 550)
		c.failFollower()
		testutil.WaitUntilWithin(t, retryTimeout, "the worker follows again", c.hasNewFollower)
		if status := c.requireWatermark(511); status.Halt != nil {
			t.Fatalf("expected no halt during the retry, actual %+v", status.Halt)
		}
		c.failFollower()
		c.waitForHalt()
	})
}

func TestHaltIsReportedOnceTheCloneSourceHasFailed(t *testing.T) {
	serveOutage := func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusBadGateway) }
	backup := t.TempDir()
	writeManifest(t, backup, 511)
	for name, handler := range map[string]http.HandlerFunc{"outage": serveOutage, "short backup": nil} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			c := startFollowingClone(t, handler, backup, chain.Anchor{})
			c.failFollower()
			c.waitForStatus("a settled halt", func(status *protocol.Status) bool { return status.Halt != nil && status.Halt.Settled })
		})
	}
}

func TestLeaderAwaitsTheFirstAnswerOfItsCloneSources(t *testing.T) {
	now := time.Now()
	l := &leader{clone: cloneState{monitor: new(clonesource.Monitor), view: &clonesource.View{StartTime: now, IsUndecided: true}}}
	for age, expected := range map[time.Duration]bool{0: true, cloning.SourceTimeout: false} {
		if actual := l.awaitsCloneSources(now.Add(age)); actual != expected {
			t.Errorf("awaitsCloneSources after %v: expected %t, actual %t", age, expected, actual)
		}
	}
}

func TestCloneSourceIsPolledBelowTheContentDigestWithinASegmentOfTheTip(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var requestCount atomic.Int64
		handler := func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == clonesource.ManifestPath {
				requestCount.Add(1)
			}
			response.WriteHeader(http.StatusNotFound)
		}
		startFollowingClone(t, handler, "", chain.Anchor{Ledger: 550, Hash: chain.Hash{1}})
		// One request of a monitor that has stopped may still arrive.
		expected := requestCount.Load() + 2
		testutil.WaitUntil(t, "further requests for the manifest", func() bool { return requestCount.Load() >= expected })
	})
}

// A source that is down, absent or short may still give the digests, so no answer of it permits other meta.
func TestLeasesAwaitTheDigestsWhateverTheSourceHasAnswered(t *testing.T) {
	serveOutage := func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusBadGateway) }
	backup := t.TempDir()
	writeManifest(t, backup, 511)
	for name, handler := range map[string]http.HandlerFunc{"outage": serveOutage, "absent": http.NotFound, "short backup": nil} {
		runSubtestInBubble(t, name, func(t *testing.T) {
			worker := startFollowingClone(t, handler, backup, chain.Anchor{Ledger: 550, Hash: chain.Hash{1}}).worker
			worker.mutex.Lock()
			defer worker.mutex.Unlock()
			index := slices.IndexFunc(worker.received, func(lease protocol.Lease) bool { return lease.Kind == protocol.LeaseFollow })
			require.True(t, worker.received[index].CloneDigests.IsPending, "CloneDigests.IsPending")
			require.EqualValues(t, 550, worker.received[index].CloneDigests.Last, "CloneDigests.Last")
		})
	}
}

// The first follower reads the header files of its segment, for which the other mirror may be unavailable.
func TestCloneSourceRemainsAMirrorUntilThePlannerReleasesIt(t *testing.T) {
	mirrors := []protocol.MirrorConfig{{URL: "file:///mirror"}, {URL: "file:///backup", IsCloneSource: true}}
	l := &leader{server: new(server), prefix: newTestPrefix(t, testSegmentSize), network: new(networktip.Monitor)}
	l.identity, l.options.CloneSources = testIdentity, []string{"file:///backup"}
	l.prefix.Floor.Ledger = 100
	l.prefix.Clones.SetSources([]protocol.CloneSource{{URL: "file:///backup", End: l.prefix.GetStitchedLedger()}}, nil)
	if actual := l.selectMirrors(mirrors); l.needsClone() || len(actual) != 2 {
		t.Errorf("before the release: expected both mirrors and needsClone false, actual %+v and %t", actual, l.needsClone())
	}
	l.prefix.Clones.SetSources(nil, nil)
	if actual := l.selectMirrors(mirrors); !slices.Equal(actual, mirrors[:1]) {
		t.Errorf("after the release: expected %+v, actual %+v", mirrors[:1], actual)
	}
}
