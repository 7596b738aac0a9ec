package meta_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/testutil"
)

// snapshotSource supplies the snapshot of the first checkpoint.
type snapshotSource struct {
	engine.Source
	*chain.Snapshot
}

func (s snapshotSource) GetState(context.Context, *chain.Ledger) ([]byte, error) { return s.State, nil }

func (s snapshotSource) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	var content bytes.Buffer
	if _, err := s.NewBuckets[slices.Index(listHashes(s.Snapshot), hash)].WriteTo(&content); err != nil {
		return err
	}
	return consume(&content)
}

func listHashes(snapshot *chain.Snapshot) (hashes []chain.Hash) {
	for _, bucket := range snapshot.NewBuckets {
		hashes = append(hashes, bucket.Hash())
	}
	return hashes
}

func hasPersistentEviction(t *testing.T, recorded *laketest.Chain) bool {
	return slices.ContainsFunc(recorded.Ledgers, func(ledger chain.Ledger) bool {
		var parsed ledgermeta.Ledger
		require.NoError(t, parsed.Parse(ledger.Meta))
		return slices.ContainsFunc(parsed.EvictedKeys, func(key []byte) bool { return key[3] == 7 }) // contract code
	})
}

func TestSessionFromASnapshotWithAHotArchiveEqualsOneFromGenesis(t *testing.T) {
	t.Parallel()
	chains := laketest.ReadChains(t, "meta-chains/unit-protocol-30-soroban.xdr.zst")
	recorded := chains[slices.IndexFunc(chains, func(recorded *laketest.Chain) bool { return hasPersistentEviction(t, recorded) })]
	checkpoints := recorded.Extend(t, 319)
	buckets, err := bucketlist.OpenDirectory(t.TempDir(), bucketlist.DirectoryOptions{MaxMemoryBucketBytes: 1})
	require.NoError(t, err)
	noSources := datalake.NewSource("")
	defer noSources.Close()
	first := checkpoints[0]
	session, err := meta.New(meta.Options{Passphrase: recorded.Passphrase, Buckets: buckets, Source: snapshotSource{Snapshot: first.Snapshot}, Meta: noSources}).
		Open(t.Context(), &first.Ledgers[len(first.Ledgers)-1])
	require.NoError(t, err)
	defer session.Close()
	for _, expected := range checkpoints[1:] {
		actual, err := session.Advance(t.Context(), expected.Ledgers, 319)
		require.NoError(t, err)
		if !bytes.Equal(actual.Snapshot.State, expected.Snapshot.State) || !slices.Equal(listHashes(actual.Snapshot), listHashes(expected.Snapshot)) {
			t.Errorf("the snapshot after ledger %d differs: expected %s, actual %s", expected.Ledgers[0].Sequence.Checkpoint(), expected.Snapshot.State, actual.Snapshot.State)
		}
		actual.Snapshot.Release()
	}
}

// The sample has no evictions, so its hot archive follows from empty batches and restarted merges.
func TestHotArchiveOfARealArchiveIsContinued(t *testing.T) {
	t.Parallel()
	archives := testutil.ListReferenceArchives(t)
	reference := archives[slices.IndexFunc(archives, func(candidate testutil.ReferenceArchive) bool { return strings.HasPrefix(candidate.Name, "futurenet") })]
	chains, err := recording.Read(reference.Directory)
	require.NoError(t, err)
	recorded := chains[len(chains)-1]
	var hotArchive *bucketlist.List
	comparedCount := 0
	for _, ledger := range recorded.Ledgers {
		if hotArchive != nil {
			require.NoError(t, hotArchive.AddHotArchiveBatch(ledger.Sequence, 25, nil))
		}
		if !ledger.Sequence.IsCheckpoint() {
			continue
		}
		data, err := recorded.Archive.GetState(t.Context(), &ledger)
		require.NoError(t, err)
		published, err := archive.VerifyState(data, &ledger)
		require.NoError(t, err)
		if hotArchive == nil {
			hotArchive, err = bucketlist.RestoreHotArchive(t.Context(), nil, ledger.Sequence, *published.HotArchive, recorded.Archive)
			require.NoError(t, err)
			defer hotArchive.Close()
		}
		if comparedCount++; hotArchive.Hash() != published.HotArchive.ComputeHash() {
			t.Errorf("hot archive after ledger %d: expected %s, actual %s", ledger.Sequence, published.HotArchive.ComputeHash(), hotArchive.Hash())
		}
	}
	if comparedCount < 3 {
		t.Errorf("expected 3 checkpoints, actual %d", comparedCount)
	}
}
