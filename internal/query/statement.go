package query

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

const (
	// statementCursorFormat is the last ledger of the statement, the ledger of the next row, and the rows before it in that ledger.
	// Its version changes with the rows of a ledger or their order. The status page reads the first field.
	statementCursorFormat = "%d-%d-%d-v2"
	// maxStatementLedgers ends a page early when its filter matches few rows.
	maxStatementLedgers = 10_000
)

type statementRequest struct {
	account movement.Address // if it is muxed, its ID is a filter
	asset   ledgerview.Asset // empty for all
	memo    string           // empty for all
	isCSV   bool
	limit   int
	// ledgers never includes ledger 1, which has no movements. The opening
	// balances are those of the ledger before it, and the closing ones count as the ledger after it.
	ledgers chain.Range
	// start and skipCount are the ledger of the first row to return, and the rows before it in that ledger.
	start     chain.Sequence
	skipCount int
}

// isComplete reports whether the statement has every movement of its assets, and so opening and closing balances.
func (r *statementRequest) isComplete() bool { return r.memo == "" && !r.account.IsMuxed }

func (r *statementRequest) matches(row *statement.Row) bool {
	return (r.asset == "" || row.Asset == r.asset) && (r.memo == "" || row.Memo == r.memo) &&
		(!r.account.IsMuxed || (row.IsMuxed && row.MuxedID == r.account.MuxedID))
}

// searchStatementLedgers yields ledgers that include those of every matching row, by the most selective index key.
func (h *Handler) searchStatementLedgers(ctx context.Context, r *statementRequest, within chain.Range) iter.Seq2[chain.Sequence, error] {
	switch account, batchSize := r.account.Key, r.limit+1; {
	case r.account.IsMuxed:
		return h.backend.SearchLedgers(ctx, index.NewMuxedKey(account, r.account.MuxedID), within, index.Ascending, batchSize)
	case r.memo != "":
		return h.backend.SearchLedgers(ctx, index.NewMemoKey(account, r.memo), within, index.Ascending, batchSize)
	case r.asset != "" && r.asset != ledgerview.NativeAsset:
		return h.searchAccountLedgers(ctx, account, index.NewEntryKey(ledgerview.EncodeBalanceKey(account, r.asset)), within, index.Ascending, batchSize)
	default:
		return h.searchAccountLedgers(ctx, account, index.NewAccountKey(account), within, index.Ascending, batchSize)
	}
}

// parseMemo returns the form of ledgerview.GetMemo. A hash, which is longer than any text, may also be in hex.
func parseMemo(text string) (string, error) {
	const maxTextBytes = 28
	if hash, err := chain.ParseHash(text); err == nil {
		return base64.StdEncoding.EncodeToString(hash[:]), nil
	}
	encoded := strings.ReplaceAll(text, " ", "+") // a query string decodes a plus as a space
	if hash, err := base64.StdEncoding.Strict().DecodeString(encoded); err == nil && len(hash) == len(chain.Hash{}) {
		return encoded, nil
	}
	if text == "" || len(text) > maxTextBytes {
		return "", newArgumentError("memo is %.80q, expected a text of 1 to %d bytes, an ID, or a hash in hex or base64", text, maxTextBytes)
	}
	return text, nil
}

func (h *Handler) parseStatementRequest(ctx context.Context, request *http.Request) (*statementRequest, error) {
	parameters, err := parseParameters(request, "from", "to", "from_time", "to_time", "asset", "memo", "format", "limit", "cursor")
	if err != nil {
		return nil, err
	}
	parsed := &statementRequest{isCSV: parameters.Get("format") == "csv"}
	if parsed.account, err = movement.ParseAccountAddress(request.PathValue("id")); err == nil && parameters.Has("asset") {
		parsed.asset, err = ledgerview.ParseAsset(parameters.Get("asset"))
	}
	cursor := parameters.Get("cursor")
	switch format := parameters.Get("format"); {
	case err != nil:
		return nil, newArgumentError("%v", err)
	case !slices.Contains([]string{"", "json", "csv"}, format):
		return nil, newArgumentError("format is %.40q, expected json or csv", format)
	case parsed.isCSV && (parameters.Has("limit") || cursor != ""):
		return nil, newArgumentError("format=csv returns the whole statement, so it takes neither limit nor cursor")
	case parameters.Has("memo"):
		if parsed.memo, err = parseMemo(parameters.Get("memo")); err != nil {
			return nil, err
		}
	}
	if parsed.limit, err = parseLimit(parameters, defaultRowCount, maxRowCount); err != nil {
		return nil, err
	}
	from, to, err := parseRange(parameters)
	if err != nil {
		return nil, err
	}
	var cursorLast chain.Sequence
	if cursor != "" {
		if err := scanCursor(cursor, statementCursorFormat, &cursorLast, &parsed.start, &parsed.skipCount); err != nil {
			return nil, err
		} else if to == (ledgerBound{}) {
			to.ledger = cursorLast
		}
	}
	if err := h.requireMeta("a statement"); err != nil {
		return nil, err
	}
	if parsed.ledgers, err = h.resolveStatementRange(ctx, from, to); err != nil {
		return nil, err
	}
	if cursor == "" {
		parsed.start = parsed.ledgers.First - 1
		return parsed, h.checkAccountAssetCase(ctx, parsed.account.Key, parsed.asset, parsed.ledgers.Last)
	}
	if cursorLast != parsed.ledgers.Last || parsed.start < parsed.ledgers.First-1 || parsed.start > cursorLast+1 || parsed.skipCount < 0 {
		return nil, newCursorError(cursor)
	}
	return parsed, nil
}

