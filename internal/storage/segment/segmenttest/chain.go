// Package segmenttest builds chains and segments for tests. Every hash of a
// chain is consistent, but its transactions are unsigned and never executed.
package segmenttest

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// Passphrase is the network passphrase of the chains of NewChain.
const Passphrase = "Segment Test Network"

// Bucket is a chain.Bucket of the given uncompressed content.
type Bucket []byte

// Hash implements chain.Bucket.
func (b Bucket) Hash() chain.Hash { return sha256.Sum256(b) }

// WriteTo implements chain.Bucket.
func (b Bucket) WriteTo(output io.Writer) (int64, error) { return bytes.NewReader(b).WriteTo(output) }

// Release implements chain.Bucket.
func (Bucket) Release() {}

// SizeBytes implements chain.Bucket.
func (b Bucket) SizeBytes() int64 { return int64(len(b)) }

// Chain is consecutive ledgers from the start of a checkpoint.
type Chain struct {
	Engine    string // of its segments; "test" if empty
	NetworkID chain.Hash
	Ledgers   []chain.Ledger
	Snapshots map[chain.Sequence]*chain.Snapshot // by checkpoint ledger
}

// Parameters determines a chain.
type Parameters struct {
	Seed        uint64
	LedgerCount int
	// Each ledger after genesis has from 0 to MaxTransactions payments.
	MaxTransactions int
	// BucketBytes is the size of the largest bucket.
	BucketBytes int
}

// Encode returns the XDR of value.
func Encode(t testing.TB, value any) []byte {
	t.Helper()
	var buffer bytes.Buffer
	_, err := xdr.Marshal(&buffer, value)
	require.NoError(t, err)
	return buffer.Bytes()
}

// NewChain returns a chain from genesis, with meta. One of its buckets is new at
// every second checkpoint.
func NewChain(t testing.TB, parameters Parameters) *Chain {
	t.Helper()
	c := &Chain{NetworkID: archive.ComputeNetworkID(Passphrase), Snapshots: map[chain.Sequence]*chain.Snapshot{}}
	source := rand.NewChaCha8([32]byte{byte(parameters.Seed), byte(parameters.Seed >> 8)})
	builder := ledgerBuilder{t: t, networkID: c.NetworkID, source: source, random: rand.New(source)}
	buckets := map[chain.Hash]Bucket{}
	newBucket := func(sizeBytes int) chain.Hash {
		record := make([]byte, 4+sizeBytes/4*4)
		_, _ = source.Read(record[:(len(record)+1)/2])
		bucket := Bucket(archive.AppendRecord(nil, record))
		buckets[bucket.Hash()] = bucket
		return bucket.Hash()
	}
	recurring := [2]chain.Hash{newBucket(16), {}}
	var previousState *archive.State
	state := archive.State{NetworkPassphrase: Passphrase}
	for sequence := chain.Sequence(1); int(sequence) <= parameters.LedgerCount; sequence++ {
		if index := sequence.CheckpointIndex(); state.CurrentLedger != sequence.Checkpoint() {
			state.CurrentLedger = sequence.Checkpoint()
			state.Levels[0].Curr, state.Levels[0].Snap = newBucket(parameters.BucketBytes/8), recurring[index%2]
			if index%3 == 0 {
				state.Levels[1].Curr = newBucket(parameters.BucketBytes)
			}
		}
		c.Ledgers = append(c.Ledgers, builder.buildLedger(sequence, state.ComputeHash(), parameters.MaxTransactions))
		if sequence.IsCheckpoint() {
			snapshot := &chain.Snapshot{State: state.Encode()}
			for _, hash := range state.ListNewBuckets(previousState) {
				snapshot.NewBuckets = append(snapshot.NewBuckets, buckets[hash])
			}
			c.Snapshots[sequence], previousState = snapshot, new(state)
		}
	}
	return c
}

// NewCheckpoint returns a chain of the empty ledgers of the checkpoint of state, with its snapshot.
func NewCheckpoint(t testing.TB, state *archive.State, newBuckets []chain.Bucket) *Chain {
	t.Helper()
	checkpoint, source := state.CurrentLedger, rand.NewChaCha8([32]byte{})
	c := &Chain{NetworkID: archive.ComputeNetworkID(Passphrase), Snapshots: map[chain.Sequence]*chain.Snapshot{checkpoint: {State: state.Encode(), NewBuckets: newBuckets}}}
	builder := ledgerBuilder{t: t, networkID: c.NetworkID, source: source, random: rand.New(source)}
	for sequence := checkpoint.CheckpointRange().First; sequence <= checkpoint; sequence++ {
		c.Ledgers = append(c.Ledgers, builder.buildLedger(sequence, state.ComputeHash(), 0))
	}
	return c
}

// WriteTemporarySegment is WriteSegment for a short segment at the tip.
func (c *Chain) WriteTemporarySegment(t testing.TB, ledgers chain.Range) []byte {
	t.Helper()
	options := c.GetWriterOptions(ledgers.First)
	options.IsTemporary = true
	return c.writeSegment(t, ledgers, options)
}

