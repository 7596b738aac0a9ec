package segment_test

import (
	"bytes"
	"io"
	"reflect"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/ledgercodec"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/segment/segmenttest"
)

func openFile(t testing.TB, file []byte) *segment.Reader {
	t.Helper()
	reader, err := segment.Open(bytes.NewReader(file), int64(len(file)))
	requireNoError(t, err)
	return reader
}

func TestLedgersThatTheCodecDoesNotSupportAreStoredPlainly(t *testing.T) {
	source := segmenttest.NewChain(t, segmenttest.Parameters{LedgerCount: 191, MaxTransactions: 3})
	const large, unaligned = 20, 150
	source.Ledgers[large-1].Meta = append(bytes.Clone(source.Ledgers[large-1].Meta), make([]byte, ledgercodec.MaxMetaBytes)...)
	source.Ledgers[unaligned-1].Meta = append(bytes.Clone(source.Ledgers[unaligned-1].Meta), 1)
	reader := openFile(t, source.WriteSegment(t, source.GetRange()))
	requireNoError(t, reader.CheckContent(t.Context()))
	for actual, err := range reader.ReadLedgers(source.GetRange()) {
		requireNoError(t, err)
		sequence := actual.Sequence
		excerpt, err := reader.ReadExcerpt(sequence, &ledgerview.Selection{})
		isPlain := sequence == large || sequence.Checkpoint() == chain.Sequence(unaligned).Checkpoint()
		if err != nil || (excerpt == nil) != isPlain || !bytes.Equal(actual.Meta, source.Ledgers[sequence-1].Meta) {
			t.Fatalf("ledger %d: expected the same meta in a plain block: %t; actual excerpt %v, error %v", sequence, isPlain, excerpt, err)
		}
	}
}

func TestTranscodedSegmentEqualsAWrittenOne(t *testing.T) {
	replayed := segmenttest.ReplayChain(t, generatortest.Generate(t, 191, 20), 191)
	for _, ledgers := range []chain.Range{{First: 1, Last: 191}, {First: 70, Last: 140}} {
		segment.SetTargetStructuredBytes(t, 1)
		source := openFile(t, replayed.WriteSegment(t, ledgers))
		segment.SetTargetStructuredBytes(t, 1<<20)
		var converted bytes.Buffer
		_, err := source.Convert(t.Context(), &converted, func(segment.ObjectID) (io.Writer, error) { return io.Discard, nil })
		if err != nil || !bytes.Equal(converted.Bytes(), replayed.WriteSegment(t, ledgers)) {
			t.Errorf("ledgers %s: the converted segment differs; error %v", ledgers, err)
		}
	}
}

func TestFinalEntriesOfAnAccountAreThoseOfTheWholeLedger(t *testing.T) {
	replayed := segmenttest.ReplayChain(t, generatortest.GenerateFrom(t, generatortest.NewPublicParameters(127, 10)), 127)
	reader := openFile(t, replayed.WriteSegment(t, replayed.GetRange()))
	for _, ledger := range replayed.Ledgers {
		entries, err := ledgerview.GetFinalEntries(ledger.Meta, ledgerview.IsBalanceKey)
		requireNoError(t, err)
		for key, expected := range entries {
			// A key ends with its owner, its issuer or its pool.
			selection := segment.EntrySelection{Ledger: ledger.Sequence, Accounts: [][32]byte{[32]byte([]byte(key[len(key)-32:]))}}
			selection.Matches = func(candidate []byte) bool { return string(candidate) == key }
			requireNoError(t, reader.VisitFinalEntries([]segment.EntrySelection{selection}, func(actual map[string][]byte, _ *chain.Ledger) {
				if !reflect.DeepEqual(actual, map[string][]byte{key: expected}) {
					t.Fatalf("ledger %d, key %x: expected %x, actual %x", ledger.Sequence, key, expected, actual)
				}
			}))
		}
	}
}
