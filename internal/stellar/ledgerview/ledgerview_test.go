package ledgerview_test

import (
	"bytes"
	"maps"
	"math/rand"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/gxdr"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/randxdr"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/testutil"
)

var encode = segmenttest.Encode

// listChanges returns the changes of a decoded ledger in the order of execution.
func listChanges(meta xdr.LedgerCloseMeta) (changes xdr.LedgerEntryChanges) {
	for i := range meta.CountTransactions() {
		changes = append(changes, meta.FeeProcessing(i)...)
	}
	var parallel xdr.LedgerEntryChanges
	for i := range meta.CountTransactions() {
		var before, after xdr.LedgerEntryChanges
		var operations []xdr.OperationMeta
		switch applied := meta.TxApplyProcessing(i); applied.V {
		case 0:
			operations = *applied.Operations
		case 1:
			before, operations = applied.V1.TxChanges, applied.V1.Operations
		case 2:
			before, operations, after = applied.V2.TxChangesBefore, applied.V2.Operations, applied.V2.TxChangesAfter
		case 3:
			before, operations, after = applied.V3.TxChangesBefore, applied.V3.Operations, applied.V3.TxChangesAfter
		case 4:
			before, after = applied.V4.TxChangesBefore, applied.V4.TxChangesAfter
			for _, operation := range applied.V4.Operations {
				operations = append(operations, xdr.OperationMeta{Changes: operation.Changes})
			}
		}
		changes = append(changes, before...)
		destination := &changes
		if i >= countSequential(meta) {
			destination = &parallel
		}
		for _, operation := range operations {
			*destination = append(*destination, operation.Changes...)
		}
		*destination = append(*destination, after...)
	}
	changes = append(changes, parallel...)
	if meta.V == 2 {
		for _, processing := range meta.V2.TxProcessing {
			changes = append(changes, processing.PostTxApplyFeeProcessing...)
		}
	}
	for _, upgrade := range meta.UpgradesProcessing() {
		changes = append(changes, upgrade.Changes...)
	}
	evictedKeys, _ := meta.EvictedLedgerKeys()
	for _, key := range evictedKeys {
		changes = append(changes, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryRemoved, Removed: &key})
	}
	return changes
}

// countSequential returns the number of envelopes outside parallel phases.
func countSequential(meta xdr.LedgerCloseMeta) (count int) {
	var set xdr.GeneralizedTransactionSet
	switch meta.V {
	case 0:
		return len(meta.V0.TxSet.Txs)
	case 1:
		set = meta.V1.TxSet
	default:
		set = meta.V2.TxSet
	}
	for _, phase := range set.V1TxSet.Phases {
		components, _ := phase.GetV0Components()
		for _, component := range components {
			count += len(component.TxsMaybeDiscountedFee.Txs)
		}
	}
	return count
}

func checkChanges(t *testing.T, meta xdr.LedgerCloseMeta) {
	t.Helper()
	expected := map[string][]byte{}
	for _, change := range listChanges(meta) {
		key, err := change.LedgerKey()
		require.NoError(t, err)
		if entry, isPresent := change.GetLedgerEntry(); !isPresent || change.Type == xdr.LedgerEntryChangeTypeLedgerEntryRemoved {
			expected[string(encode(t, key))] = nil
		} else if change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState {
			expected[string(encode(t, key))] = encode(t, entry)
		}
	}
	actual, err := ledgerview.GetFinalEntries(encode(t, meta), func([]byte) bool { return true })
	if err != nil || !maps.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("final entries differ from those of the decoded meta: expected %d, actual %d, error %v", len(expected), len(actual), err)
	}
	visited := map[string]bool{}
	require.NoError(t, ledgerview.VisitChangedKeys(encode(t, meta), func(key []byte) { visited[string(key)] = true }))
	if !slices.Equal(slices.Sorted(maps.Keys(visited)), slices.Sorted(maps.Keys(expected))) {
		t.Fatalf("expected %d changed keys, actual %d", len(expected), len(visited))
	}
}

func newGenerator() randxdr.Generator {
	return randxdr.Generator{MaxBytesSize: 16, MaxVecLen: 3, Source: rand.NewSource(1)}
}

func TestChangesOfRandomMetaOfEveryVersion(t *testing.T) {
	generator := newGenerator()
	for range 200 {
		var shape gxdr.LedgerCloseMeta
		var meta xdr.LedgerCloseMeta
		generator.Next(&shape, randxdr.LedgerCloseMetaPresets)
		require.NoError(t, gxdr.Convert(&shape, &meta))
		checkChanges(t, meta)
	}
}

