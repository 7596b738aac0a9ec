package store_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// objectFixture is two stores, and a mirror that withholds the end of a bucket's file until sendEnd is called.
type objectFixture struct {
	*testCluster
	first, second *testStore
	id            segment.ObjectID
	file          []byte
	// sendEnd makes the mirror finish the file. With isDamaged, it changes a byte of the trailer.
	sendEnd func(isDamaged bool)
}

// objectRandomBytes gives a bucket of 40 MiB, which passes the size that needs an object well before its end.
const objectRandomBytes = 8 << 20

// newPaddedBucketFile is newBucketFile with five times the content, in few records, which keeps the race detector fast.
func newPaddedBucketFile(t *testing.T, randomBytes int) (chain.Hash, []byte) {
	const recordRandomBytes = 1 << 10
	var content []byte
	random, record := rand.NewChaCha8([32]byte{}), make([]byte, 5*recordRandomBytes)
	record[3] = byte(bucketlist.Live) // of an account, of which a store reads only the key
	for account := range uint32(randomBytes / recordRandomBytes) {
		binary.BigEndian.PutUint32(record[16:], account)
		_, _ = random.Read(record[20:][:recordRandomBytes])
		content = archive.AppendRecord(content, record)
	}
	var file bytes.Buffer
	require.NoError(t, archive.WriteBucketFile(&file, bytes.NewReader(content)))
	return sha256.Sum256(content), file.Bytes()
}

func newObjectFixture(t *testing.T, randomBytes int) *objectFixture {
	const withheldBytes = 8
	hash, file := newPaddedBucketFile(t, randomBytes)
	f := &objectFixture{testCluster: newCluster(t), id: segment.ObjectID{Checkpoint: 63, Hash: hash}, file: file}
	released, end := make(chan struct{}), slices.Clone(file[len(file)-withheldBytes:])
	f.sendEnd = func(isDamaged bool) {
		if isDamaged {
			end[0]++
		}
		close(released)
	}
	mirror := f.startMirror(func(response http.ResponseWriter, request *http.Request) {
		// The mirror never stalls: it trickles the last kilobytes.
		rest := file[:len(file)-withheldBytes]
		for count := max(len(rest)-256<<10, 0); len(rest) > 0 && request.Context().Err() == nil; count = min(len(rest), 1<<10) {
			_, _ = response.Write(rest[:count])
			_ = http.NewResponseController(response).Flush()
			rest = rest[count:]
			select {
			case <-released:
			case <-time.After(time.Second / 4):
			}
		}
		select {
		case <-released:
			_, _ = response.Write(end)
		case <-request.Context().Done():
		}
	})
	f.mutex.Lock()
	f.settings.ReadThrough, f.settings.Mirrors = true, []protocol.MirrorConfig{{URL: mirror}}
	f.mutex.Unlock()
	f.first = f.startStore(store.Options{Name: "first", Directory: t.TempDir(), FS: vfs.OS{}})
	f.second = f.startStore(store.Options{Name: "second", Directory: t.TempDir(), FS: vfs.OS{}})
	return f
}

func (f *objectFixture) loadBucket() error {
	_, err := f.client.QueryBucket(f.t.Context(), storeclient.BucketRoute{Address: f.first.Address}, f.id.Hash, nil)
	return err
}

// startLoad returns once the first store has enough of the bucket for an object. wait returns the result of the load.
func (f *objectFixture) startLoad() (wait func() error) {
	var load errgroup.Group
	load.Go(f.loadBucket)
	testutil.WaitUntil(f.t, "the load has passed 36 MiB", func() bool {
		loadedBytes, _ := f.client.FetchBucketProgress(f.t.Context(), f.first.Address, f.id.Hash)
		return loadedBytes > 36<<20
	})
	time.Sleep(time.Millisecond) // The blocks that were read are now written.
	return load.Wait
}

func (f *objectFixture) getProgress(s *testStore) int64 {
	sizeBytes, err := f.client.FetchObjectProgress(f.t.Context(), s.Address, f.id.String())
	require.NoError(f.t, err)
	return sizeBytes
}

// startCopy returns once the second store has most of the object. wait returns the result of request.
func (f *objectFixture) startCopy(
	ctx context.Context, request func(context.Context, string, string, string) (int64, error),
) (wait func() error) {
	var transfer errgroup.Group
	transfer.Go(func() error {
		_, err := request(ctx, f.second.Address, f.first.Address, f.id.String())
		return err
	})
	testutil.WaitUntil(f.t, "the copy has most of the object", func() bool { return f.getProgress(f.second) > objectRandomBytes/2 })
	return transfer.Wait
}

