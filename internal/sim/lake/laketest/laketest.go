// Package laketest reads the recorded chains of the reference data, and builds archives and data lakes from them.
package laketest

import (
	"crypto/sha256"
	"encoding"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/sim/recording"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/testutil"
)

// Chain is a chain of the reference data.
type Chain struct {
	recording.Chain
	Path       string // below the reference directory
	Passphrase string
	Genesis    *recording.Genesis // nil without complete state
}

// ReadChains returns the chains in the files of the reference data that match pattern.
func ReadChains(t testing.TB, pattern string) (all []*Chain) {
	t.Helper()
	directory := testutil.GetReferenceDirectory(t)
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		chains, err := recording.Read(path)
		require.NoError(t, err)
		for _, recorded := range chains {
			c := &Chain{Chain: recorded, Path: strings.TrimPrefix(path, directory), Passphrase: recordingtest.GetPassphrase(filepath.Base(path))}
			c.Genesis, err = recorded.FindGenesis(c.Passphrase, filepath.Join(directory, "meta-chains/genesis"))
			require.NoError(t, err)
			all = append(all, c)
		}
	}
	return all
}

// Encode returns the XDR of value.
func Encode(t testing.TB, value encoding.BinaryMarshaler) []byte {
	t.Helper()
	encoded, err := value.MarshalBinary()
	require.NoError(t, err)
	return encoded
}

// WriteArchive appends empty ledgers to c, which starts at ledger 2 of an ordinary
// genesis, until it ends at the checkpoint ledger last. It returns the directory of its archive.
func (c *Chain) WriteArchive(t testing.TB, last chain.Sequence) string {
	t.Helper()
	producer, genesis, err := replay.NewProducer(replay.Options{Passphrase: c.Passphrase})
	require.NoError(t, err)
	producer.Close()
	if genesis.Hash != c.Ledgers[0].PreviousHash {
		t.Fatalf("%s does not start from the genesis of its passphrase", c.Path)
	}
	directory := t.TempDir()
	for index, batch := range c.Extend(t, last) {
		if index == 0 {
			batch.Ledgers = append([]chain.Ledger{genesis}, batch.Ledgers...)
		}
		_, err := generator.WriteCheckpoint(directory, batch)
		require.NoError(t, errors.Join(err, generator.WriteRootState(directory, batch.Snapshot.State)))
	}
	return directory
}

// Extend appends empty ledgers to c, which starts at ledger 2, until it ends at the
// checkpoint ledger last. It returns the checkpoints, which are released when the test ends.
func (c *Chain) Extend(t testing.TB, last chain.Sequence) (checkpoints []chain.Batch) {
	t.Helper()
	prover, err := meta.NewProver(archive.ComputeNetworkID(c.Passphrase), c.Genesis.Version, c.Genesis.Entries)
	require.NoError(t, err)
	defer prover.Close()
	var batch chain.Batch
	for index := range int(last - 1) {
		if index == len(c.Ledgers) {
			c.appendEmptyLedger(t, prover)
		}
		require.NoError(t, prover.Prove(&c.Ledgers[index]))
		batch.Ledgers = append(batch.Ledgers, c.Ledgers[index])
		batch.Snapshot, err = prover.GetSnapshot(c.Passphrase)
		if require.NoError(t, err); batch.Snapshot != nil {
			t.Cleanup(batch.Snapshot.Release)
			checkpoints, batch = append(checkpoints, batch), chain.Batch{}
		}
	}
	return checkpoints
}

// appendEmptyLedger appends a ledger from protocol 20. Its state hash is the one that prover computes for it.
func (c *Chain) appendEmptyLedger(t testing.TB, prover *meta.Prover) {
	previous := &c.Ledgers[len(c.Ledgers)-1]
	var decoded xdr.LedgerCloseMeta
	require.NoError(t, decoded.UnmarshalBinary(previous.Meta))
	header := decoded.LedgerHeaderHistoryEntry().Header
	phases := []xdr.TransactionPhase{{V0Components: &[]xdr.TxSetComponent{}}, {V0Components: &[]xdr.TxSetComponent{}}}
	if header.LedgerVersion >= 23 {
		phases[1] = xdr.TransactionPhase{V: 1, ParallelTxsComponent: &xdr.ParallelTxsComponent{}}
	}
	next := xdr.LedgerCloseMetaV2{TxSet: xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{PreviousLedgerHash: xdr.Hash(previous.Hash), Phases: phases}}}
	if decoded.V2 != nil {
		next.TotalByteSizeOfLiveSorobanState = decoded.V2.TotalByteSizeOfLiveSorobanState
	}
	header.LedgerSeq++
	header.PreviousLedgerHash, header.TxSetResultHash = xdr.Hash(previous.Hash), sha256.Sum256(make([]byte, 4))
	header.ScpValue = xdr.StellarValue{TxSetHash: sha256.Sum256(Encode(t, next.TxSet)), CloseTime: header.ScpValue.CloseTime + 5}
	c.appendLedger(t, prover, header, func(entry xdr.LedgerHeaderHistoryEntry) xdr.LedgerCloseMeta {
		next.LedgerHeader = entry
		return xdr.LedgerCloseMeta{V: 2, V2: &next}
	})
}

// appendLedger appends the meta that newMeta gives for header, with the state hash that prover computes.
func (c *Chain) appendLedger(t testing.TB, prover *meta.Prover, header xdr.LedgerHeader, newMeta func(xdr.LedgerHeaderHistoryEntry) xdr.LedgerCloseMeta) {
	build := func() *chain.Ledger {
		ledger, err := ledgermeta.Canonicalize(Encode(t, newMeta(xdr.LedgerHeaderHistoryEntry{Hash: sha256.Sum256(Encode(t, header)), Header: header})))
		require.NoError(t, err)
		return &ledger
	}
	mismatch, _ := errors.AsType[*engine.InvalidMetaError](prover.Prove(build()))
	if mismatch == nil || mismatch.StateHash.IsZero() {
		t.Fatalf("ledger %d has no state hash: %v", header.LedgerSeq, mismatch)
	}
	if header.BucketListHash = xdr.Hash(mismatch.StateHash); header.LedgerSeq%50 == 0 {
		header.SkipList[0] = header.BucketListHash
	}
	ledger := build()
	c.Ledgers, c.RecordedMeta = append(c.Ledgers, *ledger), append(c.RecordedMeta, ledger.Meta)
}

// WriteLake returns the directory of a data lake with records, the LedgerCloseMeta of the ledgers from 2.
func WriteLake(t testing.TB, passphrase string, ledgersPerBatch int, records [][]byte) string {
	t.Helper()
	directory, config := t.TempDir(), lake.NewConfig(passphrase, ledgersPerBatch)
	for first := sep54.FirstLedger; len(records) > 0; {
		count := min(config.GetBatchRange(first).Count(), len(records))
		require.NoError(t, lake.WriteBatch(directory, config, first, records[:count]))
		first, records = first+chain.Sequence(count), records[count:]
	}
	require.NoError(t, lake.WriteConfig(directory, config))
	return directory
}
