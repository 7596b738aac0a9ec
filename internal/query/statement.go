package query

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// maxStatementLedgers ends a page early when its filter matches few rows.
const maxStatementLedgers = 10_000

type statementRequest struct {
	account movement.Address // if it is muxed, its ID is a filter
	// assetOrToken is zero for all assets.
	assetOrToken
	memo   string  // empty for all
	memoID *uint64 // the value of memo, if that is the decimal form of a muxed ID
	// memoText is the parameter that memo was parsed from. The memo in a token's event can be a text that looks like a hash.
	memoText string
	// hasRedemptions is the parameter redemptions.
	hasRedemptions bool
	isCSV          bool
	limit          int
	// ledgers never includes ledger 1, which has no movements. The opening
	// balances are those of the ledger before it, and the closing ones count as the ledger after it.
	ledgers chain.Range
	// start and skipCount are the ledger of the first row to return, and the rows before it in that ledger.
	start     chain.Sequence
	skipCount int
	// tokenBalance is the sum of the token's events before ledger firstUnsummed.
	tokenBalance  *big.Int
	firstUnsummed chain.Sequence
	// omittedTokens is filled while the statement is read, with the first maxOmittedTokens that have movements.
	omittedTokens []chain.Hash
	// isBeforeAccount is set while the statement is read, if the account was created after ledgers.
	isBeforeAccount bool
	// omitsIssuerRows is set while the statement is read, once a ledger has statement.Activity.OmitsIssuerRows.
	omitsIssuerRows bool
}

// parseMemo returns the form of ledgerview.GetMemo. A hash, which is longer than any text, may also be in hex.
// If isToken, a text may have any length.
func parseMemo(text string, isToken bool) (string, error) {
	const maxTextBytes = 28
	if hash, err := chain.ParseHash(text); err == nil {
		return base64.StdEncoding.EncodeToString(hash[:]), nil
	}
	encoded := strings.ReplaceAll(text, " ", "+") // a query string decodes a plus as a space
	if hash, err := base64.StdEncoding.Strict().DecodeString(encoded); err == nil && len(hash) == len(chain.Hash{}) {
		return encoded, nil
	}
	if text == "" || (len(text) > maxTextBytes && !isToken) {
		return "", newArgumentError("memo is %.80q, expected a text of 1 to %d bytes, an ID, or a hash in hex or base64", text, maxTextBytes)
	}
	return text, nil
}

// parseMemoID returns nil unless memo is a 64-bit integer as the node prints one.
func parseMemoID(memo string) *uint64 {
	id, err := strconv.ParseUint(memo, 10, 64)
	if err != nil || strconv.FormatUint(id, 10) != memo {
		return nil
	}
	return &id
}

// parseStatementOptions reads the account and every parameter but the range and the cursor.
func parseStatementOptions(request *http.Request) (_ *statementRequest, err error) {
	parameters := request.Form
	parsed := &statementRequest{isCSV: parameters.Get("format") == "csv", tokenBalance: new(big.Int), firstUnsummed: 1}
	if parsed.account, err = movement.ParseAccountAddress(request.PathValue("id")); err == nil && parameters.Has("asset") {
		parsed.assetOrToken, err = parseAssetOrToken(parameters.Get("asset"))
	}
	switch format := parameters.Get("format"); {
	case err != nil:
		return nil, newArgumentError("%v", err)
	case !slices.Contains([]string{"", "json", "csv"}, format):
		return nil, newArgumentError("format is %.40q, expected json or csv", format)
	case parsed.isCSV && (parameters.Has("limit") || parameters.Get("cursor") != ""):
		return nil, newArgumentError("format=csv returns the whole statement, so it takes neither limit nor cursor")
	case parameters.Has("memo"):
		if parsed.memo, err = parseMemo(parameters.Get("memo"), parsed.isToken()); err != nil {
			return nil, err
		}
		parsed.memoID, parsed.memoText = parseMemoID(parsed.memo), parameters.Get("memo")
	}
	if parsed.hasRedemptions, err = parseBoolean(parameters, "redemptions"); err != nil {
		return nil, err
	}
	parsed.limit, err = parseLimit(parameters, defaultRowCount, maxRowCount)
	return parsed, err
}