func (f *objectFixture) requireObject(s *testStore) {
	var expected bytes.Buffer
	require.NoError(f.t, segment.WriteObject(&expected, f.id, func(file io.Writer) error {
		return segment.EncodeFile(file, archive.NewDecompressor(bytes.NewReader(f.file)))
	}))
	require.NoError(f.t, f.client.FetchProducedObject(f.t.Context(), s.Address, f.id.String(), func(pages io.Reader, sizeBytes int64) error {
		actual, err := io.ReadAll(pages)
		if !bytes.Equal(expected.Bytes(), actual) || sizeBytes != int64(expected.Len()) {
			f.t.Errorf("store %s: expected an object of %d bytes, actual %d announced as %d", s.Name, expected.Len(), len(actual), sizeBytes)
		}
		return err
	}))
}

func (f *objectFixture) requireNoFiles(s *testStore, directory string) {
	if files, _ := filepath.Glob(filepath.Join(s.options.Directory, directory, "*")); len(files) != 0 {
		f.t.Errorf("store %s: expected no files in %s, actual %q", s.Name, directory, files)
	}
}

func TestObjectIsEncodedAndCopiedWhileItsBucketLoads(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newObjectFixture(t, objectRandomBytes)
		waitForLoad, waitForCopy := f.startLoad(), f.startCopy(t.Context(), f.client.ProduceObject)
		time.Sleep(2 * storeclient.DefaultStallTimeout) // The copy receives no page meanwhile.
		if backlog, err := f.client.FetchBacklog(t.Context(), f.second.Address); err != nil || backlog == 0 {
			t.Errorf("expected a backlog while the object is written, actual %v, error %v", backlog, err)
		}
		f.sendEnd(false)
		require.NoError(t, waitForLoad())
		require.NoError(t, waitForCopy())
		f.requireNoFiles(f.second, "bucket-cache")
		f.requireObject(f.first)
		f.requireObject(f.second)
	})
}

func TestFailedLoadLeavesNoObject(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newObjectFixture(t, objectRandomBytes)
		waitForLoad, waitForCopy := f.startLoad(), f.startCopy(t.Context(), f.client.ProduceObject)
		f.sendEnd(true)
		if loadErr, copyErr := waitForLoad(), waitForCopy(); loadErr == nil || copyErr == nil {
			t.Fatalf("expected errors of the load and the copy, actual %v and %v", loadErr, copyErr)
		}
		f.requireNoFiles(f.first, "objects")
		f.requireNoFiles(f.second, "objects")
	})
}

func TestUnreadCopyDoesNotDelayTheEncoding(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newObjectFixture(t, objectRandomBytes)
		f.sendEnd(false)
		require.NoError(t, f.loadBucket())
		require.NoError(t, f.client.FetchProducedObject(t.Context(), f.first.Address, f.id.String(), func(pages io.Reader, _ int64) error {
			sizeBytes, err := f.client.ProduceObject(t.Context(), f.first.Address, "", f.id.String())
			require.NoError(t, err)
			copiedBytes, err := io.Copy(io.Discard, pages)
			if copiedBytes != sizeBytes {
				t.Errorf("expected a copy of %d bytes, actual %d", sizeBytes, copiedBytes)
			}
			return err
		}))
	})
}

func TestCopyEndsWithItsRequestOnlyInARaceOrAfterARelease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newObjectFixture(t, objectRandomBytes)
		waitForLoad := f.startLoad()
		abandonCopy := func(request func(context.Context, string, string, string) (int64, error)) {
			ctx, cancel := context.WithCancel(t.Context())
			wait := f.startCopy(ctx, request)
			cancel()
			requireError(t, wait(), context.Canceled)
			time.Sleep(time.Second)
		}
		abandonCopy(f.client.RaceObject)
		f.requireNoFiles(f.second, "objects")
		abandonCopy(f.client.ProduceObject)
		require.NoError(t, f.client.ReleaseObject(t.Context(), f.second.Address, f.id.String()))
		time.Sleep(time.Second)
		f.requireNoFiles(f.second, "objects")
		abandonCopy(f.client.ProduceObject)
		f.sendEnd(false)
		require.NoError(t, waitForLoad())
		time.Sleep(time.Second)
		f.requireObject(f.second)
	})
}

func TestSmallOrAbsentBucketGetsNoObject(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newObjectFixture(t, 1<<20)
		f.sendEnd(false)
		for _, step := range []string{"absent", "loaded"} {
			if _, err := f.client.ProduceObject(t.Context(), f.second.Address, f.first.Address, f.id.String()); err == nil {
				t.Errorf("bucket %s: expected an error", step)
			}
			require.NoError(t, f.loadBucket())
		}
		f.requireNoFiles(f.first, "objects")
		f.requireNoFiles(f.second, "objects")
	})
}
