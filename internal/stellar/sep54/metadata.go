package sep54

import (
	"fmt"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/xdrcursor"
)

// GetObjectMetadata returns the user-defined metadata of the object with records, its LedgerCloseMeta.
// writerVersion stands for the versions of both stellar-core and Galexie, which have not produced it.
func (c Config) GetObjectMetadata(records [][]byte, writerVersion string) (map[string]string, error) {
	first, err := readHeader(records[0])
	if err != nil {
		return nil, err
	}
	last, err := readHeader(records[len(records)-1])
	if err != nil {
		return nil, err
	}
	return map[string]string{
		"start-ledger": fmt.Sprint(uint32(first.Sequence)), "start-ledger-close-time": fmt.Sprint(first.CloseTime),
		"end-ledger": fmt.Sprint(uint32(last.Sequence)), "end-ledger-close-time": fmt.Sprint(last.CloseTime),
		"protocol-version": fmt.Sprint(last.Version), "network-passphrase": c.NetworkPassphrase, "compression-type": "zstd",
		"core-version": writerVersion, "version": writerVersion,
	}, nil
}

func readHeader(meta []byte) (archive.Header, error) {
	var record []byte
	cursor := xdrcursor.Cursor(meta)
	if err := xdrcursor.Try(func() { _, record, _ = cursor.ReadMetaStart() }); err != nil {
		return archive.Header{}, fmt.Errorf("parse the header in a LedgerCloseMeta: %w", err)
	}
	return archive.ParseHeader(record)
}
