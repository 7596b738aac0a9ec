package derivation

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

// previousCheckpointSource is a Source that has one state, and stores all its buckets.
type previousCheckpointSource struct {
	state   *archive.State
	buckets map[chain.Hash][]byte
}

func (previousCheckpointSource) CheckSegment(context.Context, chain.Sequence) {}

func (s previousCheckpointSource) FindBucket(_ context.Context, hash chain.Hash, _ chain.Sequence) (segment.BucketInfo, error) {
	return segment.BucketInfo{Hash: hash, Checkpoint: s.state.CurrentLedger}, nil
}

func (s previousCheckpointSource) OpenStoredFile(_ context.Context, name archive.File, _ chain.Sequence) (io.ReadSeeker, *segment.BucketInfo, error) {
	if name.Category == archive.CategoryHistory {
		return bytes.NewReader(s.state.Encode()), nil, nil
	}
	var file bytes.Buffer
	err := segment.EncodeFile(&file, bytes.NewReader(s.buckets[name.Bucket]))
	return bytes.NewReader(file.Bytes()), nil, err
}

// newAccountChange returns an update or a removal of one of 500 accounts.
func newAccountChange(t *testing.T, ledger chain.Sequence) bucketlist.Change {
	index := ledger / 1024 * 7 % 500
	account := xdr.AccountId{Ed25519: &xdr.Uint256{byte(index), byte(index >> 8)}}
	if ledger/1024%3 == 0 {
		return bucketlist.Change{Kind: bucketlist.Dead, Data: segmenttest.Encode(t, xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: account}})}
	}
	entry := xdr.LedgerEntry{LastModifiedLedgerSeq: xdr.Uint32(ledger), Data: xdr.LedgerEntryData{Account: &xdr.AccountEntry{AccountId: account}}}
	return bucketlist.Change{Kind: bucketlist.Live, Data: segmenttest.Encode(t, entry)}
}

func TestShortSegmentLeavesLevel10AndTheHotArchiveToDerivation(t *testing.T) {
	t.Parallel()
	const protocol = 23
	live, hotArchive := bucketlist.New(nil), bucketlist.New(nil)
	defer live.Close()
	defer hotArchive.Close()
	contents := map[chain.Hash][]byte{}
	takeSnapshot := func(list *bucketlist.List) archive.Levels {
		levels, newBuckets, err := list.GetSnapshot()
		require.NoError(t, err)
		for _, bucket := range newBuckets {
			var content bytes.Buffer
			_, err := bucket.WriteTo(&content)
			require.NoError(t, err)
			contents[bucket.Hash()] = content.Bytes()
			bucket.Release()
		}
		return bucketlist.ConvertLevels(&levels)
	}
	advanceTo := func(checkpoint chain.Sequence) *archive.State {
		for ledger := live.Ledger() + 1; ledger <= checkpoint; ledger++ {
			var changes []bucketlist.Change
			if ledger%1024 == 0 {
				changes = append(changes, newAccountChange(t, ledger))
			}
			if err := errors.Join(live.AddBatch(ledger, protocol, changes), hotArchive.AddHotArchiveBatch(ledger, protocol, changes)); err != nil {
				t.Fatal(err)
			}
			if ledger%1024 == 63 { // The deep buckets are new at these checkpoints.
				takeSnapshot(live)
				takeSnapshot(hotArchive)
			}
		}
		return &archive.State{CurrentLedger: checkpoint, NetworkPassphrase: segmenttest.Passphrase, Levels: takeSnapshot(live), HotArchive: new(takeSnapshot(hotArchive))}
	}
	const secondLevel10Commit, level7Commit = 3 << 19, 3<<19 + 1<<13
	previous, state := advanceTo(secondLevel10Commit-1), advanceTo(secondLevel10Commit+63)
	requireDerivedOnlyAtTheTip(t, previous, state, contents, map[string]chain.Hash{"level 10": state.Levels[10].Curr, "hot archive level 10": state.HotArchive[10].Curr})
	previous, state = advanceTo(level7Commit-1), advanceTo(level7Commit+63)
	requireDerivedOnlyAtTheTip(t, previous, state, contents, map[string]chain.Hash{"hot archive level 7": state.HotArchive[7].Curr})
}

// requireDerivedOnlyAtTheTip writes the checkpoint of state as a short and as a full segment, and derives the named buckets from previous.
func requireDerivedOnlyAtTheTip(t *testing.T, previous, state *archive.State, contents map[chain.Hash][]byte, hashes map[string]chain.Hash) {
	var newBuckets []chain.Bucket
	for _, hash := range state.ListNewBuckets(previous) {
		newBuckets = append(newBuckets, segmenttest.Bucket(contents[hash]))
	}
	source := segmenttest.NewCheckpoint(t, state, newBuckets)
	file := source.WriteTemporarySegment(t, source.GetRange())
	short, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	require.NoError(t, short.CheckContent(t.Context()))
	if _, err := short.Check(t.Context(), segment.CheckOptions{IsFull: true}); !errors.Is(err, segment.ErrCorrupt) {
		t.Errorf("checked as a full segment: expected ErrCorrupt, actual %v", err)
	}
	full := source.OpenSegment(t, source.GetRange())
	d, _ := newTestDeriver(t, previousCheckpointSource{previous, contents}, maxMemoryBucketBytes, 0)
	for name, hash := range hashes {
		if stored, err := full.FindBucket(hash); err != nil || stored.IsDerived() {
			t.Errorf("%s in a full segment: expected a stored bucket, actual %+v and error %v", name, stored, err)
		}
		bucket, err := short.FindBucket(hash)
		if err != nil || bucket.Storage != segment.StorageMerge {
			t.Fatalf("%s in a short segment: expected a merge, actual %+v and error %v", name, bucket, err)
		}
		if _, err := readBucket(d, bucket); err != nil { // A result is proven by its hash.
			t.Errorf("%s: %v", name, err)
		}
	}
}
