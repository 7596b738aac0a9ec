package query

import (
	"context"
	"fmt"
	"math"
	"net/url"
	"strings"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// This file pages the lists of past state: holders, offers, data entries, claimable balances and tokens.

// statePage is the request for one page of the state after a ledger.
type statePage struct {
	ledger chain.Sequence
	limit  int
	// cursor is the ledger, so that all pages describe one state while the watermark moves, and position. Both are empty for the first page.
	cursor, position string
	// subject is set if the position has sums.
	subject string
}

// parseStatePage reads the parameters ledger, at, limit and cursor.
func (h *Handler) parseStatePage(ctx context.Context, parameters url.Values, maxLimit int) (page statePage, err error) {
	if page.limit, err = parseLimit(parameters, defaultRowCount, maxLimit); err != nil {
		return page, err
	}
	var cursorLedger chain.Sequence
	if page.cursor = parameters.Get("cursor"); page.cursor != "" {
		var ledgerText string
		ledgerText, page.position, _ = strings.Cut(page.cursor, "-")
		if cursorLedger, err = parseSequence("cursor", ledgerText); err != nil || page.position == "" {
			return page, newCursorError(page.cursor)
		}
		if !parameters.Has("ledger") && !parameters.Has("at") {
			parameters.Set("ledger", ledgerText)
		}
	}
	if page.ledger, err = h.resolveStateLedger(ctx, parameters); err == nil && page.cursor != "" && cursorLedger != page.ledger {
		return page, newCursorError(page.cursor)
	}
	return page, err
}

// setSubject makes the cursors of p valid only for the sums of subject. It precedes the use of the position.
func (p *statePage) setSubject(subject string) error {
	if p.subject = subject; p.cursor == "" {
		return nil
	}
	content, err := removeCursorChecksum(p.cursor, subject)
	_, p.position, _ = strings.Cut(content, "-")
	return err
}

// scanPosition reads the fields of a position that was printed with format. It leaves them unchanged for the first page.
func (p *statePage) scanPosition(format string, fields ...any) error {
	if p.cursor != "" && scanCursor(p.position, format, fields...) != nil {
		return newCursorError(p.cursor)
	}
	return nil
}

// formatCursor returns the cursor of the next page, or nil if isLast.
func (p *statePage) formatCursor(isLast bool, format string, fields ...any) *string {
	if isLast {
		return nil
	}
	cursor := fmt.Sprint(p.ledger, "-", fmt.Sprintf(format, fields...))
	if p.subject != "" {
		cursor = appendCursorChecksum(cursor, p.subject)
	}
	return &cursor
}

// scanCursor reads the fields of a cursor that was printed with format.
func scanCursor(text, format string, fields ...any) error {
	if _, err := fmt.Sscanf(text+"\n", format+"\n", fields...); err != nil {
		return newCursorError(text)
	}
	return nil
}

// readBatchFunc reads the next batchSize candidates of a list, and returns how many rows they gave, at most about maxRows.
// After an error it must have changed nothing.
type readBatchFunc func(ctx context.Context, batchSize, maxRows int) (rowCount int, isLast bool, err error)

const (
	// maxFirstBatchSize keeps the first batch of a long page well within the request timeout.
	maxFirstBatchSize = 2048
	// unlimitedRows is the limit of a page that only the time ends.
	unlimitedRows = math.MaxInt
)

// readBatches calls readBatch until the list ends, the page has limit rows, or h.pageDuration has passed.
// Any number of candidates may give no row, so each batch takes about as long as all before it.
func (h *Handler) readBatches(ctx context.Context, limit int, readBatch readBatchFunc) (isLast bool, _ error) {
	deadline := time.Now().Add(h.pageDuration)
	for searchedCount := 0; limit > 0 && !isLast && (searchedCount == 0 || !isPageExpired(ctx, deadline)); {
		batchContext, batchSize := ctx, min(max(min(limit, maxFirstBatchSize), searchedCount), maxRowCount)
		if searchedCount == 0 && (limit <= maxBulkReads || limit == unlimitedRows) {
			// A small first batch has no timeout, so that the page always advances.
			batchContext, batchSize = removeTimeout(ctx), min(batchSize, maxBulkReads)
		}
		rowCount, isEnd, err := readBatch(batchContext, batchSize, limit)
		if err != nil && searchedCount > 0 && ctx.Err() != nil {
			expirePage(ctx)
			break
		} else if err != nil {
			return false, err
		}
		limit, searchedCount, isLast = limit-rowCount, searchedCount+batchSize, isEnd
	}
	return isLast, nil
}

// readMemberPage returns the rows that describe gives for a page of the entries of list, and the next cursor.
func readMemberPage[Row any](ctx context.Context, h *Handler, page statePage, list index.List,
	describe func(context.Context, []entryVersion) ([]Row, error),
) (rows []Row, nextCursor *string, _ error) {
	const positionFormat = "%x"
	var after uint64
	if err := page.scanPosition(positionFormat, &after); err != nil {
		return nil, nil, err
	}
	isLast, err := h.readBatches(ctx, page.limit, func(ctx context.Context, batchSize, maxRows int) (int, bool, error) {
		versions, next, err := h.readMembers(ctx, list, after, page.ledger, min(batchSize, maxRows))
		if err != nil {
			return 0, false, err
		}
		described, err := describe(ctx, versions)
		if err != nil {
			return 0, false, err
		}
		rows, after = append(rows, described...), next
		return len(described), next == 0, nil
	})
	return rows, page.formatCursor(isLast, positionFormat, after), err
}

// readMembers is Backend.ReadMembers within the memory of the request.
func (h *Handler) readMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit int) (
	versions []entryVersion, next uint64, _ error,
) {
	if err := reserveMemory(ctx, 0); err != nil {
		return nil, 0, err
	}
	return h.backend.ReadMembers(ctx, list, after, asOf, limit, limitParallelReads(ctx, maxBulkReads))
}

// hasMembers reports whether list has a member after ledger asOf. Any number of pages may be empty.
func (h *Handler) hasMembers(ctx context.Context, list index.List, asOf chain.Sequence) (bool, error) {
	var after uint64
	for limit := 1; ; limit = min(2*limit, maxFirstBatchSize) {
		count, next, err := h.countPageMembers(ctx, list, after, asOf, limit)
		if err != nil || count > 0 || next == 0 {
			return count > 0, err
		}
		after = next
	}
}

// countPageMembers confirms the entries of one page of list against their ledgers. An address is a member from its first event on.
func (h *Handler) countPageMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit int) (
	count int, next uint64, _ error,
) {
	if list.HasAddresses() {
		candidates, next, err := h.backend.SearchMembers(ctx, list, after, asOf, limit)
		return len(candidates), next, err
	}
	versions, next, err := h.readMembers(ctx, list, after, asOf, limit)
	return len(versions), next, err
}