func TestFeeChangesPrecedeEveryApplyChange(t *testing.T) {
	// Among few accounts, a later transaction's fee often follows an earlier payment to its source.
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 8, MaxTransactions: 300})
	for _, ledger := range source.Ledgers {
		var meta xdr.LedgerCloseMeta
		require.NoError(t, meta.UnmarshalBinary(ledger.Meta))
		for i := range meta.V0.TxProcessing {
			meta.V0.TxProcessing[i].TxApplyProcessing.V2.TxChangesBefore = nil
			meta.V0.TxProcessing[i].TxApplyProcessing.V2.Operations[0].Changes = meta.V0.TxProcessing[i].TxApplyProcessing.V2.Operations[0].Changes[2:]
		}
		checkChanges(t, meta)
	}
}

// checkTransactions compares the transactions of ledger with its decoded records.
func checkTransactions(t *testing.T, passphrase string, ledger *chain.Ledger) (transactions []ledgerview.Transaction, feeBumpCount int) {
	t.Helper()
	networkID := archive.ComputeNetworkID(passphrase)
	transactions, err := ledgerview.GetTransactions(ledger, networkID)
	require.NoError(t, err)
	var results xdr.TransactionHistoryResultEntry
	if ledger.Results != nil {
		require.NoError(t, results.UnmarshalBinary(ledger.Results))
	}
	if len(transactions) != len(results.TxResultSet.Results) {
		t.Fatalf("ledger %d: expected %d transactions, actual %d", ledger.Sequence, len(results.TxResultSet.Results), len(transactions))
	}
	var expectedHashes, actualHashes []chain.Hash
	for i, pair := range results.TxResultSet.Results {
		var envelope xdr.TransactionEnvelope
		require.NoError(t, envelope.UnmarshalBinary(transactions[i].Envelope))
		hash, err := network.HashTransactionInEnvelope(envelope, passphrase)
		if err != nil || hash != pair.TransactionHash || transactions[i].Index != i || !bytes.Equal(transactions[i].Result, encode(t, pair.Result)) {
			t.Fatalf("ledger %d: transaction %d does not match its result; error %v", ledger.Sequence, i, err)
		}
		hashes := []chain.Hash{hash}
		if envelope.IsFeeBump() {
			innerHash, err := network.HashTransaction(envelope.FeeBump.Tx.InnerTx.V1.Tx, passphrase)
			require.NoError(t, err)
			hashes, feeBumpCount = append(hashes, innerHash), feeBumpCount+1
		}
		for _, hash := range hashes {
			if found, _, err := ledgerview.FindTransaction(ledger, networkID, hash); err != nil || !reflect.DeepEqual(found, transactions[i]) {
				t.Fatalf("ledger %d: hash %s did not find transaction %d; error %v", ledger.Sequence, hash, i, err)
			}
		}
		expectedHashes = append(expectedHashes, hashes...)
	}
	require.NoError(t, ledgerview.VisitResults(ledger.Results, func(transaction ledgerview.Transaction) {
		if actualHashes = append(actualHashes, transaction.Hash); !transaction.InnerHash.IsZero() {
			actualHashes = append(actualHashes, transaction.InnerHash)
		}
	}))
	if !slices.Equal(actualHashes, expectedHashes) {
		t.Fatalf("ledger %d: expected hashes %v, actual %v", ledger.Sequence, expectedHashes, actualHashes)
	}
	if _, isFound, err := ledgerview.FindTransaction(ledger, networkID, chain.Hash{}); isFound || err != nil {
		t.Fatalf("ledger %d: the zero hash was found; error %v", ledger.Sequence, err)
	}
	return transactions, feeBumpCount
}

func TestTransactionsOfRealArchives(t *testing.T) {
	feeBumpCount := 0
	for _, reference := range testutil.ListReferenceArchives(t) {
		for _, ledger := range segmenttest.LoadChain(t, reference).Ledgers {
			_, count := checkTransactions(t, reference.Passphrase, &ledger)
			feeBumpCount += count
		}
	}
	if feeBumpCount == 0 {
		t.Error("no fee bump was checked")
	}
}

func TestRealLedgerWithMeta(t *testing.T) {
	content, err := os.ReadFile(filepath.Join(testutil.GetReferenceDirectory(t), "pubnet-ledger-close-meta", "ledger-53312000.xdr"))
	require.NoError(t, err)
	var meta xdr.LedgerCloseMeta
	require.NoError(t, meta.UnmarshalBinary(content))
	checkChanges(t, meta)
	var resultSet xdr.TransactionResultSet
	for _, processing := range meta.V1.TxProcessing {
		resultSet.Results = append(resultSet.Results, processing.Result)
	}
	transactions, _ := checkTransactions(t, network.PublicNetworkPassphrase, &chain.Ledger{
		Transactions: archive.EncodeGeneralizedRecord(53312000, encode(t, meta.V1.TxSet)),
		Results:      archive.EncodeResultsRecord(53312000, encode(t, resultSet)),
		Meta:         content,
	})
	for i, processing := range meta.V1.TxProcessing {
		if !bytes.Equal(transactions[i].Meta, encode(t, processing.TxApplyProcessing)) || !bytes.Equal(transactions[i].FeeChanges, encode(t, processing.FeeProcessing)) {
			t.Fatalf("transaction %d has another transaction's meta", i)
		}
	}
}

