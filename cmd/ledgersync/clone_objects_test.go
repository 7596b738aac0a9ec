package main

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/backup"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// The chain is synthetic, because a generated one needs minutes to grow a bucket that becomes an object.
func TestBucketObjectsAreFoundClonedAndBackedUp(t *testing.T) {
	t.Parallel()
	ledgers := chain.Range{First: 1, Last: 63}
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 33 << 20})
	file, objects := source.WriteSegmentWithObjects(t, ledgers)
	if len(objects) == 0 {
		t.Fatal("expected a segment with an object")
	}
	directory, mirror := t.TempDir(), &objectstore.Directory{Path: t.TempDir()}
	found := &objectstore.Directory{Path: filepath.Join(directory, "store-0")}
	require.NoError(t, objectstore.WriteAll(t.Context(), found, "segments/first.segment", file))
	var objectKey string
	for id, content := range objects {
		objectKey = clonesource.GetObjectKey(id)
		require.NoError(t, objectstore.WriteAll(t.Context(), found, objectKey, content))
	}
	files, err := clonesource.OpenDirectory(t.Context(), found.Path)
	require.NoError(t, err)
	_, err = backup.WriteSegment(t.Context(), files, ledgers, mirror, t.TempDir()) // for its header file
	require.NoError(t, err)

	trust := []string{"--trusted-hash", formatLedgerHash(63, source.GetLedger(63).Hash), "--network-passphrase", segmenttest.Passphrase,
		"--content-digest", formatLedgerHash(63, source.ComputeContentDigest(63))}
	output := t.TempDir()
	first := startCommand(t, listSyncArguments(directory, append(trust, "--mirror", mirror.Path, "--stores", "2", "--replicas", "1", "--backup-location", output))...)
	url := first.waitForOutput(t, endpointMarker)
	first.waitForOutput(t, "Synced to ledger 63")
	testutil.WaitUntil(t, "the deletion of the found files", func() bool {
		_, err := os.Stat(filepath.Join(found.Path, "found", objectKey))
		return os.IsNotExist(err)
	})
	clone := startNode(t, "", append(trust, "--clone-from", url, "--stores", "2")...)
	status := clone.waitForLedger(t, 63)
	startCommand(t, "verify", "--node", clone.url).requireExit(t, exitSuccess, "2 segment copies")

	for id, content := range objects {
		requireRefusalOfAWrongObject(t, url, trust, id, content)
	}
	requireRepairOfAnUnlistedObject(t, url, objectKey)
	startCommand(t, "backup", "--node", url, "--output", output).requireExit(t, exitSuccess)
	flipMiddleByte(t, filepath.Join(output, objectKey))
	startCommand(t, "verify", "--backup", output).requireExit(t, exitFailure, objectKey)
	for _, key := range []string{objectKey, archive.GetCheckpointPath(archive.CategoryLedger, 63)} {
		require.NoError(t, os.Remove(filepath.Join(output, key)))
		startCommand(t, "backup", "--node", clone.url, "--output", output).requireExit(t, exitSuccess, "1 segments written")
	}
	startCommand(t, "verify", "--backup", output).requireExit(t, exitSuccess)
	syncToTarget(t, t.TempDir(), &protocol.Status{Watermark: 63, HeaderHash: status.HeaderHash, ContentDigest: status.ContentDigest},
		append(trust, "--clone-from", output)...)
}

// requireRefusalOfAWrongObject clones through a proxy of url that sends another bucket under valid page checksums, and holds
// its end back until a store has received the start. It returns once the clone has the true object.
func requireRefusalOfAWrongObject(t *testing.T, url string, trust []string, id segment.ObjectID, object []byte) {
	file, err := segment.OpenObject(id, bytes.NewReader(object), int64(len(object)))
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	content[len(content)-1]++
	var forged bytes.Buffer
	require.NoError(t, segment.WriteObject(&forged, id, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	}))
	directory, isStarted := t.TempDir(), make(chan struct{})
	var isForging atomic.Bool
	isForging.Store(true)
	proxyURL := startInterceptingProxy(t, url, func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.Path != clonesource.ObjectsPath || !isForging.Load() {
			return false
		}
		writer.Header().Set("Content-Length", strconv.Itoa(forged.Len()))
		_, _ = writer.Write(forged.Bytes()[:forged.Len()-segment.ObjectPageBytes])
		select {
		case <-isStarted:
			_, _ = writer.Write(forged.Bytes()[forged.Len()-segment.ObjectPageBytes:])
		case <-request.Context().Done():
		}
		return true
	})
	listFiles := func(suffix string) []string {
		paths, err := filepath.Glob(filepath.Join(directory, "store-*", "objects", "*"+suffix))
		require.NoError(t, err)
		return paths
	}
	clone := startNodeIn(t, directory, "", append(trust, "--clone-from", proxyURL, "--stores", "2")...)
	testutil.WaitUntil(t, "both replicas receive the object before its end is fetched", func() bool { return len(listFiles(".partial")) == 2 })
	close(isStarted)
	clone.waitForOutput(t, "object "+id.String())
	if paths := listFiles(".bucket"); len(paths) > 0 {
		t.Fatalf("expected no committed object, actual %v", paths)
	}
	isForging.Store(false)
	clone.waitForLedger(t, 63)
	startCommand(t, "verify", "--node", clone.url).requireExit(t, exitSuccess, "2 segment copies")
}
