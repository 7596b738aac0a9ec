package query

import (
	"fmt"
	"math/big"

	"ledgersync/internal/stellar/chain"
)

// getCursorFormat returns the format of the last ledger of the statement, the ledger of the next row, and the rows before it in
// that ledger. Its version changes with the rows of a ledger or their order. The status page reads the first field.
func (r *statementRequest) getCursorFormat() string {
	switch {
	case r.isToken(): // It also has the fields firstUnsummed and tokenBalance, so that no page repeats the sum of an earlier one.
		return "%d-%d-%d-v6-%d.%d"
	case r.isComplete() && !r.addsRedemptions():
		return "%d-%d-%d-v2"
	}
	return "%d-%d-%d-v5"
}

// parseCursor sets the position of r, which must be within r.ledgers.
func (r *statementRequest) parseCursor(cursor string) (err error) {
	var last chain.Sequence
	content, fields := cursor, []any{&last, &r.start, &r.skipCount}
	if r.isToken() {
		fields = append(fields, &r.firstUnsummed, r.tokenBalance)
		if content, err = removeCursorChecksum(cursor, formatTokenSubject(r.token, r.account)); err != nil {
			return err
		}
	}
	if err := scanCursor(content, r.getCursorFormat(), fields...); err != nil {
		return err
	}
	isValid := last == r.ledgers.Last && r.start >= r.ledgers.First-1 && r.start <= last+1 && r.skipCount >= 0 &&
		r.firstUnsummed >= 1 && r.firstUnsummed <= r.getRemainingLedgers().First
	if !isValid {
		return newCursorError(cursor)
	}
	return nil
}

// formatCursor returns the cursor of the row that follows skipCount rows of the group of ledger. tokenBalance is that before the group.
func (r *statementRequest) formatCursor(ledger chain.Sequence, skipCount int, tokenBalance *big.Int) *string {
	fields := []any{r.ledgers.Last, max(ledger, r.ledgers.First-1), skipCount}
	if !r.isToken() {
		return new(fmt.Sprintf(r.getCursorFormat(), fields...))
	}
	cursor := fmt.Sprintf(r.getCursorFormat(), append(fields, ledger, tokenBalance)...)
	return new(appendCursorChecksum(cursor, formatTokenSubject(r.token, r.account)))
}

// getRemainingLedgers returns the ledgers with the movements from the position on.
func (r *statementRequest) getRemainingLedgers() chain.Range {
	return chain.Range{First: max(r.start, r.ledgers.First), Last: r.ledgers.Last}
}
