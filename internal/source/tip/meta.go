package tip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/xdrcursor"
)

// extractInput returns the canonical form of an encoded LedgerCloseMeta, verified
// against its header. If only the header and the set are valid, it has no Results
// and no Meta, since execution needs neither. It retains nothing of meta.
func extractInput(meta []byte) (chain.Ledger, error) {
	if len(meta) > archive.MaxLedgerBytes {
		return chain.Ledger{}, archive.ErrLedgerTooLarge
	}
	ledger, metaErr := ledgermeta.Canonicalize(meta)
	if metaErr == nil {
		return ledger, nil
	}
	if len(meta) == 0 {
		return chain.Ledger{}, errors.New("its meta is empty")
	}
	var headerRecord []byte
	var set xdrcursor.TransactionSet
	cursor := xdrcursor.Cursor(meta)
	if err := xdrcursor.Try(func() { _, headerRecord, set = cursor.ReadMetaStart() }); err != nil {
		return chain.Ledger{}, fmt.Errorf("parse the header and the transaction set in its meta: %w (%w)", err, metaErr)
	}
	ledger, err := archive.NewLedger(bytes.Clone(headerRecord))
	if err != nil {
		return chain.Ledger{}, err
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil || !header.HasTransactions() {
		return ledger, err
	}
	var record []byte
	if set.IsGeneralized {
		record = archive.EncodeGeneralizedRecord(ledger.Sequence, set.XDR)
	} else {
		record = binary.BigEndian.AppendUint32(append(binary.BigEndian.AppendUint32(nil, uint32(ledger.Sequence)), set.XDR...), 0)
	}
	ledger.Transactions, err = archive.VerifyTransactionsRecord(&header, record)
	return ledger, err
}
