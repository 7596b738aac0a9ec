package archive_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func encodeXDR(t testing.TB, value interface{ MarshalBinary() ([]byte, error) }) []byte {
	t.Helper()
	data, err := value.MarshalBinary()
	require.NoError(t, err)
	return data
}

// buildCheckpoint returns ledgers 64..127. Ledgers 65 and 66 have legacy sets and ledger 70 a generalized one.
func buildCheckpoint(t testing.TB) (ledgers []chain.Ledger) {
	var envelopes []xdr.TransactionEnvelope
	var encoded [][]byte
	for index := range 3 {
		envelope := xdr.TransactionEnvelope{Type: xdr.EnvelopeTypeEnvelopeTypeTxV0, V0: &xdr.TransactionV0Envelope{Tx: xdr.TransactionV0{Fee: xdr.Uint32(index)}}}
		envelopes, encoded = append(envelopes, envelope), append(encoded, encodeXDR(t, envelope))
	}
	previousHash := chain.Hash{1}
	for sequence := chain.Sequence(64); sequence <= 127; sequence++ {
		var transactions []byte
		var results xdr.TransactionResultSet
		setHash := archive.ComputeLegacySetHash(previousHash)
		switch sequence {
		case 65, 66:
			transactions, setHash = archive.EncodeLegacyRecord(sequence, previousHash, encoded)
		case 70:
			baseFee := xdr.Int64(100)
			set := encodeXDR(t, xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{
				PreviousLedgerHash: xdr.Hash(previousHash),
				Phases: []xdr.TransactionPhase{
					{V0Components: &[]xdr.TxSetComponent{{TxsMaybeDiscountedFee: &xdr.TxSetComponentTxsMaybeDiscountedFee{Txs: envelopes[:1]}}}},
					{V: 1, ParallelTxsComponent: &xdr.ParallelTxsComponent{BaseFee: &baseFee, ExecutionStages: []xdr.ParallelTxExecutionStage{{envelopes[1:2], envelopes[2:]}}}},
				},
			}})
			transactions, setHash = archive.EncodeGeneralizedRecord(sequence, set), sha256.Sum256(set)
		}
		if transactions != nil {
			results.Results = slices.Repeat([]xdr.TransactionResultPair{{Result: xdr.TransactionResult{Result: xdr.TransactionResultResult{Code: xdr.TransactionResultCodeTxBadSeq}}}}, 3)
		}
		resultSet := encodeXDR(t, results)
		ledger, err := archive.NewLedger(archive.EncodeHeaderRecord(encodeXDR(t, xdr.LedgerHeader{
			LedgerSeq: xdr.Uint32(sequence), PreviousLedgerHash: xdr.Hash(previousHash),
			ScpValue: xdr.StellarValue{TxSetHash: xdr.Hash(setHash)}, TxSetResultHash: xdr.Hash(archive.ComputeResultSetHash(resultSet)),
		})))
		require.NoError(t, err)
		ledger.Transactions, ledger.Results = transactions, archive.EncodeResultsRecord(sequence, resultSet)
		ledgers, previousHash = append(ledgers, ledger), ledger.Hash
	}
	return ledgers
}

func joinRecords(records ...[]byte) (content []byte) {
	for _, record := range records {
		content = archive.AppendRecord(content, record)
	}
	return content
}

var recordCategories = []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults}

func encodeContent(t testing.TB, category archive.Category, ledgers []chain.Ledger) []byte {
	var file bytes.Buffer
	require.NoError(t, archive.WriteCheckpointFile(&file, category, ledgers))
	return inflateBytes(t, file.Bytes())
}

// readContent verifies content against expected and returns the records that it yields.
func readContent(category archive.Category, content []byte, expected []chain.Ledger) (records [][]byte, err error) {
	ledgers, last := slices.Clone(expected), expected[len(expected)-1]
	for index := range ledgers {
		ledgers[index].Transactions, ledgers[index].Results = nil, nil
	}
	switch category {
	case archive.CategoryLedger:
		ledgers, err = archive.ReadHeaders(bytes.NewReader(content), last.Sequence, &chain.Anchor{Ledger: last.Sequence, Hash: last.Hash})
	case archive.CategoryTransactions:
		err = archive.ReadTransactions(bytes.NewReader(content), ledgers)
	default:
		err = archive.ReadResults(bytes.NewReader(content), ledgers)
	}
	return listRecords(category, ledgers), err
}