// listCounterparties finds the accounts of a decoded operation body by the names of its fields.
func listCounterparties(value reflect.Value, fieldName string) (accounts []xdr.AccountId) {
	isCounterparty := slices.Contains([]string{"Destination", "Trustor", "SponsoredId", "From", "AccountId", "SellerId"}, fieldName)
	switch account := value.Interface().(type) {
	case xdr.AccountId:
		if isCounterparty {
			accounts = append(accounts, account)
		}
		return accounts
	case xdr.MuxedAccount:
		return listCounterparties(reflect.ValueOf(account.ToAccountId()), fieldName)
	case xdr.MuxedEd25519Account:
		return []xdr.AccountId{{Ed25519: &account.Ed25519}}
	case xdr.LedgerKeyContractData, xdr.ScContractInstance, xdr.ContractExecutable:
		return nil
	}
	switch value.Kind() {
	case reflect.Pointer:
		if !value.IsNil() {
			return listCounterparties(value.Elem(), fieldName)
		}
	case reflect.Slice:
		for i := range value.Len() {
			accounts = append(accounts, listCounterparties(value.Index(i), fieldName)...)
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.Name != "Signature" && field.Name != "ContractAddress" {
				accounts = append(accounts, listCounterparties(fieldValue, field.Name)...)
			}
		}
	}
	return accounts
}

func TestParticipantsOfRandomEnvelopes(t *testing.T) {
	generator := newGenerator()
	for range 1500 {
		var shape gxdr.TransactionEnvelope
		var envelope xdr.TransactionEnvelope
		generator.Next(&shape, randxdr.LedgerCloseMetaPresets)
		require.NoError(t, gxdr.Convert(&shape, &envelope))
		var accounts []xdr.AccountId
		if envelope.IsFeeBump() {
			accounts = append(accounts, envelope.FeeBumpAccount().ToAccountId())
		}
		accounts = append(accounts, envelope.SourceAccount().ToAccountId())
		for _, operation := range envelope.Operations() {
			if operation.SourceAccount != nil {
				accounts = append(accounts, operation.SourceAccount.ToAccountId())
			}
			accounts = append(accounts, listCounterparties(reflect.ValueOf(operation.Body), "")...)
		}
		var expected, actual [][32]byte
		for _, account := range accounts {
			expected = append(expected, *account.Ed25519)
		}
		encoded := encode(t, envelope)
		require.NoError(t, ledgerview.VisitParticipants(encoded, func(account [32]byte) { actual = append(actual, account) }))
		if !slices.Equal(actual, expected) {
			t.Fatalf("envelope %x: expected participants %x, actual %x", encoded, expected, actual)
		}
		for account, expected := range map[[32]byte]bool{expected[0]: true, {}: false} {
			if actual, err := ledgerview.HasParticipant(encoded, account); actual != expected || err != nil {
				t.Fatalf("HasParticipant(%x): expected %t, actual %t, error %v", account, expected, actual, err)
			}
		}
	}
}

func FuzzLedger(f *testing.F) {
	source := segmenttest.NewChain(f, segmenttest.Parameters{LedgerCount: 6, MaxTransactions: 2})
	for _, ledger := range source.Ledgers {
		f.Add(ledger.Transactions, ledger.Results, ledger.Meta)
	}
	f.Fuzz(func(t *testing.T, record, results, meta []byte) {
		transactions, _ := ledgerview.GetTransactions(&chain.Ledger{Transactions: record, Results: results, Meta: meta}, source.NetworkID)
		for _, transaction := range transactions {
			if !bytes.Contains(record, transaction.Envelope) || !bytes.Contains(meta, transaction.Meta) {
				t.Fatalf("transaction %d is not part of the input", transaction.Index)
			}
			_ = ledgerview.VisitParticipants(transaction.Envelope, func([32]byte) {})
		}
		err := ledgerview.VisitChangedKeys(meta, func([]byte) {})
		if err != nil && xdr.LedgerCloseMetaView(meta).ValidateFull() == nil {
			t.Fatalf("valid meta was rejected: %v", err)
		}
	})
}
