package store_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// newAccountBucketFile returns the archive file of a bucket of accounts with random keys, balances and sequence numbers.
func newAccountBucketFile(b *testing.B, contentBytes int) (segment.ObjectID, []byte) {
	const recordBytes = 100
	var file bytes.Buffer
	random, hasher := rand.NewChaCha8([32]byte{}), sha256.New()
	compressor, count := archive.NewBucketCompressor(&file, int64(contentBytes)), uint64(contentBytes/recordBytes)
	record := append(archive.AppendRecordMark(nil, recordBytes-archive.RecordMarkBytes), make([]byte, recordBytes-archive.RecordMarkBytes)...)
	for index := range count {
		for _, field := range [][]byte{record[9:12], record[24:52], record[55:60], record[61:64], record[67:68]} {
			_, _ = random.Read(field)
		}
		binary.BigEndian.PutUint32(record[20:], uint32(index*math.MaxUint32/count))
		hasher.Write(record)
		_, _ = compressor.Write(record) // Close returns the error.
	}
	require.NoError(b, compressor.Close())
	return segment.ObjectID{Checkpoint: 63, Hash: [32]byte(hasher.Sum(nil))}, file.Bytes()
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkDeepBucket has a store load a bucket of 1 GB from two mirrors in this process, and make its object.
func BenchmarkDeepBucket(b *testing.B) {
	id, file := newAccountBucketFile(b, 1e9)
	totals := map[string]float64{}
	measureStep := func(name string, step func() error) {
		startTime, startCPUTime := time.Now(), getProcessCPUTime(b)
		require.NoError(b, step())
		totals[name+"-s"] += time.Since(startTime).Seconds()
		totals[name+"-core-s"] += (getProcessCPUTime(b) - startCPUTime).Seconds()
	}
	for b.Loop() {
		c := newSocketCluster(b)
		c.mutex.Lock()
		c.settings.ReadThrough = true
		for range 2 {
			c.settings.Mirrors = append(c.settings.Mirrors, protocol.MirrorConfig{URL: c.startMirror(func(w http.ResponseWriter, r *http.Request) {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
			})})
		}
		c.mutex.Unlock()
		s := c.startStore(store.Options{Name: "store", Directory: b.TempDir(), FS: vfs.OS{}})
		route := storeclient.BucketRoute{Address: s.Address}
		measureStep("load", func() error {
			_, err := c.client.QueryBucket(b.Context(), route, id.Hash, nil)
			return err
		})
		measureStep("object", func() error {
			sizeBytes, err := c.client.ProduceObject(b.Context(), s.Address, "", id.String())
			totals["object/gzip"] += float64(sizeBytes) / float64(len(file))
			return err
		})
		s.stop()
		require.NoError(b, os.RemoveAll(s.options.Directory))
	}
	for unit, total := range totals {
		b.ReportMetric(total/float64(b.N), unit)
	}
}