func listRecords(category archive.Category, ledgers []chain.Ledger) (records [][]byte) {
	for index := range ledgers {
		records = append(records, archive.GetRecord(&ledgers[index], category))
	}
	return records
}

func TestTransactionsFileVariants(t *testing.T) {
	ledgers := buildCheckpoint(t)
	first, second, generalized := ledgers[1].Transactions, ledgers[2].Transactions, ledgers[6].Transactions
	modify := func(record []byte, change func(*xdr.TransactionHistoryEntry)) []byte {
		var entry xdr.TransactionHistoryEntry
		require.NoError(t, entry.UnmarshalBinary(record))
		change(&entry)
		return encodeXDR(t, entry)
	}
	emptyRecord := encodeXDR(t, xdr.TransactionHistoryEntry{LedgerSeq: 64, TxSet: xdr.TransactionSet{PreviousLedgerHash: xdr.Hash(ledgers[0].PreviousHash)}})
	legacyPreimage := slices.Concat(first[4:36], first[40:len(first)-4])
	for name, variant := range map[string]struct {
		content       []byte
		expectedError string
	}{
		"canonical":              {joinRecords(first, second, generalized), ""},
		"explicit empty set":     {joinRecords(emptyRecord, first, second, generalized), ""},
		"unsorted envelopes":     {joinRecords(modify(first, func(e *xdr.TransactionHistoryEntry) { slices.Reverse(e.TxSet.Txs) }), second, generalized), ""},
		"unused legacy field":    {joinRecords(first, second, modify(generalized, func(e *xdr.TransactionHistoryEntry) { e.TxSet.PreviousLedgerHash[0] = 1 })), ""},
		"missing record":         {joinRecords(first, generalized), "the record is missing"},
		"duplicate record":       {joinRecords(first, first, second, generalized), "follows the record"},
		"trailing record":        {joinRecords(first, second, generalized, first), "follows the record"},
		"trailing bytes":         {append(joinRecords(first, second, generalized), 0), "unexpected EOF"},
		"other checkpoint":       {joinRecords(modify(first, func(e *xdr.TransactionHistoryEntry) { e.LedgerSeq = 1 })), "outside checkpoint"},
		"legacy set in disguise": {joinRecords(archive.EncodeGeneralizedRecord(65, legacyPreimage), second, generalized), "legacy set in a generalized record"},
		"huge record":            {[]byte("\xff\xff\xff\xfc"), "size limit exceeded"},
	} {
		t.Run(name, func(t *testing.T) {
			actual, err := readContent(archive.CategoryTransactions, variant.content, ledgers)
			if variant.expectedError == "" {
				require.NoError(t, err)
				if !reflect.DeepEqual(listRecords(archive.CategoryTransactions, ledgers), actual) {
					t.Error("records are not canonical")
				}
			} else if err == nil || !strings.Contains(err.Error(), variant.expectedError) {
				t.Errorf("expected error %q, actual %v", variant.expectedError, err)
			}
		})
	}
	if envelopes, err := archive.AppendEnvelopes(nil, generalized); err != nil || len(envelopes) != 3 {
		t.Errorf("expected 3 envelopes in the generalized set, actual %d, %v", len(envelopes), err)
	}
}

func TestPrefixOfCheckpoint(t *testing.T) {
	ledgers := buildCheckpoint(t)
	for _, category := range recordCategories {
		actual, err := readContent(category, encodeContent(t, category, ledgers), ledgers[:2])
		if err != nil || !reflect.DeepEqual(listRecords(category, ledgers[:2]), actual) {
			t.Errorf("%s: expected the records of 2 ledgers, actual %d, %v", category, len(actual), err)
		}
	}
}

// checkCanonicalOrRejected is the property that the output never depends on the mirror.
func checkCanonicalOrRejected(t interface{ Fatalf(string, ...any) }, category archive.Category, content []byte, ledgers []chain.Ledger) {
	if actual, err := readContent(category, content, ledgers); err == nil && !reflect.DeepEqual(listRecords(category, ledgers), actual) {
		t.Fatalf("%s file was accepted with different records", category)
	}
}

func TestChangedFileIsCanonicalOrRejected(t *testing.T) {
	ledgers := buildCheckpoint(t)
	for _, category := range recordCategories {
		content := encodeContent(t, category, ledgers)
		for offset := range min(len(content), 1500) {
			checkCanonicalOrRejected(t, category, content[:offset], ledgers)
			for _, mask := range []byte{0x01, 0x04, 0x80} {
				content[offset] ^= mask
				checkCanonicalOrRejected(t, category, content, ledgers)
				content[offset] ^= mask
			}
		}
	}
}

