package sep54

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/support/datastore"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestPathsAreThoseOfTheSDK(t *testing.T) {
	for _, layout := range [][2]uint32{{1, 64000}, {1, 1}, {64, 1000}, {10, 0}} {
		schema := datastore.DataStoreSchema{LedgersPerFile: layout[0], FilesPerPartition: layout[1], FileExtension: "zst"}
		for _, ledger := range []uint32{2, 63, 64, 64000, 50457424} {
			if expected, actual := schema.GetObjectKeyFromSequenceNumber(ledger), NewConfig("", layout[0], layout[1]).GetPath(chain.Sequence(ledger)); actual != expected {
				t.Errorf("layout %v, ledger %d: expected %s, actual %s", layout, ledger, expected, actual)
			}
		}
	}
}

func TestConfigNamesAnInvalidValue(t *testing.T) {
	if _, err := ParseConfig([]byte("\ufeff{\"ledgersPerBatch\": 1}\r\n")); err != nil {
		t.Errorf("a manifest with a byte order mark: %v", err)
	}
	for text, expected := range map[string]string{
		`{}`:                          "ledgersPerBatch is 0",
		`{"ledgersPerBatch": 100000}`: "ledgersPerBatch is 100000",
		`{"ledgersPerBatch": 2, "batchesPerPartition": 4000000000}`: "batchesPerPartition is 4000000000",
		`{"ledgersPerBatch": 1, "compression": "gzip"}`:             `compression is "gzip"`,
		`<html>`: "invalid character",
	} {
		if _, err := ParseConfig([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected %q, actual %v", text, expected, err)
		}
	}
}

// compressStream compresses as Galexie does, without stating the size.
func compressStream(t *testing.T, data []byte) *bytes.Buffer {
	var output bytes.Buffer
	writer, err := zstd.NewWriter(&output, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err == nil {
		_, err = writer.Write(data)
		err = errors.Join(err, writer.Flush(), writer.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return &output
}

func TestBatchIsSplitAndBounded(t *testing.T) {
	record, err := xdr.LedgerCloseMeta{V0: &xdr.LedgerCloseMetaV0{}}.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	records, ledgers := slices.Repeat([][]byte{record}, 1000), chain.Range{First: 2, Last: 1001}
	plain := JoinBatch(ledgers.First, records)
	for name, content := range map[string]*bytes.Buffer{"plain": bytes.NewBuffer(plain), "sized": bytes.NewBuffer(EncodeBatch(2, records)), "stream": compressStream(t, plain)} {
		if actual, err := DecodeBatch(content, ledgers); err != nil || !slices.EqualFunc(actual, records, bytes.Equal) {
			t.Errorf("%s: expected %d records, actual %d and error %v", name, len(records), len(actual), err)
		}
	}
	for name, content := range map[string][]byte{"truncated": plain[:len(plain)-len(record)], "trailing": append(slices.Clone(plain), 0, 0, 0, 0), "empty": nil} {
		if _, err := SplitBatch(content); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
	if _, err := DecodeBatch(compressStream(t, make([]byte, archive.MaxRecordBytes+1)), ledgers); err == nil {
		t.Error("a bomb of zeros: expected an error")
	}
}

// encodeStartOfLargeMeta returns meta up to a list that states an element for each word of sizeBytes.
func encodeStartOfLargeMeta(t *testing.T, sizeBytes int) []byte {
	record, err := xdr.LedgerCloseMeta{V0: &xdr.LedgerCloseMetaV0{}}.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return binary.BigEndian.AppendUint32(record[:len(record)-4], uint32(sizeBytes/4))
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func TestEndlessLedgerIsRefusedAfterTheLedgersBeforeIt(t *testing.T) {
	start := JoinBatch(2, [][]byte{encodeStartOfLargeMeta(t, 0), encodeStartOfLargeMeta(t, 2*archive.MaxLedgerBytes)})
	batch, err := ReadBatch(t.Context(), io.MultiReader(bytes.NewReader(start), zeroReader{}), ReadOptions{LedgerCount: 2})
	element, _ := errors.AsType[*ElementError](err)
	if !errors.Is(err, archive.ErrLedgerTooLarge) || element.Ledger != 3 || len(batch.Records) != 1 {
		t.Errorf("expected ledger 2 and a refusal of ledger 3, actual %d records and error %v", len(batch.Records), err)
	}
}
