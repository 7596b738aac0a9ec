package main

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

func TestCloneFollowsASourceThatIsStillSyncing(t *testing.T) {
	t.Parallel()
	const last, pausedLedger = 1087, 511
	source := generatortest.Generate(t, last, 2)
	mirror, historyRequestCount := startHistoryMirror(t, source)
	startNetwork := func(retentionLedgers int) string {
		live, err := network.Open(t.Context(), network.Options{Directory: source.Directory, PublishDirectory: t.TempDir(), RetentionLedgers: retentionLedgers})
		require.NoError(t, err)
		t.Cleanup(func() { live.Close() })
		server := httptest.NewServer(live)
		t.Cleanup(server.Close)
		return server.URL
	}
	resumed, files := make(chan struct{}), http.FileServer(http.Dir(source.ArchiveDirectory))
	slowMirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/transactions/") && request.URL.Path[1:] > archive.GetCheckpointPath(archive.CategoryTransactions, pausedLedger) {
			select {
			case <-resumed:
			case <-request.Context().Done():
				return
			}
		}
		files.ServeHTTP(writer, request)
	}))
	t.Cleanup(slowMirror.Close)
	node := startNode(t, "", "--mirror", slowMirror.URL, "--trusted-hashes", source.TrustedHashesPath)
	paused := node.waitForStatus(t, "the pause", func(status *protocol.Status) bool { return status.Watermark == pausedLedger })
	var requestCount atomic.Int64
	proxyURL := startInterceptingProxy(t, node.url, func(http.ResponseWriter, *http.Request) bool {
		requestCount.Add(1)
		return false
	})

	// With a mirror and nothing further to clone, a node does not wait.
	contentDigest := "--content-digest=" + formatLedgerHash(pausedLedger, paused.ContentDigest)
	independent := startNode(t, "", "--clone-from", node.url, "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, contentDigest)
	expected := independent.waitForLedger(t, last)
	independent.stopGracefully(t)

	// Without a mirror, only the network can anchor the source's ledgers before its sync ends.
	shortNetwork := startNetwork(128)
	withFinalDigest := startNode(t, "", "--clone-from", proxyURL, "--network", shortNetwork, "--mirror", mirror, "--content-digest", formatLedgerHash(last, expected.ContentDigest))
	expectedWatermarks := map[*runningNode]chain.Sequence{
		withFinalDigest: 0,
		startNode(t, "", "--clone-from", proxyURL, "--network", shortNetwork, contentDigest):       0,
		startNode(t, "", "--clone-from", proxyURL, "--network", startNetwork(last), contentDigest): pausedLedger,
	}
	for clone, watermark := range expectedWatermarks {
		status := clone.waitForStatus(t, "the wait for the source", func(status *protocol.Status) bool {
			return status.Watermark == watermark && status.Clone != nil && status.Clone.SourceSyncing && status.Progress.Limit == protocol.LimitCloneSource
		})
		if !slices.Equal(status.Clone.Sources, []string{proxyURL}) || status.Clone.SourceLedger != pausedLedger || len(status.Errors) > 0 {
			t.Errorf("expected the source at ledger %d and no error, actual %+v and %+v", pausedLedger, status.Clone, status.Errors)
		}
		startCommand(t, "status", "--node", clone.url).requireExit(t, exitSuccess, "from "+proxyURL, "still syncing", "limited by the clone source")
	}
	startTime, startCount := time.Now(), requestCount.Load()
	time.Sleep(2 * time.Second)
	const maxRequestsPerSecond = 10 // of one clone, which polls the status and the manifest
	if count, limit := requestCount.Load()-startCount, maxRequestsPerSecond*float64(len(expectedWatermarks))*time.Since(startTime).Seconds(); float64(count) > limit {
		t.Errorf("the waiting clones sent %d requests, the limit is %.0f", count, limit)
	}

	close(resumed)
	for clone := range expectedWatermarks {
		status, minClonedLedger := clone.waitForLedger(t, last), chain.Sequence(pausedLedger)
		if clone == withFinalDigest {
			minClonedLedger = 1023
		}
		if status.ContentDigest != expected.ContentDigest || status.Provenance[0].Range.Last < minClonedLedger || status.Provenance[0].ClonedFrom != proxyURL || status.Clone != nil {
			t.Errorf("expected a clone up to the content digest, and finally digest %s, actual %s with %+v and %+v", expected.ContentDigest, status.ContentDigest, status.Provenance, status.Clone)
		}
	}
	if count := historyRequestCount.Load(); count > 0 {
		t.Errorf("expected no history from the mirror, actual %d requests", count)
	}
}

func TestFollowerReadsExpiredLedgersOfTheLastSegmentFromTheCloneSource(t *testing.T) {
	t.Parallel()
	const last, digestLedger = 703, 575
	source := generatortest.Generate(t, last, 2)
	live, err := network.Open(t.Context(), network.Options{Directory: source.Directory, PublishDirectory: t.TempDir(), RetentionLedgers: 100})
	require.NoError(t, err)
	t.Cleanup(func() { live.Close() })
	server := httptest.NewServer(live)
	t.Cleanup(server.Close)
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	require.NoError(t, err)
	trustedHash := "--trusted-hash=" + formatLedgerHash(digestLedger, anchors[chain.Sequence(digestLedger).CheckpointIndex()].Hash)
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
	digest := startNode(t, "", "--mirror", source.ArchiveDirectory, trustedHash).waitForLedger(t, digestLedger).ContentDigest
	expected := node.waitForLedger(t, last)
	clone := startNode(t, "", "--clone-from", node.url, "--engine", "meta", "--network", server.URL, trustedHash, "--content-digest", formatLedgerHash(digestLedger, digest))
	actual := clone.waitForStatus(t, "the tip or a halt", func(status *protocol.Status) bool { return status.Watermark == last || status.Halt != nil })
	if actual.ContentDigest != expected.ContentDigest {
		t.Errorf("expected ledger %d with digest %s, actual ledger %d with halt %+v", last, expected.ContentDigest, actual.Watermark, actual.Halt)
	}
}
