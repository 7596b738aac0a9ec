package ledgerview_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// checkEntriesOfOwner compares the sparse walk with expected, the result of the full one. It returns the number of changes that it parsed.
func checkEntriesOfOwner(t *testing.T, ledger *chain.Ledger, owner [32]byte, expected map[string][]byte) (changeCount int) {
	t.Helper()
	isOwned := func(key []byte) bool {
		actual, hasOwner := ledgerview.GetOwner(key)
		return hasOwner && actual == owner
	}
	expected = maps.Clone(expected)
	maps.DeleteFunc(expected, func(key string, _ []byte) bool { return !isOwned([]byte(key)) })
	actual, err := ledgerview.GetFinalEntriesOfAccounts(ledger, [][32]byte{owner}, func(key []byte) bool {
		changeCount++
		return isOwned(key)
	})
	if err != nil || !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("ledger %d, account %x: expected entries %x, actual %x, error %v", ledger.Sequence, owner, expected, actual, err)
	}
	return changeCount
}

func TestEntriesOfAccountsInRecordedLedgers(t *testing.T) {
	const maxKeysOfLedger = 20
	recordingtest.RunOnEveryFile(t, func(t *testing.T, file *recordingtest.File) {
		for _, recorded := range file.Chains {
			for _, ledger := range recorded.Ledgers {
				entries, err := ledgerview.GetFinalEntries(ledger.Meta, func([]byte) bool { return true })
				require.NoError(t, err)
				for keys := range slices.Chunk(slices.Sorted(maps.Keys(entries)), 1+len(entries)/maxKeysOfLedger) {
					if owner, hasOwner := ledgerview.GetOwner([]byte(keys[0])); hasOwner {
						checkEntriesOfOwner(t, &ledger, owner, entries)
					}
				}
			}
		}
	})
}

func TestEntriesOfAccountsSkipOtherTransactionsUnlessAHashRepeats(t *testing.T) {
	newChanges := func(owner byte, balance xdr.Int64, signer xdr.Hash) xdr.LedgerEntryChanges {
		return xdr.LedgerEntryChanges{{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: &xdr.LedgerEntry{Data: xdr.LedgerEntryData{Account: &xdr.AccountEntry{
			AccountId: xdr.AccountId{Ed25519: (*xdr.Uint256)(bytes.Repeat([]byte{owner}, 32))}, Balance: balance,
			Signers: []xdr.Signer{{Key: xdr.SignerKey{Type: xdr.SignerKeyTypeSignerKeyTypePreAuthTx, PreAuthTx: new(xdr.Uint256(signer))}}},
		}}}}}
	}
	getHash := func(index int) xdr.Hash { return xdr.Hash{0xaa, 31: byte(index)} }
	const transactionCount, unrelatedIndex = 4, 9
	for _, signerIndex := range []int{unrelatedIndex, 0, 1, 2, 3} { // The second transaction stores the hash with this index.
		var meta xdr.LedgerCloseMetaV0
		var results xdr.TransactionHistoryResultEntry
		for index := range transactionCount {
			pair, signer := xdr.TransactionResultPair{TransactionHash: getHash(index)}, getHash(unrelatedIndex)
			if pair.Result.Result.Code = xdr.TransactionResultCodeTxBadSeq; index == 1 {
				signer = getHash(signerIndex)
			}
			results.TxResultSet.Results = append(results.TxResultSet.Results, pair)
			meta.TxProcessing = append(meta.TxProcessing, xdr.TransactionResultMeta{
				Result: pair, FeeProcessing: newChanges(byte(index+1), 100, signer), TxApplyProcessing: xdr.TransactionMeta{Operations: &[]xdr.OperationMeta{{Changes: newChanges(byte(index+2), 200, getHash(unrelatedIndex))}}},
			})
		}
		meta.UpgradesProcessing = []xdr.UpgradeEntryMeta{{
			Upgrade: xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve, NewBaseReserve: new(xdr.Uint32(1))}, Changes: newChanges(1, 300, getHash(unrelatedIndex)),
		}}
		ledger := &chain.Ledger{Meta: encode(t, xdr.LedgerCloseMeta{V0: &meta}), Results: encode(t, results)}
		entries, err := ledgerview.GetFinalEntries(ledger.Meta, ledgerview.IsBalanceKey)
		require.NoError(t, err)
		for owner := range byte(transactionCount + 1) {
			changeCount := checkEntriesOfOwner(t, ledger, [32]byte(bytes.Repeat([]byte{owner + 1}, 32)), entries)
			if hasSkipped := changeCount < 2*transactionCount; hasSkipped != (signerIndex == unrelatedIndex) {
				t.Errorf("signer %d, account %d: parsed %d changes of %d", signerIndex, owner+1, changeCount, 2*transactionCount+1)
			}
		}
	}
}
