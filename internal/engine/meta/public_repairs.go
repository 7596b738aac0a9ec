package meta

import (
	"crypto/sha256"
	_ "embed" // public_repairs.txt
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/stellar/chain"
)

// publicRepairs has a line for each of the 478 entries that the public network's upgrade to protocol 24 repaired: the first
// 6 bytes of the SHA-256 of the repaired LedgerEntry after its lastModifiedLedgerSeq, and that ledger.
// journal/bugs/m-z-9-restored-repairs.md names the source.
//
//go:embed public_repairs.txt
var publicRepairs string

// findListedRepairs returns the elements of restored that publicRepairs lists.
func findListedRepairs(restored []restoredEntry) (listed []restoredEntry) {
	for _, entry := range restored {
		digest := sha256.Sum256(entry.value[entryDataOffset:])
		if _, rest, isListed := strings.Cut(publicRepairs, fmt.Sprintf("%x ", digest[:6])); isListed {
			_, _ = fmt.Sscan(rest, &entry.candidates.First) // A test checks the table.
			entry.candidates.Last = entry.candidates.First
			listed = append(listed, entry)
		}
	}
	return listed
}

// listPublicRepairLedgers returns the distinct ledgers of publicRepairs in ascending order.
func listPublicRepairLedgers() (ledgers []chain.Sequence) {
	for line := range strings.Lines(publicRepairs) {
		var ledger chain.Sequence
		_, _ = fmt.Sscan(line, new(string), &ledger) // A test checks the table.
		ledgers = append(ledgers, ledger)
	}
	slices.Sort(ledgers)
	return slices.Compact(ledgers)
}
