package rerun

import (
	"strings"

	"ledgersync/internal/stellar/chain"
)

// SkipReason says why a transaction could be neither confirmed nor refuted.
type SkipReason string

// Reasons to skip a transaction.
const (
	SkipSoroban        SkipReason = "soroban"          // the engine does not execute contracts
	SkipNoSnapshot     SkipReason = "no_snapshot"      // it precedes the first snapshot of an archive
	SkipOrderBook      SkipReason = "order_book"       // it read offers or pools that the record lacks
	SkipUnrecorded     SkipReason = "unrecorded_entry" // it read an entry whose value the record lacks
	SkipInflationVotes SkipReason = "inflation_votes"  // it read the votes of all accounts
	SkipPreviousHeader SkipReason = "previous_header"  // its ledger has an upgrade, and the values before that are not recorded
	SkipLaterRules     SkipReason = "later_rules"      // it depends on frozen keys or work limits of protocol 26 or later
	SkipAfterMismatch  SkipReason = "after_mismatch"   // an earlier mismatch left the state of an archive unknown
)

// Mismatch is a difference between the record and the engine's output.
type Mismatch struct {
	Path        string         `json:"path"`
	Ledger      chain.Sequence `json:"ledger"`
	Transaction string         `json:"transaction,omitempty"` // its hash, if the difference lies in one transaction
	Detail      string         `json:"detail"`
}

// Deviation is a ledger that a development build of stellar-core closed by other rules than any release.
// The ledger is closed by that build's rules, and then counts like any other.
type Deviation struct {
	Path   string         `json:"path"`
	Ledger chain.Sequence `json:"ledger"`
	Detail string         `json:"detail"`
}

// Report counts what matched. Every transaction is matched, skipped, or in a ledger that has a mismatch.
type Report struct {
	Ledgers int `json:"ledgers"`
	// HeaderHashesMatched counts ledgers that were closed with complete state.
	HeaderHashesMatched int `json:"header_hashes_matched"`
	TransactionsMatched int `json:"transactions_matched"`
	// TransactionsMatchedWithDefaults counts those matches that read a default in place of an unrecorded entry.
	TransactionsMatchedWithDefaults int                `json:"transactions_matched_with_defaults"`
	TransactionsSkipped             int                `json:"transactions_skipped"`
	SkipReasons                     map[SkipReason]int `json:"skip_reasons"`
	// OperationsMatched counts the operations of successful matched transactions, by name and protocol.
	OperationsMatched map[string]map[uint32]int `json:"operations_matched"`
	Deviations        []Deviation               `json:"development_build_ledgers"`
	Mismatches        []Mismatch                `json:"mismatches"`
}

// NewReport returns an empty report whose lists and maps are not nil.
func NewReport() *Report {
	return &Report{SkipReasons: map[SkipReason]int{}, OperationsMatched: map[string]map[uint32]int{}, Deviations: []Deviation{}, Mismatches: []Mismatch{}}
}

func (r *Report) addSkip(reason SkipReason) {
	r.TransactionsSkipped++
	r.SkipReasons[reason]++
}

func (r *Report) addMatch(t *transaction, version uint32) {
	if r.TransactionsMatched++; !t.isSuccessful() {
		return
	}
	for index := range t.parsed.Operations {
		name := strings.TrimPrefix(t.parsed.Operations[index].Type.String(), "OperationType")
		if r.OperationsMatched[name] == nil {
			r.OperationsMatched[name] = map[uint32]int{}
		}
		r.OperationsMatched[name][version]++
	}
}
