package bucketlist

import (
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkWriteAnswerFromDisk asks for 2,048 keys that a bucket has, after its pages have been evicted. TMPDIR must be on a disk.
func BenchmarkWriteAnswerFromDisk(b *testing.B) {
	const recordCount, keyCount = 6 << 20, 2048
	changes, tags := make([]Change, recordCount), make([]selector, recordCount)
	for number := range changes {
		changes[number] = Change{Live, newAccountEntry(number, 1)}
		parsed, _ := parseEntryKey(changes[number].Data)
		tags[number] = selector(parsed.computeTag())
	}
	served, _ := openServedBucket(b, changes)
	file, err := os.Open(served.file.getPath())
	require.NoError(b, err)
	defer file.Close()
	require.NoError(b, file.Sync())
	random, selectors := rand.New(rand.NewPCG(1, 1)), make([]selector, keyCount)
	for b.Loop() {
		b.StopTimer()
		for index := range selectors {
			selectors[index] = tags[random.IntN(recordCount)]
		}
		slices.Sort(selectors)
		require.NoError(b, unix.Madvise(served.file.lookupMapping, unix.MADV_DONTNEED))
		require.NoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		b.StartTimer()
		require.NoError(b, served.WriteAnswer(io.Discard, encodeQuery(0, selectors), nil))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
}