// resolveStatementRange may return an empty range, for a period in which no ledger closed.
func (h *Handler) resolveStatementRange(ctx context.Context, from, to ledgerBound) (ledgers chain.Range, err error) {
	if ledgers.First, err = h.resolveLowerBound(ctx, from); err == nil {
		ledgers.Last, err = h.resolveLedger(ctx, to)
	}
	if ledgers.First = max(ledgers.First, 2); err == nil && ledgers.First > ledgers.Last+1 {
		err = newArgumentError("the range starts at ledger %d, after its end %d", ledgers.First, ledgers.Last)
	}
	return ledgers, err
}

// findBalanceRows returns the balances of the request's account after a ledger, as
// rows for assets. If assets is nil, they are all that the account holds in the statement's range.
func (h *Handler) findBalanceRows(ctx context.Context, request *statementRequest, rowType movement.Type, sequence chain.Sequence,
	assets []ledgerview.Asset) (rows []statement.Row, err error) {
	found, err := h.findBalanceEntries(ctx, [][32]byte{request.account.Key}, sequence)
	if err != nil {
		return nil, err
	}
	versions, balances := found[request.account.Key], statement.Balances{}
	if rowType == statement.TypeClosingBalance && versions[0].Entry == nil && versions[0].Ledger == 0 {
		return nil, newNotFoundError("account %s does not exist at or before ledger %d", request.account.Unmux(), sequence)
	}
	for _, version := range versions {
		asset := ledgerview.GetBalanceAsset(version.Key)
		balances[asset] = ledgerview.GetBalance(version.Key, version.Entry)
		if rowType == statement.TypeClosingBalance && (version.Entry != nil || version.Ledger >= request.ledgers.First || asset == ledgerview.NativeAsset) {
			assets = append(assets, asset)
		}
	}
	if request.asset != "" && !slices.Contains(assets, request.asset) {
		assets = append(assets, request.asset)
	}
	ledger, err := h.readLedger(ctx, sequence)
	if err != nil {
		return nil, err
	}
	for _, asset := range assets {
		rows = append(rows, statement.Row{Ledger: sequence, CloseTime: ledger.CloseTime, OperationIndex: -1, Type: rowType, Asset: asset, Balance: balances[asset]})
	}
	return rows, nil
}

// rowGroup is the rows of one ledger, or the opening or closing balances.
type rowGroup struct {
	ledger chain.Sequence // as in statementRequest.ledgers
	rows   []statement.Row
}

// readStatement yields the matching rows from request.start on, and ends after
// yielding an error. The rows of a group are valid until the next.
func (h *Handler) readStatement(ctx context.Context, request *statementRequest) iter.Seq2[rowGroup, error] {
	return func(yield func(rowGroup, error) bool) {
		errStopped := errors.New("the caller has stopped")
		err := h.visitStatement(ctx, request, func(sequence chain.Sequence, rows []statement.Row) error {
			if !yield(rowGroup{sequence, slices.DeleteFunc(rows, func(row statement.Row) bool { return !request.matches(&row) })}, nil) {
				return errStopped
			}
			return nil
		})
		if errors.Is(err, statement.ErrUnbalanced) {
			slog.Error("refused a statement", "account", request.account, "error", err)
			err = &apiError{http.StatusInternalServerError, "internal", err.Error()}
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(rowGroup{}, err)
		}
	}
}

type visitRowsFunc func(sequence chain.Sequence, rows []statement.Row) error

func (h *Handler) visitStatement(ctx context.Context, request *statementRequest, visit visitRowsFunc) error {
	remaining := chain.Range{First: max(request.start, request.ledgers.First), Last: request.ledgers.Last}
	if !request.isComplete() {
		return h.visitMovements(ctx, request, remaining, visit, h.newSparseReconciler(ctx, request.account.Key))
	}
	closing, err := h.findBalanceRows(ctx, request, statement.TypeClosingBalance, remaining.Last, nil)
	if err != nil {
		return err
	}
	assets := make([]ledgerview.Asset, len(closing))
	for index := range closing {
		assets[index] = closing[index].Asset
	}
	opening, err := h.findBalanceRows(ctx, request, statement.TypeOpeningBalance, remaining.First-1, assets)
	if err != nil {
		return err
	}
	reconciler := statement.NewReconciler(opening, request.asset)
	if request.start < remaining.First {
		if err := visit(request.start, opening); err != nil {
			return err
		}
	}
	if err := h.visitMovements(ctx, request, remaining, visit, reconciler); err != nil {
		return err
	}
	if err := reconciler.CheckClosing(closing); err != nil {
		return err
	}
	return visit(remaining.Last+1, closing)
}

