package bucketlist

import (
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

const benchmarkAccountCount = 1 << 20

// generateBatches returns the changes of 8,192 ledgers, each to about changeCount Zipf-distributed accounts.
func generateBatches(changeCount int) [][]Change {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, benchmarkAccountCount-1)
	entries := map[uint64][]byte{}
	batches := make([][]Change, 8192)
	for index := range batches {
		for changed := map[uint64]bool{}; len(changed) < changeCount; {
			if number := zipf.Uint64(); !changed[number] {
				if changed[number] = true; entries[number] == nil {
					entries[number] = newAccountEntry(int(number), 1)
				}
				batches[index] = append(batches[index], Change{Live, entries[number]})
			}
		}
	}
	return batches
}

func replayBatches(b *testing.B, directory *Directory, batches [][]Change) *List {
	list := New(directory)
	for index, changes := range batches {
		require.NoError(b, list.AddBatch(chain.Sequence(index+1), 19, changes))
	}
	return list
}

func BenchmarkAddBatch(b *testing.B) {
	for _, test := range []struct {
		name        string
		changeCount int
	}{{"empty", 0}, {"sparse", 4}, {"dense", 400}} {
		b.Run(test.name, func(b *testing.B) {
			batches, directory := generateBatches(test.changeCount), openTestDirectory(b, DirectoryOptions{})
			for b.Loop() {
				replayBatches(b, directory, batches).Close()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(batches)), "ns/ledger")
		})
	}
}

func BenchmarkGet(b *testing.B) {
	batches := generateBatches(400)
	list := replayBatches(b, openTestDirectory(b, DirectoryOptions{}), batches)
	defer list.Close()
	var keys [][]byte
	for _, changes := range batches[:1024] {
		for _, change := range changes {
			keys = append(keys, getEntryKey(b, change.Data))
		}
	}
	var entry []byte
	for index := 0; b.Loop(); index++ {
		var found bool
		if entry, found, _ = list.Get(entry[:0], keys[index%len(keys)]); !found {
			b.Fatal("entry not found")
		}
	}
}

// BenchmarkMerge compares a merge with its floor, the hash of its output.
func BenchmarkMerge(b *testing.B) {
	var older, newer []Change
	for number := range 60_000 {
		if older = append(older, Change{Init, newAccountEntry(number, 1)}); number%3 == 0 {
			newer = append(newer, Change{Live, newAccountEntry(2*number, 2)})
		}
	}
	description := merge{older: buildTestBucket(b, older...), newer: buildTestBucket(b, newer...)}
	for name, directory := range map[string]*Directory{"memory": nil, "file": openTestDirectory(b, DirectoryOptions{MaxMemoryBucketBytes: 1})} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				output, err := description.run(directory, nil)
				require.NoError(b, err)
				b.SetBytes(int64(len(output.data)))
				output.releaseSuperseded()
			}
		})
	}
	b.Run("hash only", func(b *testing.B) {
		b.SetBytes(int64(len(description.older.data)))
		for b.Loop() {
			sha256.Sum256(description.older.data)
		}
	})
}

// BenchmarkWriteAnswer asks a bucket that exceeds the CPU's caches for 20,000 keys at a time, of which it has a quarter.
func BenchmarkWriteAnswer(b *testing.B) {
	const recordCount, keyCount = 4 << 20, 20_000
	changes, tags := make([]Change, recordCount), make([]selector, recordCount)
	for number := range changes {
		changes[number] = Change{Live, newAccountEntry(number, 1)}
		parsed, _ := parseEntryKey(changes[number].Data)
		tags[number] = selector(parsed.computeTag())
	}
	served, _ := openServedBucket(b, changes)
	random, queries := rand.New(rand.NewPCG(1, 1)), make([][]byte, 256)
	for index := range queries {
		selectors := make([]selector, keyCount)
		for position := range selectors {
			if selectors[position] = tags[random.IntN(recordCount)]; position%4 != 0 {
				selectors[position] ^= 3 << (tagHashBits + droppedPrefixBits) // another account, with the same parity
			}
		}
		slices.Sort(selectors)
		queries[index] = encodeQuery(0, selectors)
	}
	for index := 0; b.Loop(); index++ {
		require.NoError(b, served.WriteAnswer(io.Discard, queries[index%len(queries)], nil))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
}
