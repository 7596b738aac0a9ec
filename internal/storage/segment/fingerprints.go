package segment

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// addAbsentFingerprints computes the fingerprints that an earlier release has not stored.
func (r *Reader) addAbsentFingerprints() error {
	receipt := &r.info.Receipt
	if !receipt.LacksFingerprints() {
		return nil
	}
	rows, err := r.readLedgerRows(receipt.Range)
	receipt.Fingerprints = listFingerprints(rows)
	return err
}

// listFingerprints returns chain.Receipt.Fingerprints for the encoded rows of a ledger table.
func listFingerprints(rows []byte) (fingerprints []byte) {
	for row := range slices.Chunk(rows, ledgerRowBytes) {
		fingerprints = append(fingerprints, chain.GetFingerprint(parseLedgerRow(row).RunningDigest))
	}
	return fingerprints
}
