package checker

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
)

// decodeMetaRecords is the specification of extractFromMeta, in terms of the SDK's decoder. It returns nil for invalid meta.
func decodeMetaRecords(encoded []byte) [][]byte {
	var meta xdr.LedgerCloseMeta
	if count, err := xdr.NewBytesDecoder().DecodeBytes(&meta, encoded); err != nil || count != len(encoded) || meta.V0 == nil {
		return nil
	}
	if len(meta.V0.TxSet.Txs)+len(meta.V0.TxProcessing) == 0 {
		return [][]byte{encodeXDR(&meta.V0.LedgerHeader), nil, nil}
	}
	sequence := meta.V0.LedgerHeader.Header.LedgerSeq
	results := xdr.TransactionHistoryResultEntry{LedgerSeq: sequence}
	for _, processing := range meta.V0.TxProcessing {
		results.TxResultSet.Results = append(results.TxResultSet.Results, processing.Result)
	}
	return [][]byte{encodeXDR(&meta.V0.LedgerHeader), encodeXDR(&xdr.TransactionHistoryEntry{LedgerSeq: sequence, TxSet: meta.V0.TxSet}), encodeXDR(&results)}
}

func TestExtractFromMetaIsAsStrictAsTheDecoder(t *testing.T) {
	parameters := generatortest.NewPublicParameters(200, 2)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	var records ledgerRecords
	rejectedCount := 0
	compare := func(encoded []byte) {
		var actual [][]byte
		if _, err := records.extractFromMeta(encoded); err == nil {
			actual = [][]byte{records.header, records.transactions, records.results}
		} else {
			rejectedCount++
		}
		if expected := decodeMetaRecords(encoded); !slices.EqualFunc(expected, actual, bytes.Equal) {
			t.Fatalf("records of meta %x: expected %x, actual %x", encoded, expected, actual)
		}
	}
	for index := range int(parameters.Ledgers) {
		ledger, err := stream.CloseLedger(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		ledger.Snapshot.Release()
		meta := bytes.Clone(ledger.Meta)
		compare(meta)
		compare(meta[:len(meta)-4])
		compare(append(meta, 0, 0, 0, 0))
		// The last byte of each word holds a discriminant, a length or padding.
		for offset := 3 + 4*(index%16); offset < len(meta); offset += 4 * 16 {
			meta[offset] ^= 1 << (offset / 64 % 3)
			compare(meta)
			copy(meta, ledger.Meta)
		}
	}
	if truncatedAndExtendedCount := 2 * int(parameters.Ledgers); rejectedCount <= truncatedAndExtendedCount {
		t.Fatalf("expected some changed bytes to make the meta invalid, actual %d rejections", rejectedCount)
	}
}

func TestVisitLedgersRejectsADamagedReference(t *testing.T) {
	source := generatortest.Generate(t, 127, 4)
	readFile := func(path string) []byte {
		content, err := os.ReadFile(filepath.Join(generator.GetArchiveDirectory(source.Directory), path))
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	damagedPath := getCheckpointPath("results", 127)
	intact := readFile(damagedPath)
	for expected, content := range map[string][]byte{"unexpected EOF": intact[:len(intact)-1], "out of order": readFile(getCheckpointPath("results", 63))} {
		reference := &Reference{ArchiveDirectory: t.TempDir(), ArchiveURL: generator.GetArchiveDirectory(source.Directory)}
		path := filepath.Join(reference.ArchiveDirectory, damagedPath)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, content, 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := reference.visitLedgers(t.Context(), 127, func(*ledgerRecords) error { return nil }); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}
