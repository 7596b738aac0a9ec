package checker

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgersync/internal/stellar/chain"
)

// CountDataQueries counts the requests for stitched ledgers, past accounts and archive files that
// were sent from start to end to other endpoints than excluded, and those of them without an answer.
func CountDataQueries(history []*Operation, start, end time.Time, excluded []string) (queryCount, failedCount int) {
	var stitched chain.Sequence
	for _, operation := range history {
		if operation.Returned < start.Sub(clockStart) {
			stitched = max(stitched, operation.AtLeast)
		}
	}
	for _, operation := range history {
		if operation.Invoked < start.Sub(clockStart) || operation.Invoked > end.Sub(clockStart) || slices.Contains(excluded, operation.Endpoint) {
			continue
		}
		if ledger := operation.getRequestedLedger(); ledger > 0 && ledger <= stitched {
			if queryCount++; !operation.isAnswered() {
				failedCount++
			}
		}
	}
	return queryCount, failedCount
}

// getRequestedLedger returns the ledger that the request names, or 0.
func (o *Operation) getRequestedLedger() chain.Sequence {
	digits, base := "", 10
	switch o.Kind {
	case kindLedger:
		digits = strings.TrimPrefix(o.Request, "/v1/ledgers/")
	case kindAccount:
		_, digits, _ = strings.Cut(o.Request, "?ledger=")
	case kindArchiveFile:
		digits, _, _ = strings.Cut(o.Request[strings.LastIndexByte(o.Request, '-')+1:], ".")
		base = 16
	}
	ledger, _ := strconv.ParseUint(digits, base, 32)
	return chain.Sequence(ledger)
}
