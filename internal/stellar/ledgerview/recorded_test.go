package ledgerview_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/ledgerview"
)

// Each entry's first STATE in a ledger must be the final entry of the last ledger that changed it.
func TestFinalEntriesAreTheStatesOfLaterLedgers(t *testing.T) {
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			state := map[string][]byte{}
			for _, ledger := range recorded.Ledgers {
				var meta xdr.LedgerCloseMeta
				require.NoError(t, meta.UnmarshalBinary(ledger.Meta))
				seen := map[string]bool{}
				for _, change := range listChanges(meta) {
					decodedKey, err := change.LedgerKey()
					require.NoError(t, err)
					key := string(encode(t, decodedKey))
					expected, isKnown := state[key]
					if isKnown && !seen[key] && change.State != nil && decodedKey.ConfigSetting == nil && !hasSameData(expected, encode(t, change.State)) {
						t.Fatalf("ledger %d: key %x: expected state %x, actual %x", ledger.Sequence, key, expected, encode(t, change.State))
					}
					seen[key] = true
				}
				entries, err := ledgerview.GetFinalEntries(ledger.Meta, func([]byte) bool { return true })
				require.NoError(t, err)
				maps.Copy(state, entries)
			}
		}
	})
}

func TestEveryAccountWhoseBalanceChangedIsAffected(t *testing.T) {
	file := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-22.xdr.zst")
	unnamedCount, unaffectedCount := 0, 0
	for _, recorded := range file.Chains {
		transactions, err := ledgerview.GetTransactions(&recorded.Ledgers[0], file.NetworkID)
		require.NoError(t, err)
		for _, transaction := range transactions {
			var meta xdr.TransactionMeta
			require.NoError(t, meta.UnmarshalBinary(transaction.Meta))
			hasChanged := map[[32]byte]bool{}
			for _, operation := range meta.V4.Operations {
				deltas := map[string]xdr.Int64{}
				for _, change := range operation.Changes {
					entry, isPresent := change.GetLedgerEntry()
					key, _ := change.LedgerKey()
					var balance xdr.Int64
					if isPresent && entry.Data.Account != nil {
						balance = entry.Data.Account.Balance
					} else if isPresent && entry.Data.TrustLine != nil {
						balance = entry.Data.TrustLine.Balance
					}
					if change.State != nil {
						balance = -balance
					}
					deltas[string(encode(t, key))] += balance
				}
				for _, key := range slices.Sorted(maps.Keys(deltas)) {
					if owner, hasOwner := ledgerview.GetOwner([]byte(key)); hasOwner {
						hasChanged[owner] = hasChanged[owner] || deltas[key] != 0
					}
				}
			}
			for account, isChanged := range hasChanged {
				isNamed, err := ledgerview.HasParticipant(transaction.Envelope, account)
				require.NoError(t, err)
				if actual, err := transaction.AffectsAccount(account); err != nil || actual != (isNamed || isChanged) {
					t.Fatalf("transaction %s, account %x: expected %t, actual %t, error %v", transaction.Hash, account, isNamed || isChanged, actual, err)
				}
				if !isNamed && isChanged {
					unnamedCount++
				} else if !isNamed {
					unaffectedCount++
				}
			}
		}
	}
	if unnamedCount == 0 || unaffectedCount == 0 {
		t.Fatalf("expected both kinds of unnamed account, actual %d with a balance change and %d without", unnamedCount, unaffectedCount)
	}
}

// hasSameData ignores lastModifiedLedgerSeq, which an early stellar-core did not load for data entries.
func hasSameData(expected, actual []byte) bool {
	return expected != nil && bytes.Equal(expected[4:], actual[4:])
}
