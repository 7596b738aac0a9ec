package store_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// fetchBucket returns nil only if the stores supplied content with the hash.
func (c *testCluster) fetchBucket(hash chain.Hash, stores ...*testStore) error {
	return c.client.FetchBucket(c.t.Context(), storeclient.ListBucketRoutes(listStores(stores...), 0), hash, storeclient.ScopeMirrors, func(compressed io.Reader) error {
		return segment.DecodeFile(compressed, func(content io.Reader) error {
			_, err := io.Copy(io.Discard, archive.NewBucketReader(content, hash))
			return err
		})
	})
}

func TestEveryStoreSuppliesSnapshotsOfUnstitchedSegments(t *testing.T) {
	runInBubble(t, testEveryStoreSuppliesSnapshotsOfUnstitchedSegments)
}

func testEveryStoreSuppliesSnapshotsOfUnstitchedSegments(t *testing.T) {
	source, c := newChain(t, 2), newCluster(t)
	stores := c.startStores(3)
	stores[0].uploadRanges(source, segmentSize.Range(1))
	stores[2].stop()
	snapshot := source.Snapshots[127]
	for _, asked := range [][]*testStore{stores[:1], stores[1:2], stores} {
		for _, bucket := range snapshot.NewBuckets {
			require.NoError(t, c.fetchBucket(bucket.Hash(), asked...))
		}
		if state, err := c.client.FetchState(t.Context(), listStores(asked...), 127); err != nil || !bytes.Equal(state, snapshot.State) {
			t.Fatalf("state: expected %s, actual %s, %v", snapshot.State, state, err)
		}
		requireError(t, c.fetchBucket(absentHash, asked...), storeclient.ErrNotFound)
		_, err := c.client.FetchState(t.Context(), listStores(asked...), 63)
		requireError(t, err, storeclient.ErrNotFound)
	}
}

// newBucketFile returns a bucket of removed accounts, and its archive file of at least sizeBytes.
func newBucketFile(t *testing.T, sizeBytes int) (archive.File, []byte) {
	const randomBytes = 28
	var records []byte
	for account := range uint32(sizeBytes/randomBytes + 1) {
		records = append(records, 0x80, 0, 0, 44, 0, 0, 0, byte(bucketlist.Dead), 0, 0, 0, 0, 0, 0, 0, 0)
		records = binary.BigEndian.AppendUint32(records, account)
		suffix := sha256.Sum256(records[len(records)-4:])
		records = append(records, suffix[:randomBytes]...)
	}
	var content bytes.Buffer
	require.NoError(t, archive.WriteBucketFile(&content, bytes.NewReader(records)))
	return archive.File{Category: archive.CategoryBucket, Bucket: sha256.Sum256(records)}, content.Bytes()
}

func TestReadThroughFetchesABucketOnceAndRepairsIt(t *testing.T) {
	runInBubble(t, testReadThroughFetchesABucketOnceAndRepairsIt)
}

func testReadThroughFetchesABucketOnceAndRepairsIt(t *testing.T) {
	file, content := newBucketFile(t, 2<<20)
	path := file.Path()
	for _, contentEncoding := range []string{"identity", "gzip"} {
		var requestCount atomic.Int64
		c := newCluster(t)
		goodMirror := c.startMirror(func(response http.ResponseWriter, request *http.Request) {
			if !strings.HasSuffix(request.URL.Path, path) {
				http.NotFound(response, request)
				return
			}
			requestCount.Add(1)
			response.Header().Set("Content-Encoding", contentEncoding)
			_, _ = response.Write(content)
		})
		truncatingMirror := c.startMirror(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = response.Write(content[:len(content)/2])
		})
		c.mutex.Lock()
		c.settings.ReadThrough, c.settings.Mirrors = true, []protocol.MirrorConfig{{URL: truncatingMirror}, {URL: goodMirror}}
		c.mutex.Unlock()
		s := c.startStore(store.Options{Name: "store", Directory: t.TempDir(), FS: vfs.OS{}}) // The cache maps its files.

		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				if err := c.fetchBucket(file.Bucket, s); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		s.waitForView("the fetch is in the statistics", func(view *sessionView) bool {
			return slices.ContainsFunc(view.mirrors, func(stats protocol.MirrorStats) bool { return stats.FilesVerified == 1 })
		})
		firstCount := requestCount.Load()
		if require.NoError(t, c.fetchBucket(file.Bucket, s)); requestCount.Load() != firstCount {
			t.Fatal("a cached bucket was fetched again")
		}

		flipBit(t, s.options.FS, s.listFiles("bucket-cache")[0], int64(len(content)/2))
		require.NoError(t, retryOnce(func() error { return c.fetchBucket(file.Bucket, s) }))
		s.waitForDiskProblem("checksum of bytes")
		requireError(t, c.fetchBucket(absentHash, s), storeclient.ErrNotFound)
		if files := s.listFiles("bucket-cache"); len(files) != 1 || requestCount.Load() == firstCount {
			t.Fatalf("expected one file from a second fetch, actual %q", files)
		}
	}
}

// retryOnce allows for the transfer that finds the damage.
func retryOnce(attempt func() error) error {
	if attempt() == nil {
		return nil
	}
	return attempt()
}
