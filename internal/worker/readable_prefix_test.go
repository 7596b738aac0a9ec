package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func buildHeaders(t *testing.T, ledgers chain.Range) (headers []chain.Ledger) {
	for sequence := ledgers.First; sequence <= ledgers.Last; sequence++ {
		encoded, err := xdr.LedgerHeader{LedgerSeq: xdr.Uint32(sequence)}.MarshalBinary()
		if err != nil {
			t.Fatal(err)
		}
		headers = append(headers, chain.Ledger{Sequence: sequence, Header: archive.EncodeHeaderRecord(encoded)})
	}
	return headers
}

func TestInputEndsBeforeTheLowestUnreadableLedger(t *testing.T) {
	headers := buildHeaders(t, chain.Range{First: 64, Last: 127})
	headers[60].Header = archive.EncodeHeaderRecord(append(binary.BigEndian.AppendUint32(nil, 99), make([]byte, 40)...))
	for _, lowest := range []chain.Sequence{64, 70, 124} {
		// Parallel fetches may report any unreadable ledger first.
		ledgers, err := fetchReadablePrefix(headers, func(requested []chain.Ledger) ([]chain.Ledger, error) {
			if last := requested[len(requested)-1].Sequence; last >= lowest {
				return nil, &archive.UnreadableLedgerError{Ledger: max(lowest, last-20), Cause: archive.ErrLedgerTooLarge}
			}
			return requested, nil
		})
		if unreadable := archive.FindUnreadableLedger(err); unreadable == nil || unreadable.Ledger != lowest || len(ledgers) != int(lowest-64) {
			t.Errorf("expected the ledgers below %d and its refusal, actual %d ledgers and error %v", lowest, len(ledgers), err)
		}
	}
	ledgers, err := fetchReadablePrefix(headers, func(requested []chain.Ledger) ([]chain.Ledger, error) { return requested, io.EOF })
	if len(ledgers) > 0 || !errors.Is(err, io.EOF) {
		t.Errorf("expected no ledgers after another error, actual %d and error %v", len(ledgers), err)
	}
}

// recordOrigin has record as the meta of every ledger.
type recordOrigin struct {
	clonesource.Origin
	record []byte
}

func (o recordOrigin) ReadMeta(_ context.Context, _ chain.Range, visit func([]byte) error) error {
	return visit(o.record)
}

func TestCloneSourceIsBlamedForMalformedMetaAndNotForNewerMeta(t *testing.T) {
	for record, isNewer := range map[string]bool{"\x00\x00\x00\x03new form": true, "<html>": false, "\x00\x00\x00\x02": false} {
		err := newOriginReader(recordOrigin{record: []byte(record)})(t.Context(), chain.Range{First: 70, Last: 70}, nil)
		if (archive.FindUnreadableLedger(err) != nil) != isNewer || errors.Is(err, clonesource.ErrWrongData) == isNewer {
			t.Errorf("%q: expected isNewer=%v, actual error %v", record, isNewer, err)
		}
	}
}
