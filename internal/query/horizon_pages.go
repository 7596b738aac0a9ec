package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"sync"

	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

const (
	// maxUnindexedLedgers is the longest range that is read without asking the index which of its ledgers have transactions.
	maxUnindexedLedgers = 8
	// knownAccountCount bounds derivedCaches.knownAccounts.
	knownAccountCount = 1 << 14
	// operationCacheDivisor is the query memory over the capacity of derivedCaches.operations.
	operationCacheDivisor = 8
	// recordExpansion is the memory of a page over that of its records, which includes the JSON of the largest.
	recordExpansion = 2
)

var horizonRoles = map[horizon.Collection]index.Role{
	horizon.Transactions: index.RoleTransaction, horizon.Operations: index.RoleOperation, horizon.Payments: index.RolePayment,
}

// searchHorizonLedgers yields, in the order of selection, the ledgers up to last that may have its records.
func (h *Handler) searchHorizonLedgers(ctx context.Context, selection *horizon.Selection, last chain.Sequence, expectedCount int,
) iter.Seq2[chain.Sequence, error] {
	within, order := selection.GetLedgers(last), index.Ascending
	if selection.IsDescending {
		order = index.Descending
	}
	if selection.Account != nil && within.Count() > 0 {
		key := index.NewParticipantKey(*selection.Account, horizonRoles[selection.Collection], selection.IncludesFailed)
		return h.backend.SearchLedgers(ctx, key, within, order, expectedCount+1)
	}
	return func(yield func(chain.Sequence, error) bool) {
		if selection.Collection != horizon.Ledgers && within.Count() > maxUnindexedLedgers {
			networkID, err := h.getNetworkID()
			if err != nil {
				yield(0, err)
				return
			}
			// Each transaction has a fee event of the native asset's contract.
			key := index.NewContractKey(ledgerview.NativeAsset.ComputeContractID(networkID))
			h.backend.SearchLedgers(ctx, key, within, order, expectedCount+1)(yield)
			return
		}
		for offset := range chain.Sequence(within.Count()) {
			sequence := within.First + offset
			if selection.IsDescending {
				sequence = within.Last - offset
			}
			if !yield(sequence, nil) {
				return
			}
		}
	}
}

// convertLedger returns the records of all transactions of stored.
func (h *Handler) convertLedger(stored *reader.Ledger) (*horizon.Ledger, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	transactions, err := stored.GetTransactions(networkID)
	content := horizon.LedgerContent{Sequence: stored.Sequence, CloseTime: stored.CloseTime, Header: stored.Header, Transactions: transactions}
	return horizon.NewLedger(content, networkID), err
}

// convertTransactions returns the records of some transactions of the ledger sequence.
func (h *Handler) convertTransactions(sequence chain.Sequence, transactions ...reader.Transaction) (*horizon.Ledger, error) {
	content := horizon.LedgerContent{Sequence: sequence, Transactions: make([]ledgerview.Transaction, len(transactions))}
	for transactionIndex := range transactions {
		content.CloseTime = transactions[transactionIndex].CloseTime
		content.Transactions[transactionIndex] = transactions[transactionIndex].Transaction
	}
	networkID, err := h.getNetworkID()
	return horizon.NewLedger(content, networkID), err
}

// readHorizonLedger reads the part of a ledger that selection needs.
func (h *Handler) readHorizonLedger(ctx context.Context, selection *horizon.Selection, sequence chain.Sequence) (*horizon.Ledger, error) {
	part, isPartial := selection.SelectTransactions()
	if !isPartial {
		stored, err := h.readLedger(ctx, sequence)
		if err != nil {
			return nil, err
		}
		return h.convertLedger(stored)
	}
	if err := reserveMemory(ctx, 0); err != nil {
		return nil, err
	}
	ledger, err := h.readLedgerPart(ctx, sequence, part)
	if err != nil || !ledger.LacksMeta(selection) {
		return ledger, err
	}
	part.MetaScope = ledgerview.MetaOfAll
	return h.readLedgerPart(ctx, sequence, part)
}

func (h *Handler) readLedgerPart(ctx context.Context, sequence chain.Sequence, part ledgerview.Selection) (*horizon.Ledger, error) {
	excerpt, err := h.backend.ReadExcerpt(ctx, sequence, part)
	if err != nil {
		return nil, err
	}
	return h.convertTransactions(sequence, excerpt.Transactions...)
}

// recordScan reads the records of a selection in order, up to a limit.
type recordScan struct {
	// Selection is the records that remain.
	horizon.Selection
	remainingCount int
}