func (h *Handler) visitMovements(ctx context.Context, request *statementRequest, within chain.Range, visit visitRowsFunc, reconciler *statement.Reconciler) error {
	var rows []statement.Row
	var ledgerCount, rowCount int
	getWindow := func() int { // as many ledgers as the page is likely to need
		if request.isCSV {
			return maxParallelReads
		}
		return max((request.limit-rowCount)*ledgerCount/max(rowCount, 1), 2)
	}
	candidates := h.searchStatementLedgers(ctx, request, within)
	for activity, err := range mapLedgers(ctx, candidates, getWindow, func(ctx context.Context, sequence chain.Sequence) (*statement.Activity, error) {
		return h.readActivity(ctx, request.account.Key, sequence)
	}) {
		if err == nil {
			rows, err = reconciler.AppendRows(rows[:0], activity)
		}
		if err != nil {
			return err
		}
		for index := range rows {
			if request.matches(&rows[index]) {
				rowCount++
			}
		}
		ledgerCount++
		if err := visit(activity.Ledger, rows); err != nil {
			return err
		}
	}
	return nil
}

type statementReply struct {
	Account    string             `json:"account"`
	From       chain.Sequence     `json:"from"`
	To         chain.Sequence     `json:"to"`
	Movements  []statement.Record `json:"movements"`
	NextCursor *string            `json:"next_cursor"`
}

func (h *Handler) serveStatement(ctx context.Context, writer *replyWriter, httpRequest *http.Request) error {
	request, err := h.parseStatementRequest(ctx, httpRequest)
	if err != nil {
		return err
	}
	if ctx = removeTimeout(ctx, httpRequest); request.isCSV {
		header := http.Header{
			"Content-Type":        {"text/csv; charset=utf-8"},
			"Content-Disposition": {fmt.Sprintf(`attachment; filename="statement-%s-%d-%d.csv"`, request.account, request.ledgers.First, request.ledgers.Last)},
		}
		return writeDelimitedStream(writer, httpRequest, header, func(output io.Writer) error { return h.writeStatementCSV(ctx, output, request) })
	}
	reply, err := h.readStatementPage(ctx, request)
	if err == nil {
		writeJSON(encodedWriter{writer}, http.StatusOK, reply)
	}
	return err
}

func (h *Handler) readStatementPage(ctx context.Context, request *statementRequest) (*statementReply, error) {
	reply := &statementReply{Account: request.account.String(), From: request.ledgers.First, To: request.ledgers.Last, Movements: []statement.Record{}}
	formatter, ledgerCount := statement.NewFormatter(request.account), 0
	start, deadline := time.Now(), time.Time{}
	for group, err := range h.readStatement(ctx, request) {
		if err != nil {
			return nil, err
		}
		if deadline.IsZero() { // Each page looks up the balances first, so it scans for longer where that is slow.
			deadline = time.Now().Add(min(max(3*time.Since(start), h.options.RequestTimeout/2), 2*h.options.RequestTimeout))
		}
		next := 0
		if group.ledger == request.start {
			next = request.skipCount
		}
		for ledgerCount++; next < len(group.rows) && len(reply.Movements) < request.limit; next++ {
			reply.Movements = append(reply.Movements, formatter.FormatRecord(&group.rows[next]))
		}
		if next < len(group.rows) {
			reply.NextCursor = new(fmt.Sprintf(statementCursorFormat, reply.To, group.ledger, next))
			break
		}
		if group.ledger <= reply.To && (ledgerCount >= maxStatementLedgers || time.Now().After(deadline)) {
			reply.NextCursor = new(fmt.Sprintf(statementCursorFormat, reply.To, group.ledger+1, 0))
			break
		}
	}
	return reply, nil
}

// writeStatementCSV writes whole blocks, so that an error within the first can still be the reply.
func (h *Handler) writeStatementCSV(ctx context.Context, output io.Writer, request *statementRequest) error {
	formatter, text := statement.NewFormatter(request.account), statement.AppendCSVHeader(nil)
	for group, err := range h.readStatement(ctx, request) {
		for index := 0; err == nil && index < len(group.rows); index++ {
			if text = formatter.AppendCSV(text, &group.rows[index]); len(text) >= writeBlockBytes {
				_, err = output.Write(text)
				text = text[:0]
			}
		}
		if err != nil {
			return err
		}
	}
	_, err := output.Write(text)
	return err
}
