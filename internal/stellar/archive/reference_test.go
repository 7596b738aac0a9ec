package archive_test

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

func inflateBytes(t testing.TB, compressed []byte) []byte {
	t.Helper()
	reader := archive.NewDecompressor(bytes.NewReader(compressed))
	defer reader.Close()
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	return content
}

func TestReferenceArchivesRoundTrip(t *testing.T) {
	for _, reference := range testutil.ListReferenceArchives(t) {
		t.Run(reference.Name, func(t *testing.T) {
			t.Parallel()
			readFile := func(path string) []byte {
				data, err := os.ReadFile(filepath.Join(reference.Directory, path))
				require.NoError(t, err)
				return data
			}
			anchor := chain.Anchor{Ledger: reference.Range.Last, Hash: reference.LastHash}
			var laterState *archive.State
			for anchor.Ledger >= reference.Range.First {
				checkpoint := anchor.Ledger
				readContent := func(category archive.Category) []byte {
					return inflateBytes(t, readFile(archive.GetCheckpointPath(category, checkpoint)))
				}
				ledgers, err := archive.ReadHeaders(bytes.NewReader(readContent(archive.CategoryLedger)), checkpoint, &anchor)
				require.NoError(t, err)
				require.NoError(t, archive.ReadTransactions(bytes.NewReader(readContent(archive.CategoryTransactions)), ledgers))
				require.NoError(t, archive.ReadResults(bytes.NewReader(readContent(archive.CategoryResults)), ledgers))
				for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults} {
					var file bytes.Buffer
					require.NoError(t, archive.WriteCheckpointFile(&file, category, ledgers))
					if !bytes.Equal(inflateBytes(t, file.Bytes()), readContent(category)) {
						t.Errorf("checkpoint %d: canonical %s file differs from the reference", checkpoint, category)
					}
				}
				for index := range ledgers {
					checkTransactionHashes(t, archive.ComputeNetworkID(reference.Passphrase), &ledgers[index])
				}

				state, err := archive.VerifyState(readFile(archive.GetCheckpointPath(archive.CategoryHistory, checkpoint)), &ledgers[len(ledgers)-1])
				require.NoError(t, err)
				reparsed, err := archive.VerifyState(state.Encode(), &ledgers[len(ledgers)-1])
				require.NoError(t, err)
				if reparsed.Levels != state.Levels || reparsed.NetworkPassphrase != state.NetworkPassphrase {
					t.Errorf("checkpoint %d: encoded state differs from the reference", checkpoint)
				}
				for _, hash := range state.ListNewBuckets(laterState) {
					content := inflateBytes(t, readFile(archive.GetBucketPath(hash)))
					_, err := io.Copy(io.Discard, archive.NewBucketReader(bytes.NewReader(content), hash))
					require.NoError(t, err)
				}
				laterState = state
				anchor = chain.Anchor{Ledger: ledgers[0].Sequence - 1, Hash: ledgers[0].PreviousHash}
			}
		})
	}
}

// checkTransactionHashes checks that the envelopes of ledger hash to the values in its results.
func checkTransactionHashes(t *testing.T, networkID chain.Hash, ledger *chain.Ledger) {
	t.Helper()
	envelopes, err := archive.AppendEnvelopes(nil, ledger.Transactions)
	require.NoError(t, err)
	if actual := archive.CountResults(ledger.Results); actual != len(envelopes) {
		t.Fatalf("ledger %d: expected %d results, actual %d", ledger.Sequence, len(envelopes), actual)
	}
	if len(envelopes) == 0 {
		return
	}
	var results xdr.TransactionHistoryResultEntry
	require.NoError(t, results.UnmarshalBinary(ledger.Results))
	for _, envelope := range envelopes {
		hash, err := archive.ComputeTransactionHash(networkID, envelope)
		require.NoError(t, err)
		index := slices.IndexFunc(results.TxResultSet.Results, func(pair xdr.TransactionResultPair) bool {
			return chain.Hash(pair.TransactionHash) == hash
		})
		if index < 0 {
			t.Fatalf("ledger %d: envelope %x has no result", ledger.Sequence, sha256.Sum256(envelope))
		}
		if expected, ok := results.TxResultSet.Results[index].Result.Result.GetInnerResultPair(); ok {
			inner := xdr.TransactionEnvelopeView(envelope).MustFeeBump().MustTx().MustInnerTx().MustRaw()
			actual, err := archive.ComputeTransactionHash(networkID, inner)
			require.NoError(t, err)
			if actual != chain.Hash(expected.TransactionHash) {
				t.Errorf("ledger %d: inner hash: expected %x, actual %s", ledger.Sequence, expected.TransactionHash, actual)
			}
		}
	}
}
