package archive_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// The headers from ledger 100 have an extension that the XDR definitions lack.
func TestHeadersOfAnUnknownProtocolStillAnchorEarlierOnes(t *testing.T) {
	var file []byte
	var anchor chain.Anchor
	for anchor.Ledger = 63; anchor.Ledger < 127; {
		anchor.Ledger++
		header, err := (&xdr.LedgerHeader{LedgerVersion: 99, LedgerSeq: xdr.Uint32(anchor.Ledger), PreviousLedgerHash: xdr.Hash(anchor.Hash)}).MarshalBinary()
		if err != nil {
			t.Fatal(err)
		}
		if anchor.Ledger >= 100 {
			header = binary.BigEndian.AppendUint64(header[:len(header)-4], 7<<32)
		}
		record := archive.EncodeHeaderRecord(header)
		file, anchor.Hash = append(archive.AppendRecordMark(file, len(record)), record...), chain.Hash(record)
	}
	ledgers, err := archive.ReadHeaders(bytes.NewReader(file), 127, &anchor)
	if err != nil {
		t.Fatal(err)
	}
	_, stateErr := archive.VerifyState(nil, &ledgers[63])
	for name, err := range map[string]error{"state": stateErr, "transactions": archive.ReadTransactions(bytes.NewReader(nil), ledgers[36:])} {
		if unknown, ok := errors.AsType[*archive.UnknownProtocolError](err); !ok || unknown.Version != 99 {
			t.Errorf("%s: expected an UnknownProtocolError of protocol 99, actual %v", name, err)
		}
	}
	anchor.Hash[0]++
	if _, err := archive.ReadHeaders(bytes.NewReader(file), 127, &anchor); !errors.Is(err, archive.ErrHashMismatch) {
		t.Errorf("with another anchor: expected ErrHashMismatch, actual %v", err)
	}
}

// endlessInput fills no buffer, so that a read of any size costs no time.
type endlessInput struct{}

func (endlessInput) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestOversizedRecordIsUnreadableOnlyIfTheFileHasAllOfIt(t *testing.T) {
	const sizeBytes = archive.MaxLedgerBytes + 4
	start := binary.BigEndian.AppendUint32(archive.AppendRecordMark(nil, sizeBytes), 70)
	for presentBytes, isUnreadable := range map[int64]bool{sizeBytes - 4: true, 1000: false} {
		file := io.MultiReader(bytes.NewReader(start), io.LimitReader(endlessInput{}, presentBytes))
		err := archive.ReadTransactions(file, []chain.Ledger{{Sequence: 70}})
		if errors.Is(err, archive.ErrLedgerTooLarge) != isUnreadable || errors.Is(err, archive.ErrLimitExceeded) == isUnreadable {
			t.Errorf("%d bytes of the record: expected an unreadable ledger=%t, actual %v", presentBytes, isUnreadable, err)
		}
	}
}
