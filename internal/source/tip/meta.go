package tip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// extractInput returns the canonical form of an encoded LedgerCloseMeta, verified
// against its header. If only the header and the set are valid, it has no Results
// and no Meta, since execution needs neither. It retains nothing of meta.
func extractInput(meta []byte) (chain.Ledger, error) {
	if ledger, err := ledgermeta.Canonicalize(meta); err == nil {
		return ledger, nil
	}
	const wordBytes = 4
	if len(meta) < wordBytes {
		return chain.Ledger{}, errors.New("its meta is empty")
	}
	// Every version starts with the header and the set; from version 1 an extension precedes them.
	version, rest := binary.BigEndian.Uint32(meta), meta[wordBytes:]
	if _, known := (xdr.LedgerCloseMeta{}).ArmForSwitch(int32(version)); !known {
		return chain.Ledger{}, fmt.Errorf("its meta has the unknown version %d", version)
	}
	if version > 0 {
		extension, err := xdr.LedgerCloseMetaExtView(rest).Raw()
		if err != nil {
			return chain.Ledger{}, fmt.Errorf("parse the extension of its meta: %w", err)
		}
		rest = rest[len(extension):]
	}
	headerRecord, err := xdr.LedgerHeaderHistoryEntryView(rest).Raw()
	if err != nil {
		return chain.Ledger{}, fmt.Errorf("parse its header: %w", err)
	}
	rest = rest[len(headerRecord):]
	ledger, err := archive.NewLedger(bytes.Clone(headerRecord))
	if err != nil {
		return chain.Ledger{}, err
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil || !header.HasTransactions() {
		return ledger, err
	}
	var set, record []byte
	if version == 0 {
		set, err = xdr.TransactionSetView(rest).Raw()
		record = binary.BigEndian.AppendUint32(make([]byte, 0, len(set)+2*wordBytes), uint32(ledger.Sequence))
		record = binary.BigEndian.AppendUint32(append(record, set...), 0)
	} else {
		set, err = xdr.GeneralizedTransactionSetView(rest).Raw()
		record = archive.EncodeGeneralizedRecord(ledger.Sequence, set)
	}
	if err != nil {
		return chain.Ledger{}, fmt.Errorf("parse its transaction set: %w", err)
	}
	ledger.Transactions, err = archive.VerifyTransactionsRecord(&header, record)
	return ledger, err
}
