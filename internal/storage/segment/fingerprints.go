package segment

import (
	"slices"

	"ledgersync/internal/stellar/chain"
)

// needsFingerprints reports whether any meta of a segment with provenance came from a meta source.
func needsFingerprints(provenance []chain.Provenance) bool {
	return slices.ContainsFunc(provenance, func(run chain.Provenance) bool {
		return run.Method == chain.MethodProvenMeta || run.Method == chain.MethodTrustedMeta
	})
}

// listFingerprints returns chain.Receipt.Fingerprints for the encoded rows of a ledger table.
func listFingerprints(rows []byte) (fingerprints []byte) {
	for row := range slices.Chunk(rows, ledgerRowBytes) {
		fingerprints = append(fingerprints, chain.GetFingerprint(parseLedgerRow(row).RunningDigest))
	}
	return fingerprints
}
