package ledgermeta_test

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/recording"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/testutil"
)

// visitLedgers calls visit with the recorded and the canonical meta of each ledger in the matching reference files.
func visitLedgers(t *testing.T, pattern string, visit func(recorded, canonical []byte)) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file matches %s: %v", pattern, err)
	}
	for _, path := range paths {
		chains, err := recording.Read(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, recorded := range chains {
			for index, ledger := range recorded.Ledgers {
				visit(recorded.RecordedMeta[index], ledger.Meta)
			}
		}
	}
}

func decodeMeta(t *testing.T, meta []byte) (decoded xdr.LedgerCloseMeta) {
	t.Helper()
	if err := xdr.SafeUnmarshal(meta, &decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func encodeValue(t *testing.T, value encoding.BinaryMarshaler) []byte {
	t.Helper()
	encoded, err := value.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

// listChanges returns the sorted encodings of the changes of each list of a transaction, as the SDK decodes them.
func listChanges(t *testing.T, meta xdr.TransactionMeta) (lists [][]string) {
	var before, after xdr.LedgerEntryChanges
	var operations []xdr.OperationMeta
	switch meta.V {
	case 0:
		operations = *meta.Operations
	case 1:
		before, operations = meta.V1.TxChanges, meta.V1.Operations
	case 2:
		before, operations, after = meta.V2.TxChangesBefore, meta.V2.Operations, meta.V2.TxChangesAfter
	case 3:
		before, operations, after = meta.V3.TxChangesBefore, meta.V3.Operations, meta.V3.TxChangesAfter
	default:
		before, after = meta.V4.TxChangesBefore, meta.V4.TxChangesAfter
		for _, operation := range meta.V4.Operations {
			operations = append(operations, xdr.OperationMeta{Changes: operation.Changes})
		}
	}
	for _, list := range append([]xdr.OperationMeta{{Changes: before}, {Changes: after}}, operations...) {
		var encoded []string
		for _, change := range list.Changes {
			encoded = append(encoded, string(encodeValue(t, change)))
		}
		slices.Sort(encoded)
		lists = append(lists, encoded)
	}
	return lists
}

func TestCanonicalMetaKeepsChangesAndHashedEvents(t *testing.T) {
	t.Parallel()
	invocationCount, recoveredCount := 0, 0
	visitLedgers(t, "ledger-close-meta/pubnet*", func(recorded, canonical []byte) {
		if again, err := ledgermeta.Canonicalize(canonical); err != nil || !bytes.Equal(again.Meta, canonical) {
			t.Fatalf("ledger %d: the canonical form is not a fixed point: %v", again.Sequence, err)
		}
		expected, actual := decodeMeta(t, recorded), decodeMeta(t, canonical)
		for index := range expected.CountTransactions() {
			original, meta := expected.TxApplyProcessing(index), actual.TxApplyProcessing(index)
			if expectedVersion := map[int32]int32{0: 2, 2: 4}[actual.V]; meta.V != expectedVersion {
				t.Fatalf("ledger %d: LedgerCloseMeta V%d has TransactionMeta V%d", actual.LedgerSequence(), actual.V, meta.V)
			}
			if !slices.EqualFunc(listChanges(t, original), listChanges(t, meta), slices.Equal) {
				t.Fatalf("ledger %d: the changes of transaction %d differ", actual.LedgerSequence(), index)
			}
			if meta.V != 4 {
				continue
			}
			var events []xdr.ContractEvent
			for _, operation := range meta.V4.Operations {
				events = append(events, operation.Events...)
			}
			unhashedCount := len(meta.V4.Events) + len(meta.V4.DiagnosticEvents) + len(events)
			if soroban := meta.V4.SorobanMeta; soroban != nil && soroban.ReturnValue != nil {
				invocationCount++
				unhashedCount -= len(events)
				results, _ := actual.TransactionResultPair(index).OperationResults()
				preimage := encodeValue(t, xdr.InvokeHostFunctionSuccessPreImage{ReturnValue: *soroban.ReturnValue, Events: events})
				if sha256.Sum256(preimage) != *results[0].Tr.InvokeHostFunctionResult.Success {
					t.Fatalf("ledger %d: the events of transaction %d do not match its result", actual.LedgerSequence(), index)
				}
				if original.V == 4 && !bytes.Equal(encodeValue(t, xdr.OperationMetaV2{Events: original.V4.Operations[0].Events}), encodeValue(t, xdr.OperationMetaV2{Events: events})) {
					recoveredCount++
				}
			}
			if unhashedCount > 0 {
				t.Fatalf("ledger %d: transaction %d keeps %d events that no hash covers", actual.LedgerSequence(), index, unhashedCount)
			}
		}
	})
	t.Logf("%d contract calls, %d with recovered events", invocationCount, recoveredCount)
	if invocationCount == 0 {
		t.Fatal("the sample has no contract call")
	}
}

func TestOrderOfChangesAndEnvelopesDoesNotMatter(t *testing.T) {
	t.Parallel()
	visitLedgers(t, "ledger-close-meta/pubnet-protocol-1[17].xdr.zst", func(_, canonical []byte) {
		shuffled := decodeMeta(t, canonical)
		slices.Reverse(shuffled.V0.TxSet.Txs)
		for _, transaction := range shuffled.V0.TxProcessing {
			slices.Reverse(transaction.FeeProcessing)
			for _, operation := range transaction.TxApplyProcessing.V2.Operations {
				slices.Reverse(operation.Changes)
			}
		}
		if actual, err := ledgermeta.Canonicalize(encodeValue(t, shuffled)); err != nil || !bytes.Equal(actual.Meta, canonical) {
			t.Fatalf("ledger %d has another canonical form: %v", shuffled.LedgerSequence(), err)
		}
	})
}

func FuzzCanonicalize(f *testing.F) {
	seed, err := xdr.LedgerCloseMeta{V0: &xdr.LedgerCloseMetaV0{}}.MarshalBinary()
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, meta []byte) {
		var parsed ledgermeta.Ledger
		if parsed.Parse(meta) != nil {
			return
		}
		if _, err := parsed.Verify(); err == nil && xdr.ValidateExact(xdr.LedgerCloseMetaView(parsed.Encode())) != nil {
			t.Fatal("the canonical form is malformed")
		}
	})
}
