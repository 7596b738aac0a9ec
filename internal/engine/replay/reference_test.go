package replay

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
)

const unitTestPassphrase = "(V) (;,,;) (V)"

type recordedTransaction struct {
	Envelope   []byte `json:"envelope"`
	Result     []byte `json:"result"`
	FeeChanges []byte `json:"fee_changes"`
	Meta       []byte `json:"meta"`
}

type recordedLedger struct {
	Hash         chain.Hash            `json:"ledger_hash"`
	Header       []byte                `json:"header"`
	Transactions []recordedTransaction `json:"transactions"`
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func encode(value encoding.BinaryMarshaler) []byte { return must(value.MarshalBinary()) }

func decode[T any](data []byte) T {
	var value T
	if err := xdr.SafeUnmarshal(data, &value); err != nil {
		panic(err)
	}
	return value
}

func readJSONValues[T any](path string) (values []T) {
	for decoder := json.NewDecoder(bytes.NewReader(must(os.ReadFile(path)))); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			panic(err)
		}
		values = append(values, value)
	}
	return values
}

func (r *recordedLedger) toInput() chain.Ledger {
	ledger := must(archive.NewLedger(archive.EncodeHeaderRecord(r.Header)))
	var envelopes [][]byte
	for _, tx := range r.Transactions {
		envelopes = append(envelopes, tx.Envelope)
	}
	ledger.Transactions, _ = archive.EncodeLegacyRecord(ledger.Sequence, ledger.PreviousHash, envelopes)
	return ledger
}

// entryMap is a state.Reader of fixed entries.
type entryMap map[string][]byte

func newEntryMap(entries [][]byte) entryMap {
	m := entryMap{}
	for _, entry := range entries {
		m[string(must(bucketlist.AppendKey(nil, entry)))] = entry
	}
	return m
}

func (m entryMap) Get(buffer, key []byte) ([]byte, bool, error) {
	entry, found := m[string(key)]
	return append(buffer, entry...), found, nil
}

func (m entryMap) Scan(keyPrefix []byte, visit func(entry []byte)) error {
	for key, entry := range m {
		if bytes.HasPrefix([]byte(key), keyPrefix) {
			visit(entry)
		}
	}
	return nil
}

// normalizeChanges sorts changes as stellar-core does before it compares meta.
func normalizeChanges(changes xdr.LedgerEntryChanges) {
	rank := func(change xdr.LedgerEntryChange) int { return (int(change.Type) + 1) % 4 }
	slices.SortFunc(changes, func(a, b xdr.LedgerEntryChange) int {
		if order := bucketlist.CompareKeys(encode(must(a.LedgerKey())), encode(must(b.LedgerKey()))); order != 0 {
			return order
		}
		if rank(a) != rank(b) {
			return rank(a) - rank(b)
		}
		left, right := sha256.Sum256(encode(a)), sha256.Sum256(encode(b))
		return bytes.Compare(left[:], right[:])
	})
}

func normalizeMeta(meta xdr.TransactionMeta) []byte {
	if meta.V == 1 {
		meta = xdr.TransactionMeta{V: 2, V2: &xdr.TransactionMetaV2{TxChangesBefore: meta.V1.TxChanges, Operations: meta.V1.Operations}}
	}
	normalizeChanges(meta.V2.TxChangesBefore)
	for _, operation := range meta.V2.Operations {
		normalizeChanges(operation.Changes)
	}
	return encode(meta)
}

func checkBytes(t *testing.T, subject string, expected, actual []byte) {
	t.Helper()
	if !bytes.Equal(expected, actual) {
		t.Errorf("%s:\nexpected %x\nactual   %x", subject, expected, actual)
	}
}

func checkRecordedMeta(t *testing.T, expected *recordedLedger, actual *chain.Ledger) {
	t.Helper()
	meta := decode[xdr.LedgerCloseMeta](actual.Meta).MustV0()
	checkBytes(t, "header in meta", archive.EncodeHeaderRecord(expected.Header), encode(meta.LedgerHeader))
	if len(meta.TxProcessing) != len(expected.Transactions) || len(meta.TxSet.Txs) != len(expected.Transactions) {
		t.Fatalf("ledger %d: expected %d transactions, actual %d", actual.Sequence, len(expected.Transactions), len(meta.TxProcessing))
	}
	for index, tx := range expected.Transactions {
		processing := meta.TxProcessing[index]
		checkBytes(t, "result", tx.Result, encode(processing.Result))
		checkBytes(t, "fee changes", tx.FeeChanges, encode(processing.FeeProcessing))
		checkBytes(t, "meta", normalizeMeta(decode[xdr.TransactionMeta](tx.Meta)), normalizeMeta(processing.TxApplyProcessing))
	}
}