func FuzzCheckpointFiles(f *testing.F) {
	ledgers := buildCheckpoint(f)
	for _, category := range recordCategories {
		f.Add(encodeContent(f, category, ledgers))
	}
	f.Add(ledgers[6].Transactions)
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, category := range recordCategories {
			checkCanonicalOrRejected(t, category, content, ledgers)
		}
		envelopes, _ := archive.AppendEnvelopes(nil, content)
		for _, envelope := range envelopes {
			_, err := archive.ComputeTransactionHash(chain.Hash{}, envelope)
			require.NoError(t, err)
		}
	})
}

func FuzzState(f *testing.F) {
	state := archive.State{CurrentLedger: 63, NetworkPassphrase: "\"<é>", HotArchive: &archive.Levels{}}
	state.Levels[3] = archive.Level{Curr: chain.Hash{1}, Next: archive.Next{State: archive.NextOutput, Output: chain.Hash{2}}}
	f.Add(state.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := archive.ParseState(data)
		if err != nil || len(data) > archive.MaxStateBytes/8 {
			return
		}
		actual, err := archive.ParseState(expected.Encode())
		require.NoError(t, err)
		if actual.ComputeHash() != expected.ComputeHash() || !slices.Equal(actual.ListBuckets(), expected.ListBuckets()) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
	})
}

func TestCompressorDependsOnlyOnContent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		content := make([]byte, rapid.IntRange(0, 300_000).Draw(t, "size"))
		for index := range content {
			content[index] = byte(random.IntN(1 + index%7*index%50))
		}
		compress := func(writeBytes int) []byte {
			var file bytes.Buffer
			compressor := archive.NewCompressor(&file)
			for piece := range slices.Chunk(content, writeBytes) {
				_, _ = compressor.Write(piece)
			}
			if err := compressor.Close(); err != nil {
				t.Fatal(err)
			}
			return file.Bytes()
		}
		if !bytes.Equal(compress(len(content)+1), compress(rapid.IntRange(1, 100_000).Draw(t, "writeBytes"))) {
			t.Fatal("compressed bytes depend on the size of writes or on earlier use")
		}
	})
}

func TestBucketReader(t *testing.T) {
	content := joinRecords([]byte("abcd"), make([]byte, 100))
	hash := chain.Hash(sha256.Sum256(content))
	if actual, err := io.ReadAll(archive.NewBucketReader(iotest.OneByteReader(bytes.NewReader(content)), hash)); err != nil || !bytes.Equal(actual, content) {
		t.Errorf("expected the content, actual %x, %v", actual, err)
	}
	for _, size := range []int{0, 8, len(content) - 1} {
		if _, err := io.ReadAll(archive.NewBucketReader(bytes.NewReader(content[:size]), hash)); !errors.Is(err, archive.ErrHashMismatch) {
			t.Errorf("first %d bytes: expected a hash mismatch, actual %v", size, err)
		}
	}
}

func TestParsePath(t *testing.T) {
	for path, expected := range map[string]bool{
		"ledger/00/b7/1c/ledger-00b71cff.xdr.gz":    true,
		"history/00/00/00/history-0000003f.json":    true,
		archive.GetBucketPath(chain.Hash{0xab}):     true,
		"ledger/00/b7/1c/ledger-00b71cfe.xdr.gz":    false,
		"ledger/00/B7/1C/ledger-00B71CFF.xdr.gz":    false,
		"ledger/../00/b7/1c/ledger-00b71cff.xdr.gz": false,
		"scp/00/00/00/scp-0000003f.xdr.gz":          false,
		archive.RootStatePath:                       false,
	} {
		if file, actual := archive.ParsePath(path); actual != expected || actual && file.Path() != path {
			t.Errorf("ParsePath(%q): expected %t, actual %+v, %t", path, expected, file, actual)
		}
	}
}

func BenchmarkReadHeaders(b *testing.B) {
	content := encodeContent(b, archive.CategoryLedger, buildCheckpoint(b))
	b.SetBytes(int64(len(content)))
	b.ReportAllocs()
	for b.Loop() {
		_, err := archive.ReadHeaders(bytes.NewReader(content), 127, nil)
		require.NoError(b, err)
	}
}
