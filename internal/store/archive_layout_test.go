package store_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/storeclient"
)

// objectCluster is three stores and a segment with one object.
type objectCluster struct {
	*testCluster
	stores                      []*testStore
	id                          segment.ObjectID
	segment, object, gzipBucket []byte
}

// statedBucket claims another size than it has. A size selects how a bucket is stored and compressed, so a small one stands for any.
type statedBucket struct {
	chain.Bucket
	sizeBytes int64
}

func (b statedBucket) SizeBytes() int64 { return b.sizeBytes }

func newObjectCluster(t *testing.T, statedBytes int64) *objectCluster {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 63, BucketBytes: 12 << 20})
	buckets := source.Snapshots[63].NewBuckets
	largest := slices.IndexFunc(buckets, func(bucket chain.Bucket) bool { return bucket.SizeBytes() > 6<<20 })
	buckets[largest] = statedBucket{buckets[largest], statedBytes}
	var gzipBucket bytes.Buffer
	require.NoError(t, archive.WriteBucketFile(&gzipBucket, buckets[largest]))
	c := &objectCluster{testCluster: newCluster(t)}
	file, objects := source.WriteSegmentWithObjects(t, segmentSize.Range(0))
	for id, object := range objects {
		c.id, c.segment, c.object, c.gzipBucket = id, file, object, gzipBucket.Bytes()
	}
	c.stores = c.startStoresWith(3, func(name string) store.Options {
		options := newMemoryOptions(name)
		options.Directory = t.TempDir() // The bucket cache is always on the real disk, and a store deletes the one in its directory.
		return options
	})
	c.watermark.Store(63)
	return c
}

// uploadReplica uploads before the watermark passes, since a store would afterwards refuse a wrong object.
func (c *objectCluster) uploadReplica(s *testStore, object []byte) {
	defer c.watermark.Store(c.watermark.Swap(0))
	require.NoError(c.t, s.uploadObject(c.id, object))
	require.NoError(c.t, s.upload(c.segment))
}

// otherBucket is well formed, and is no bucket of the chain.
var otherBucket = archive.AppendRecord(nil, []byte("abcd"))

// encodeObject returns an object with c.id and valid pages, whatever content is.
func (c *objectCluster) encodeObject(content []byte) []byte {
	var file bytes.Buffer
	require.NoError(c.t, segment.EncodeFile(&file, bytes.NewReader(content)))
	return c.wrapFile(file.Bytes())
}

// wrapFile returns the object with c.id whose stored file is file.
func (c *objectCluster) wrapFile(file []byte) []byte {
	var object bytes.Buffer
	require.NoError(c.t, segment.WriteObject(&object, c.id, func(output io.Writer) error {
		_, err := output.Write(file)
		return err
	}))
	return object.Bytes()
}

// openBucket requires a file with the size of the archive's.
func (c *objectCluster) openBucket(s *testStore, access reader.Access) *reader.File {
	file, err := s.reader.OpenArchiveFile(c.t.Context(), archive.File{Category: archive.CategoryBucket, Bucket: c.id.Hash}, access)
	require.NoError(c.t, err)
	if file.ReadSeeker == nil || file.SizeBytes != int64(len(c.gzipBucket)) {
		c.t.Fatalf("store %s, access %d: expected a seekable file of %d bytes, actual %+v", s.Name, access, len(c.gzipBucket), file)
	}
	return file
}

func TestSizeOfAnObjectsArchiveFileIsMeasuredOnceByItsHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newObjectCluster(t, 33<<20)
		holder := c.stores[0]
		c.uploadReplica(holder, c.object)
		c.openBucket(c.stores[2], reader.AccessSize)
		layouts := holder.listFiles("layouts")
		if len(layouts) != 1 {
			t.Fatalf("expected one layout, actual %q", layouts)
		}
		flipBit(t, holder.options.FS, layouts[0], 100)
		for _, access := range []reader.Access{reader.AccessSize, reader.AccessSequential, reader.AccessRandom} {
			c.openBucket(holder, access)
		}
	})
}

func TestMeasurementFindsAnObjectOfAnotherHash(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newObjectCluster(t, 33<<20)
		c.uploadReplica(c.stores[0], c.encodeObject(otherBucket))
		c.uploadReplica(c.stores[1], c.object)
		c.openBucket(c.stores[0], reader.AccessSize)
		c.stores[0].waitForDiskProblem("hash mismatch")
		c.stores[0].waitForSegments()
	})
}

func TestLargeObjectIsServedWithItsSizeAndInRanges(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newObjectCluster(t, archive.MaxSerialBucketBytes+1)
		c.uploadReplica(c.stores[0], c.object)
		file := c.openBucket(c.stores[2], reader.AccessSequential)
		const rangeBytes = 3 << 20
		for _, offset := range []int64{file.SizeBytes - rangeBytes, 0, file.SizeBytes / 2} {
			actual := make([]byte, rangeBytes)
			_, err := file.Seek(offset, io.SeekStart)
			require.NoError(t, err)
			if _, err = io.ReadFull(file, actual); err != nil || !bytes.Equal(actual, c.gzipBucket[offset:][:rangeBytes]) {
				t.Errorf("the range from %d differs from the archive's file; error %v", offset, err)
			}
		}
	})
}

// Format 2 stored the gzip file itself.
func TestGzipObjectIsServedOnlyWithItsHash(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := newObjectCluster(t, 33<<20)
		var otherFile bytes.Buffer
		compressor := gzip.NewWriter(&otherFile)
		_, err := compressor.Write(otherBucket)
		require.NoError(t, errors.Join(err, compressor.Close()))
		c.uploadReplica(c.stores[0], c.wrapFile(otherFile.Bytes()))
		c.uploadReplica(c.stores[1], c.wrapFile(c.gzipBucket))
		for _, s := range c.stores {
			if actual, err := io.ReadAll(c.openBucket(s, reader.AccessSequential)); err != nil || !bytes.Equal(actual, c.gzipBucket) {
				t.Errorf("store %s: expected the archive's file, actual %d other bytes, error %v", s.Name, len(actual), err)
			}
		}
		c.stores[0].waitForDiskProblem("hash mismatch")
		c.stores[0].waitForSegments()
		c.stores[1].waitForSegments(segmentSize.Range(0))
	})
}

func TestLoadFromAWrongObjectStartsItsRepair(t *testing.T) {
	queryBucket := func(c *objectCluster, s *testStore) error {
		_, err := c.client.QueryBucket(c.t.Context(), storeclient.BucketRoute{Address: s.Address}, c.id.Hash, nil)
		return err
	}
	for name, loadBucket := range map[string]func(*objectCluster) error{
		"its holder":    func(c *objectCluster) error { return queryBucket(c, c.stores[0]) },
		"another store": func(c *objectCluster) error { return queryBucket(c, c.stores[1]) },
		"a worker":      func(c *objectCluster) error { return c.fetchBucket(c.id.Hash, c.stores[2]) },
	} {
		for fault, content := range map[string][]byte{"another hash": otherBucket, "no record mark": make([]byte, 8)} {
			t.Run(name+", "+fault, func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					c := newObjectCluster(t, 33<<20)
					c.uploadReplica(c.stores[0], c.encodeObject(content))
					if loadBucket(c) == nil {
						t.Error("expected an error, actual the bucket")
					}
					c.stores[0].waitForDiskProblem(c.id.String())
					c.stores[0].waitForSegments()
				})
			})
		}
	}
}
