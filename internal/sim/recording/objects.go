package recording

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ledgerObject is a ledger in JSON, with XDR in base64.
type ledgerObject struct {
	Hash         chain.Hash `json:"ledger_hash"`
	Header       []byte     `json:"header"`
	Transactions []struct {
		Envelope   []byte `json:"envelope"`
		Result     []byte `json:"result"`
		FeeChanges []byte `json:"fee_changes"`
		Meta       []byte `json:"meta"`
	} `json:"transactions"`
	// Ledger is set instead of the other fields if the object wraps a ledger object.
	Ledger *ledgerObject `json:"ledger"`
}

// convertLedgerObjects returns a LedgerCloseMeta V0 for each object of text.
func convertLedgerObjects(text []byte) (records [][]byte, err error) {
	for decoder := json.NewDecoder(bytes.NewReader(text)); decoder.More(); {
		object := &ledgerObject{}
		var record []byte
		if err = decoder.Decode(object); object.Ledger != nil {
			object = object.Ledger
		}
		if err == nil {
			record, err = object.encodeMeta()
		}
		if err != nil {
			return nil, fmt.Errorf("ledger object %d: %w", len(records)+1, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// encodeMeta lists the header's upgrades without changes, since a ledger object records none.
func (o *ledgerObject) encodeMeta() ([]byte, error) {
	if o.Header == nil {
		return nil, errors.New(`the field "header" is missing`)
	}
	var header xdr.LedgerHeader
	if err := xdr.SafeUnmarshal(o.Header, &header); err != nil {
		return nil, fmt.Errorf("parse header: %w", err)
	}
	zero := make([]byte, 4)
	record := archive.EncodeHeaderRecord(o.Header)
	if !o.Hash.IsZero() {
		copy(record, o.Hash[:])
	}
	count := binary.BigEndian.AppendUint32(nil, uint32(len(o.Transactions)))
	meta := slices.Concat(zero, record, header.PreviousLedgerHash[:], count)
	for _, transaction := range o.Transactions {
		meta = append(meta, transaction.Envelope...)
	}
	meta = append(meta, count...)
	for _, transaction := range o.Transactions {
		meta = append(append(append(meta, transaction.Result...), transaction.FeeChanges...), transaction.Meta...)
	}
	meta = binary.BigEndian.AppendUint32(meta, uint32(len(header.ScpValue.Upgrades)))
	for _, upgrade := range header.ScpValue.Upgrades {
		meta = append(append(meta, upgrade...), zero...)
	}
	return append(meta, zero...), nil
}