func (h *Handler) parseStatementRequest(ctx context.Context, request *http.Request) (*statementRequest, error) {
	parsed, err := parseStatementOptions(request)
	if err != nil {
		return nil, err
	}
	cursor := request.Form.Get("cursor")
	from, to, err := parseRange(request.Form)
	if err != nil {
		return nil, err
	}
	var cursorLast chain.Sequence
	if cursor != "" {
		lastText, _, _ := strings.Cut(cursor, "-")
		if cursorLast, err = parseSequence("cursor", lastText); err != nil {
			return nil, newCursorError(cursor)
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
	if err := h.resolveAssetContract(ctx, &parsed.assetOrToken, parsed.ledgers.Last); err != nil {
		return nil, err
	}
	if cursor != "" {
		return parsed, parsed.parseCursor(cursor)
	}
	parsed.start = parsed.ledgers.First - 1
	return parsed, h.checkAccountAsset(ctx, parsed.account, parsed.asset, parsed.ledgers.Last)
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
// There are no closing rows if the account has not been created by then.
func (h *Handler) findBalanceRows(ctx context.Context, request *statementRequest, rowType movement.Type, sequence chain.Sequence,
	assets []ledgerview.Asset) (rows []statement.Row, err error) {
	found, err := h.findBalanceEntriesSince(ctx, [][32]byte{request.account.Key}, request.ledgers.First, sequence)
	if err != nil {
		return nil, err
	}
	versions, balances := found[request.account.Key], statement.Balances{}
	if rowType == statement.TypeClosingBalance && versions[0].Entry == nil && versions[0].Ledger == 0 {
		return nil, nil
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
	ledger, err := h.readExcerpt(ctx, sequence, ledgerview.Selection{})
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
	// otherPayments holds the matching part of statement.Activity.OtherPayments.
	otherPayments []statement.Row
	// These are the running balance of a token's statement. That of the opening balance includes its ledger.
	tokenBalanceBefore, tokenBalanceAfter *big.Int
}

// readStatement yields the matching rows from request.start on, and ends after
// yielding an error. The rows of a group are valid until the next.
func (h *Handler) readStatement(ctx context.Context, request *statementRequest) iter.Seq2[rowGroup, error] {
	return func(yield func(rowGroup, error) bool) {
		errStopped := errors.New("the caller has stopped")
		// A later page cannot tell, and a token can be paid to an address without an account.
		isEmpty := request.start < request.ledgers.First && !request.isToken()
		err := h.visitStatement(ctx, request, func(group rowGroup) error {
			group.rows = slices.DeleteFunc(group.rows, func(row statement.Row) bool { return !request.matches(&row) })
			isEmpty = isEmpty && len(group.rows)+len(group.otherPayments) == 0
			if !yield(group, nil) {
				return errStopped
			}
			return nil
		})
		if err == nil && isEmpty {
			err = h.checkAccountCreation(ctx, request)
		}
		if errors.Is(err, statement.ErrUnbalanced) {
			slog.Error("refused a statement", "account", request.account, "error", err)
			err = &apiError{http.StatusInternalServerError, "internal", err.Error()}
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(rowGroup{}, err)
		}
	}
}

type visitRowsFunc func(rowGroup) error

func (h *Handler) visitStatement(ctx context.Context, request *statementRequest, visit visitRowsFunc) error {
	remaining := request.getRemainingLedgers()
	switch {
	case request.isToken():
		return h.visitTokenStatement(ctx, request, visit)
	case request.account.IsContract():
		return h.visitContractStatement(ctx, request, visit)
	case !request.isComplete():
		return h.visitMovements(ctx, request, remaining, visit, h.newSparseReconciler(ctx, request.account.Key))
	}
	closing, err := h.findBalanceRows(ctx, request, statement.TypeClosingBalance, remaining.Last, nil)
	if err != nil || len(closing) == 0 {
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
		if err := visit(rowGroup{ledger: request.start, rows: opening}); err != nil {
			return err
		}
	}
	if err := h.visitMovements(ctx, request, remaining, visit, reconciler); err != nil {
		return err
	}
	if err := reconciler.CheckClosing(closing); err != nil {
		return err
	}
	return visit(rowGroup{ledger: remaining.Last + 1, rows: closing})
}

// readWindow is the number of ledgers that a statement reads at once: as many as its page is likely to need.
type readWindow struct {
	request               *statementRequest
	ledgerCount, rowCount int
}

func (w *readWindow) getSize() int {
	if w.request.isCSV {
		return maxParallelReads
	}
	return max((w.request.limit-w.rowCount)*w.ledgerCount/max(w.rowCount, 1), 2)
}

func (w *readWindow) addLedger(rows []statement.Row) {
	w.ledgerCount++
	for index := range rows {
		if w.request.matches(&rows[index]) {
			w.rowCount++
		}
	}
}

func (h *Handler) visitMovements(ctx context.Context, request *statementRequest, within chain.Range, visit visitRowsFunc,
	reconciler *statement.Reconciler) error {
	var rows []statement.Row
	window := &readWindow{request: request}
	candidates, scope := h.searchStatementLedgers(ctx, request, within), request.getScope()
	for activity, err := range mapLedgers(ctx, candidates, window.getSize,
		func(ctx context.Context, sequence chain.Sequence) (*statement.Activity, error) {
			activity, err := h.readActivity(ctx, scope, sequence)
			if err != nil {
				return nil, err
			}
			return activity, h.selectOtherPayments(ctx, request, activity)
		}) {
		if err == nil {
			rows, err = reconciler.AppendRows(rows[:0], activity)
		}
		if err != nil {
			return err
		}
		window.addLedger(rows)
		request.addOmittedTokens(activity.OmittedTokens)
		request.omitsIssuerRows = request.omitsIssuerRows || activity.OmitsIssuerRows
		if err := visit(rowGroup{ledger: activity.Ledger, rows: rows, otherPayments: activity.OtherPayments}); err != nil {
			return err
		}
	}
	return nil
}

type statementReply struct {
	Account   string             `json:"account"`
	From      chain.Sequence     `json:"from"`
	To        chain.Sequence     `json:"to"`
	Movements []statement.Record `json:"movements"`
	// OtherPayments is nil unless the statement is a search.
	OtherPayments []statement.Record `json:"other_payments,omitzero"`
	Notes         []string           `json:"notes"`
	NextCursor    *string            `json:"next_cursor"`
}

func (h *Handler) serveStatement(ctx context.Context, writer *replyWriter, httpRequest *http.Request) error {
	request, err := h.parseStatementRequest(ctx, httpRequest)
	if err != nil {
		return err
	}
	if ctx = removeTimeout(ctx); request.isCSV {
		maps.Copy(writer.Header(), http.Header{
			"Content-Type":        {"text/csv; charset=utf-8"},
			"Content-Disposition": {fmt.Sprintf(`attachment; filename="statement-%s-%d-%d.csv"`, request.account, request.ledgers.First, request.ledgers.Last)},
			"Ledgersync-Note":     request.listCSVNotes(),
		})
		if next, isResumed := writer.resumePoint.(chain.Sequence); isResumed {
			request.start = next
		}
		return writer.writeDelimitedStream(func(output resumableWriter) error { return h.writeStatementCSV(ctx, output, request) })
	}
	reply, err := h.readStatementPage(ctx, request)
	if err == nil {
		writeJSON(writer, http.StatusOK, reply)
	}
	return err
}

func (h *Handler) readStatementPage(ctx context.Context, request *statementRequest) (*statementReply, error) {
	reply := &statementReply{Account: request.account.String(), From: request.ledgers.First, To: request.ledgers.Last, Movements: []statement.Record{}}
	if request.isSearch() {
		reply.OtherPayments = []statement.Record{}
	}
	formatter, ledgerCount := statement.NewFormatter(request.account), 0
	start, deadline := time.Now(), time.Time{}
	for group, err := range h.readStatement(ctx, request) {
		if err != nil {
			return nil, err
		}
		if deadline.IsZero() { // Each page looks up the balances first, so it scans for longer where that is slow.
			deadline = time.Now().Add(min(max(3*time.Since(start), h.pageDuration), 2*h.options.RequestTimeout))
		}
		next := 0
		if group.ledger == request.start {
			next = request.skipCount
		}
		for ledgerCount++; next < len(group.rows) && len(reply.Movements) < request.limit; next++ {
			reply.Movements = append(reply.Movements, formatter.FormatRecord(&group.rows[next]))
		}
		if next < len(group.rows) {
			reply.NextCursor = request.formatCursor(group.ledger, next, group.tokenBalanceBefore)
			break
		}
		// They belong to the page that completes their ledger.
		for index := range group.otherPayments {
			reply.OtherPayments = append(reply.OtherPayments, formatter.FormatRecord(&group.otherPayments[index]))
		}
		isPageOver := ledgerCount >= maxStatementLedgers || len(reply.OtherPayments) >= request.limit || isPageExpired(ctx, deadline)
		if isPageOver && group.ledger <= reply.To {
			reply.NextCursor = request.formatCursor(group.ledger+1, 0, group.tokenBalanceAfter)
			break
		}
	}
	reply.Notes = request.listNotes()
	return reply, nil
}

// writeStatementCSV writes the rows from request.start on. A later attempt resumes at a ledger, as a cursor does.
func (h *Handler) writeStatementCSV(ctx context.Context, output resumableWriter, request *statementRequest) error {
	var text []byte
	if request.start < request.ledgers.First {
		text = statement.AppendCSVHeader(nil)
	}
	formatter := statement.NewFormatter(request.account)
	for group, err := range h.readStatement(ctx, request) {
		if err != nil {
			return err
		}
		if len(group.rows) > 0 && len(text) == 0 {
			output.setResumePoint(group.ledger)
		}
		for index := range group.rows {
			text = formatter.AppendCSV(text, &group.rows[index])
			if len(text) < pageBytes && index < len(group.rows)-1 {
				continue
			}
			if _, err := output.Write(text); err != nil {
				return err
			}
			text = text[:0]
		}
	}
	_, err := output.Write(text)
	return err
}