// visitLedger passes the records of ledger to visit until that returns false, and reports whether the scan continues.
func (s *recordScan) visitLedger(ledger *horizon.Ledger, visit func(*horizon.Record) bool) (bool, error) {
	for record, err := range ledger.ListRecords(s.Selection) {
		if err != nil {
			return false, err
		}
		s.Advance(record.ID)
		s.remainingCount--
		if !visit(record) || s.remainingCount == 0 {
			return false, nil
		}
	}
	s.AdvancePastLedger(ledger.Sequence)
	return true, nil
}

// scanRecords passes the records up to the ledger last to visit, until that returns false. After an error, scan has the remaining ones.
func (h *Handler) scanRecords(ctx context.Context, scan *recordScan, last chain.Sequence, visit func(*horizon.Record) bool) error {
	selection, initialCount, ledgerCount := scan.Selection, scan.remainingCount, 0
	if initialCount == 0 {
		return nil
	}
	// It reads as many ledgers at once as the remaining records are likely to need.
	getWindow := func() int { return scan.remainingCount * ledgerCount / max(initialCount-scan.remainingCount, 1) }
	cache := h.getCaches().operations
	read := func(ctx context.Context, sequence chain.Sequence) (*horizon.Ledger, error) {
		if cached := cache.GetLedger(&selection, sequence); cached != nil {
			return cached, nil
		}
		return h.readHorizonLedger(ctx, &selection, sequence)
	}
	for ledger, err := range mapLedgers(ctx, h.searchHorizonLedgers(ctx, &selection, last, initialCount), getWindow, read) {
		if err != nil {
			return err
		}
		ledgerCount++
		var visited []*horizon.Record
		isContinued, err := scan.visitLedger(ledger, func(record *horizon.Record) bool {
			visited = append(visited, record)
			return visit(record)
		})
		if !isContinued {
			return err
		}
		cache.AddRecords(&selection, ledger, visited)
	}
	if selection.IsDescending {
		scan.AdvancePastLedger(horizon.FirstLedger)
	} else {
		scan.AdvancePastLedger(last)
	}
	return nil
}

// appendRecords appends the records up to the ledger last, within the memory of the request.
func (h *Handler) appendRecords(ctx context.Context, records []*horizon.Record, scan *recordScan, last chain.Sequence,
) ([]*horizon.Record, error) {
	var previous *horizon.Record
	var sizeBytes int
	for _, record := range records {
		sizeBytes += record.GetMemoryBytes(previous)
		previous = record
	}
	var memoryError error
	err := h.scanRecords(ctx, scan, last, func(record *horizon.Record) bool {
		sizeBytes += record.GetMemoryBytes(previous)
		previous = record
		records = append(records, record)
		memoryError = reserveMemory(ctx, recordExpansion*int64(sizeBytes))
		return memoryError == nil
	})
	return records, cmp.Or(err, memoryError)
}

// checkDescendingCursor refuses a cursor that a node which is further along the tip may have issued,
// since the page would skip the ledgers between the watermark and that cursor.
func (h *Handler) checkDescendingCursor(ctx context.Context, page *horizon.PageRequest) error {
	sequence := page.IDs.Last.GetLedger()
	if !page.IsDescending || page.Ledger != nil || page.IDs.Last == horizon.MaxID || sequence <= h.backend.GetReportedLedger() {
		return nil
	}
	end, err := h.backend.FindHistoryEnd(ctx)
	watermark := end.Watermark.Ledger
	if err == nil && end.IsFollowing && sequence > watermark && sequence-watermark <= maxReadyLagLedgers {
		return horizon.NewStaleProblem(fmt.Sprintf("the watermark is %d, and the cursor is in ledger %d", watermark, sequence))
	}
	return err
}

// resolveFilters applies the parts of page that depend on the node, and returns a 404 for a ledger or a transaction that does not exist.
func (h *Handler) resolveFilters(ctx context.Context, page *horizon.PageRequest) error {
	if err := h.checkDescendingCursor(ctx, page); err != nil {
		return err
	}
	if page.IsCursorNow {
		if err := h.resolveNow(ctx, page); err != nil {
			return err
		}
	}
	if page.Ledger != nil {
		return h.requireHorizonLedger(ctx, *page.Ledger)
	}
	if page.Transaction == nil {
		return nil
	}
	found, err := h.findHorizonTransaction(ctx, *page.Transaction)
	if err == nil {
		page.IDs = page.IDs.Intersect(horizon.NewTransactionRange(found.Ledger, found.Index))
	}
	return err
}