// GetRange returns the ledgers of c.
func (c *Chain) GetRange() chain.Range {
	return chain.Range{First: c.Ledgers[0].Sequence, Last: c.Ledgers[len(c.Ledgers)-1].Sequence}
}

// GetLedgers returns the ledgers of a range, which may be empty.
func (c *Chain) GetLedgers(ledgers chain.Range) []chain.Ledger {
	return c.Ledgers[ledgers.First-c.Ledgers[0].Sequence:][:ledgers.Count()]
}

// GetLedger returns one ledger.
func (c *Chain) GetLedger(sequence chain.Sequence) *chain.Ledger {
	return &c.Ledgers[sequence-c.Ledgers[0].Sequence]
}

// GetBatch returns the batch of a range within one checkpoint.
func (c *Chain) GetBatch(ledgers chain.Range) chain.Batch {
	return chain.Batch{Ledgers: c.GetLedgers(ledgers), Snapshot: c.Snapshots[ledgers.Last]}
}

// GetWriterOptions returns the options of a segment that starts at first.
func (c *Chain) GetWriterOptions(first chain.Sequence) segment.WriterOptions {
	options := segment.WriterOptions{
		Engine: cmp.Or(c.Engine, "test"), NetworkID: c.NetworkID, First: first,
		Start:   chain.Boundary{HeaderHash: c.GetLedger(first).PreviousHash},
		Earlier: c.GetLedgers(chain.Range{First: first.CheckpointRange().First, Last: first - 1}),
	}
	if first > c.GetRange().First {
		options.Start.StateHash = c.GetLedger(first - 1).StateHash
	}
	return options
}

// WriteSegment returns the segment file of a range.
func (c *Chain) WriteSegment(t testing.TB, ledgers chain.Range) []byte {
	t.Helper()
	return c.writeSegment(t, ledgers, c.GetWriterOptions(ledgers.First))
}

// WriteSegmentWithObjects is WriteSegment, except that large buckets become objects.
func (c *Chain) WriteSegmentWithObjects(t testing.TB, ledgers chain.Range) (file []byte, objects map[segment.ObjectID][]byte) {
	t.Helper()
	options, buffers := c.GetWriterOptions(ledgers.First), map[segment.ObjectID]*bytes.Buffer{}
	options.CreateObject = func(id segment.ObjectID) (io.Writer, error) {
		buffers[id] = new(bytes.Buffer)
		return buffers[id], nil
	}
	file, objects = c.writeSegment(t, ledgers, options), map[segment.ObjectID][]byte{}
	for id, buffer := range buffers {
		objects[id] = buffer.Bytes()
	}
	return file, objects
}

func (c *Chain) writeSegment(t testing.TB, ledgers chain.Range, options segment.WriterOptions) []byte {
	t.Helper()
	var file bytes.Buffer
	writer, err := segment.NewWriter(&file, options)
	require.NoError(t, err)
	for first := ledgers.First; first <= ledgers.Last; first = first.Checkpoint() + 1 {
		require.NoError(t, writer.Append(c.GetBatch(chain.Range{First: first, Last: min(first.Checkpoint(), ledgers.Last)})))
	}
	_, err = writer.Finish()
	require.NoError(t, err)
	return file.Bytes()
}

// OpenSegment returns a reader of the segment of a range.
func (c *Chain) OpenSegment(t testing.TB, ledgers chain.Range) *segment.Reader {
	t.Helper()
	file := c.WriteSegment(t, ledgers)
	reader, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	return reader
}

// ComputeContentDigest returns the content digest as of a ledger of a chain from genesis.
func (c *Chain) ComputeContentDigest(sequence chain.Sequence) (digest chain.Hash) {
	var base, running chain.Hash
	for i := range int(sequence) {
		running = chain.ComputeRunningDigest(running, &c.Ledgers[i])
		if digest = chain.ComputeContentDigest(base, running); c.Ledgers[i].Sequence.IsCheckpoint() {
			base = digest
		}
	}
	return digest
}

// WriteArchive returns the archive of c by path, with the root state.
func (c *Chain) WriteArchive(t testing.TB) map[string][]byte {
	t.Helper()
	files := map[string][]byte{archive.RootStatePath: c.Snapshots[c.GetRange().Last.LastCheckpoint()].State}
	for checkpoint, snapshot := range c.Snapshots {
		files[archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)] = snapshot.State
		for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults} {
			var file bytes.Buffer
			require.NoError(t, archive.WriteCheckpointFile(&file, category, c.GetLedgers(checkpoint.CheckpointRange())))
			files[archive.GetCheckpointPath(category, checkpoint)] = file.Bytes()
		}
		for _, bucket := range snapshot.NewBuckets {
			var file bytes.Buffer
			require.NoError(t, archive.WriteBucketFile(&file, bucket))
			files[archive.GetBucketPath(bucket.Hash())] = file.Bytes()
		}
	}
	return files
}