func TestGenesisHashes(t *testing.T) {
	for passphrase, expected := range map[string]string{
		network.PublicNetworkPassphrase: "39c2a3cd4141b2853e70d84601faa44744660334b48f3228e0309342e3f4eb48",
		network.TestNetworkPassphrase:   "63d98f536ee68d1b27b5b89f23af5311b7569a24faf1403ad0b52b633b07be99",
	} {
		if actual := ComputeGenesisHash(passphrase).String(); actual != expected {
			t.Errorf("%q: expected %s, actual %s", passphrase, expected, actual)
		}
	}
}

func TestCoreTransactionVectors(t *testing.T) {
	type vector struct {
		recordedTransaction
		Name          string   `json:"name"`
		Header        []byte   `json:"header"`
		EntriesBefore [][]byte `json:"entries_before"`
		BaseFee       int64    `json:"base_fee"`
	}
	var vectors []vector
	for _, path := range must(filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), "core-transaction-vectors", "*.jsonl"))) {
		vectors = append(vectors, readJSONValues[vector](path)...)
	}
	if len(vectors) != 115 {
		t.Fatalf("expected 115 vectors, actual %d", len(vectors))
	}
	for _, v := range vectors {
		t.Run(v.Name, func(t *testing.T) {
			h := must(parseHeader(archive.EncodeHeaderRecord(v.Header)))
			ledger := apply.Ledger{
				Sequence: uint32(h.sequence), CloseTime: h.value.getCloseTime(), Version: h.version, BaseFee: h.baseFee, BaseReserve: h.baseReserve,
			}
			tx := must(ParseTransaction(archive.ComputeNetworkID(unitTestPassphrase), v.Envelope))
			output := must(apply.NewApplier(true).Apply(state.New(newEntryMap(v.EntriesBefore), 1<<20), signature.Exact{}, ledger, v.BaseFee, []*Transaction{tx}))
			checkBytes(t, "result", v.Result, output.Results[4:])
			checkBytes(t, "result, fee changes and meta", slices.Concat(v.Result, v.FeeChanges, v.Meta), output.Meta[4:])
		})
	}
}

func TestCoreLedgerClose(t *testing.T) {
	type sample struct {
		PreviousHeaders [][]byte       `json:"previous_headers"`
		EntriesBefore   [][]byte       `json:"entries_before"`
		FeePoolBefore   int64          `json:"fee_pool_before"`
		Ledger          recordedLedger `json:"ledger"`
	}
	for _, name := range []string{"protocol-18.json", "protocol-19.json"} {
		t.Run(name, func(t *testing.T) {
			s := readJSONValues[sample](filepath.Join(testutil.GetReferenceDirectory(t), "core-ledger-close", name))[0]
			replaySession := must(NewEngine(Options{Passphrase: unitTestPassphrase}, nil).Open(t.Context(), nil))
			defer replaySession.Close()
			c := replaySession.(*session).closer

			// stellar-core's test applied its setup transactions outside any ledger, so they are not in the buckets.
			var previous header
			for index, encoded := range s.PreviousHeaders {
				previous = must(parseHeader(archive.EncodeHeaderRecord(encoded)))
				next := previous
				var actual chain.Ledger
				if index == 0 {
					actual = must(c.closeGenesis(next))
				} else {
					actual = must(c.sealLedger(&next))
				}
				if actual.StateHash != previous.stateHash {
					t.Fatalf("ledger %d: expected state hash %s, actual %s", index+1, previous.stateHash, actual.StateHash)
				}
			}
			c.state, c.previous.feePool = state.New(newEntryMap(s.EntriesBefore), 1<<20), s.FeePoolBefore

			actual := must(replaySession.Advance(t.Context(), []chain.Ledger{s.Ledger.toInput()}, 0)).Ledgers[0]
			if actual.Hash != s.Ledger.Hash {
				t.Fatalf("expected hash %s, actual %s", s.Ledger.Hash, actual.Hash)
			}
			checkRecordedMeta(t, &s.Ledger, &actual)
		})
	}
}

func TestHorizonScenarios(t *testing.T) {
	paths := must(filepath.Glob(filepath.Join(testutil.GetReferenceDirectory(t), "horizon-scenarios", "*.jsonl")))
	if len(paths) != 16 {
		t.Fatalf("expected 16 scenarios, actual %d", len(paths))
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			replaySession := must(NewEngine(Options{Passphrase: network.TestNetworkPassphrase}, nil).Open(t.Context(), nil))
			defer replaySession.Close()
			for _, recorded := range readJSONValues[recordedLedger](path) {
				input := recorded.toInput()
				batch, err := replaySession.Advance(t.Context(), []chain.Ledger{input}, 0)
				if err != nil || batch.Ledgers[0].Hash != recorded.Hash {
					t.Fatalf("ledger %d: expected hash %s, actual error %v", input.Sequence, recorded.Hash, err)
				}
				checkRecordedMeta(t, &recorded, &batch.Ledgers[0])
			}
		})
	}
}