// resolveNow replaces the cursor "now". An ascending page starts at the watermark of the request's start, and
// so has the ledgers that confirmEndOfHistory waits for. The JavaScript SDK sends "now" again after 15 s without a record.
func (h *Handler) resolveNow(ctx context.Context, page *horizon.PageRequest) error {
	start, err := h.backend.GetWatermark(ctx)
	if err != nil {
		return err
	}
	end, err := h.confirmEndOfHistory(ctx)
	if page.IsDescending {
		page.ResolveNow(end.Watermark.Ledger)
	} else {
		page.ResolveNow(start.Watermark.Ledger)
	}
	return err
}

// requireHistory returns a 404 if account, unless that is nil, is no participant of any transaction.
func (h *Handler) requireHistory(ctx context.Context, account *[32]byte) error {
	knownAccounts := h.getCaches().knownAccounts
	if account == nil || knownAccounts.Contains(*account) {
		return nil
	}
	// The event of an asset contract makes an account the participant of a payment alone.
	// Payments go first, since an index that is being rebuilt after an upgrade answers only for them.
	selection := horizon.NewSelection(horizon.Payments)
	selection.Account = account
	selection.IncludesFailed = true
	records, _, err := h.readPage(ctx, selection, 1)
	if err == nil && len(records) == 0 {
		selection.Collection = horizon.Transactions
		records, _, err = h.readPage(ctx, selection, 1)
	}
	if err != nil {
		return err
	}
	if len(records) == 0 {
		return horizon.ErrNotFound
	}
	knownAccounts.Add(*account, struct{}{})
	return nil
}

// readPage returns limit records, or fewer if history ends there, and the last ledger that it considered.
// It needs a quorum only if a ledger above those that the store knows could change the page.
func (h *Handler) readPage(ctx context.Context, selection horizon.Selection, limit int,
) (records []*horizon.Record, last chain.Sequence, err error) {
	scan := &recordScan{selection, limit}
	last = h.backend.GetReportedLedger()
	isBounded := selection.IDs.IsEmpty() || selection.IDs.Last.GetLedger() <= last
	if isBounded || !selection.IsDescending {
		records, err = h.appendRecords(ctx, nil, scan, last)
		if err != nil || isBounded || scan.remainingCount == 0 {
			return records, last, err
		}
	}
	end, lagError := h.confirmEndOfHistory(ctx)
	if _, isStale := errors.AsType[*horizon.Problem](lagError); lagError != nil && !isStale {
		return nil, 0, lagError
	}
	last = end.Watermark.Ledger
	isBounded = selection.IDs.Last.GetLedger() <= last
	if lagError != nil && !isBounded && selection.IsDescending {
		return nil, 0, lagError
	}
	records, err = h.appendRecords(ctx, records, scan, last)
	if err == nil && !isBounded && scan.remainingCount > 0 {
		err = lagError
	}
	return records, last, err
}

// pageRemainder is the resume point of a page: the records that a slow client has yet to get.
type pageRemainder struct {
	scan         recordScan
	last         chain.Sequence
	writtenCount int
}

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (h *Handler) serveHorizonPage(ctx context.Context, writer *replyWriter, request *http.Request, collection horizon.Collection) error {
	base := horizon.GetBaseURL(request)
	if remainder, isResumed := writer.resumePoint.(pageRemainder); isResumed {
		records, err := h.appendRecords(ctx, nil, new(remainder.scan), remainder.last)
		if err != nil {
			return err
		}
		return writeRecords(writer, base, records, remainder)
	}
	page, err := horizon.ParsePageRequest(request, collection)
	if err == nil {
		err = h.resolveFilters(ctx, page)
	}
	if err != nil {
		return err
	}
	records, last, err := h.readPage(ctx, page.Selection, page.Limit)
	if err == nil && len(records) == 0 {
		err = h.requireHistory(ctx, page.Account)
	}
	if err != nil {
		return err
	}
	_, _ = writer.Write(page.AppendPageStart(nil, base, horizon.GetRoutePath(request), request.Form, records)) // writer keeps the error
	return writeRecords(writer, base, records, pageRemainder{scan: recordScan{page.Selection, len(records)}, last: last})
}

// writeRecords writes the records that remainder selects, and the end of their page.
func writeRecords(writer *replyWriter, base horizon.BaseURL, records []*horizon.Record, remainder pageRemainder) error {
	buffer := recordBuffers.Get().(*[]byte)
	defer recordBuffers.Put(buffer)
	for _, record := range records {
		writer.setResumePoint(remainder)
		*buffer = (*buffer)[:0]
		if remainder.writtenCount > 0 {
			*buffer = append(*buffer, ',')
		}
		*buffer = record.AppendJSON(*buffer, base)
		if err := writer.writeStored(*buffer); err != nil {
			return err
		}
		remainder.scan.Advance(record.ID)
		remainder.scan.remainingCount--
		remainder.writtenCount++
	}
	return writer.writeStored([]byte(horizon.PageEnd))
}
