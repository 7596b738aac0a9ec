package horizon

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/support/render/hal"

	"ledgersync/internal/stellar/chain"
)

const (
	defaultLimit = 10
	maxLimit     = 200
	maxDataBytes = 64
)

// The media types that a client can ask for beside JSON.
const (
	MediaEventStream = "text/event-stream"
	MediaRaw         = "application/octet-stream"
)

// GetMediaType returns the first of MediaEventStream and MediaRaw in the Accept header, or "" if JSON precedes them.
func GetMediaType(request *http.Request) string {
	for element := range strings.SplitSeq(request.Header.Get("Accept"), ",") {
		mediaType, _, _ := strings.Cut(element, ";")
		switch mediaType = strings.ToLower(strings.TrimSpace(mediaType)); mediaType {
		case MediaEventStream, MediaRaw:
			return mediaType
		case "application/json", "application/hal+json":
			return ""
		}
	}
	return ""
}

// PageRequest is a request for a page or a stream of a collection.
type PageRequest struct {
	// Selection does not yet reflect IsCursorNow and Transaction, which depend on the node.
	Selection
	Limit int
	// Cursor is that of the request as text.
	Cursor      string
	IsCursorNow bool
	// Ledger and Transaction are filters, or nil.
	Ledger      *chain.Sequence
	Transaction *chain.Hash
}

// getParameter returns a parameter of the path or else, as in Horizon, the last of that name in the query string.
func getParameter(request *http.Request, name string) string {
	if value := request.PathValue(name); value != "" {
		return value
	}
	if values := request.Form[name]; len(values) > 0 {
		return values[len(values)-1]
	}
	return ""
}

// ParsePageRequest reads a request whose Form is set. Like Horizon, it ignores unknown parameters.
func ParsePageRequest(request *http.Request, collection Collection) (*PageRequest, error) {
	page := &PageRequest{Selection: NewSelection(collection)}
	if err := page.parsePaging(request); err != nil || collection == Ledgers {
		return page, err
	}
	if err := page.parseFilters(request); err != nil {
		return nil, err
	}
	if text := getParameter(request, "include_failed"); text != "" {
		isSet, err := strconv.ParseBool(text)
		if err != nil && text != "on" {
			return nil, NewRequestProblem("include_failed", "Filter should be true or false")
		}
		page.IncludesFailed = isSet || err != nil
	}
	if collection == Transactions {
		return page, nil
	}
	var err error
	page.IncludesFailed = page.IncludesFailed || page.Transaction != nil
	page.JoinsTransactions, err = parseJoin(request)
	return page, err
}

func (p *PageRequest) parsePaging(request *http.Request) (err error) {
	p.Cursor = cmp.Or(request.Header.Get("Last-Event-ID"), request.Form.Get("cursor"))
	if number, err := strconv.ParseInt(p.Cursor, 10, 64); err == nil && number < 0 {
		return NewRequestProblem("cursor", fmt.Sprintf("the cursor %d is a negative number: ", number))
	}
	if p.Limit, err = parseLimit(request.Form.Get("limit")); err != nil {
		return err
	}
	order := request.Form.Get("order")
	if order != "" && order != "asc" && order != "desc" {
		return NewRequestProblem("order", "order: invalid value")
	}
	p.IsDescending = order == "desc"
	p.IsCursorNow = p.Cursor == "now"
	if p.Cursor == "" || p.IsCursorNow {
		return nil
	}
	return p.applyCursor()
}

// applyCursor accepts the paging token of an effect or a trade, such as 1-2, only where it precedes all history.
func (p *PageRequest) applyCursor() error {
	first, second, isPair := strings.Cut(p.Cursor, "-")
	cursor, err := strconv.ParseInt(first, 10, 64)
	if err == nil && isPair {
		_, err = strconv.ParseUint(second, 10, 63)
	}
	isBeforeHistory := ID(cursor) <= p.IDs.First
	switch {
	case err != nil, isPair && !isBeforeHistory:
		return NewRequestProblem("cursor", "cursor: invalid value")
	case isBeforeHistory && p.IsDescending:
		return ErrBeforeHistory
	}
	p.Advance(ID(cursor))
	return nil
}

// ResolveNow sets the cursor "now" to the end of the ledger latest.
func (p *PageRequest) ResolveNow(latest chain.Sequence) {
	p.Cursor = fmt.Sprint(NewLedgerEndID(latest))
	p.Advance(NewLedgerEndID(latest))
}

func parseLimit(text string) (int, error) {
	limit, err := strconv.ParseInt(text, 10, 64)
	switch {
	case text == "":
		return defaultLimit, nil
	case err != nil:
		return 0, NewRequestProblem("limit", "unparseable value")
	case limit <= 0:
		return 0, NewRequestProblem("limit", "invalid limit: non-positive value provided")
	case limit > maxLimit:
		return 0, NewRequestProblem("limit", fmt.Sprint("invalid limit: value provided that is over limit max of ", maxLimit))
	}
	return int(limit), nil
}

func (p *PageRequest) parseFilters(request *http.Request) (err error) {
	for _, name := range []string{"claimable_balance_id", "liquidity_pool_id"} {
		if getParameter(request, name) != "" {
			return NewUnservedProblem("This node does not serve the filter %s.", name)
		}
	}
	filterCount := 0
	if text := getParameter(request, "ledger_id"); text != "" && (text != "0" || request.PathValue("ledger_id") != "") {
		filterCount++
		p.Ledger = new(chain.Sequence)
		if *p.Ledger, err = ParseLedgerID(request); err != nil {
			return err
		}
		p.IDs = p.IDs.Intersect(IDRange{NewLedgerID(*p.Ledger), NewLedgerEndID(*p.Ledger)})
	}
	if getParameter(request, "account_id") != "" {
		filterCount++
		p.Account = new([32]byte)
		if *p.Account, err = ParseAccountID(request); err != nil {
			return err
		}
	}
	if getParameter(request, "tx_id") != "" && p.Collection != Transactions {
		filterCount++
		p.Transaction = new(chain.Hash)
		if *p.Transaction, err = ParseTransactionHash(request); err != nil {
			return err
		}
	}
	switch {
	case filterCount <= 1:
		return nil
	case p.Collection == Transactions:
		return NewRequestProblem("filters",
			"Use a single filter for transaction, you can only use one of account_id, claimable_balance_id or ledger_id")
	default:
		return NewRequestProblem("filters", "Use a single filter for operations, you can only use one of tx_id, account_id or ledger_id")
	}
}

func parseJoin(request *http.Request) (bool, error) {
	text := getParameter(request, "join")
	if text != "" && text != "transactions" {
		return false, NewRequestProblem("join", "Accepted values: transactions")
	}
	return text != "", nil
}

// ParseLedgerID reads the parameter ledger_id, which may be 0.
func ParseLedgerID(request *http.Request) (chain.Sequence, error) {
	sequence, err := strconv.ParseUint(getParameter(request, "ledger_id"), 10, 32)
	if err != nil {
		return 0, NewRequestProblem("ledger_id", "Ledger ID must be an integer higher than 0")
	}
	return chain.Sequence(sequence), nil
}

// ParseAccountID reads the parameter account_id.
func ParseAccountID(request *http.Request) ([32]byte, error) {
	key, err := strkey.Decode(strkey.VersionByteAccountID, getParameter(request, "account_id"))
	if err != nil || len(key) != 32 {
		return [32]byte{}, NewRequestProblem("account_id", "Account ID must start with `G` and contain 56 alphanum characters")
	}
	return [32]byte(key), nil
}

// ParseTransactionHash reads the parameter tx_id.
func ParseTransactionHash(request *http.Request) (chain.Hash, error) {
	text := getParameter(request, "tx_id")
	hash, err := chain.ParseHash(text)
	if err != nil || hash.String() != text {
		return hash, NewRequestProblem("tx_id", "Transaction hash must be a hex-encoded, lowercase SHA-256 hash")
	}
	return hash, nil
}

// ParseDataName reads the parameter key.
func ParseDataName(request *http.Request) (string, error) {
	name := request.PathValue("key")
	if len(name) > maxDataBytes || !utf8.ValidString(name) {
		return "", NewRequestProblem("key", fmt.Sprintf("key must be UTF-8 text of 1 to %d bytes", maxDataBytes))
	}
	return name, nil
}

// ParseOperationRequest returns the selection of the one operation in the parameter id.
func ParseOperationRequest(request *http.Request) (Selection, error) {
	number, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil {
		return Selection{}, NewRequestProblem("id", `schema: error converting value for "id"`)
	}
	selection := Selection{Collection: Operations, IDs: IDRange{ID(number), ID(number)}, IncludesFailed: true}
	if selection.JoinsTransactions, err = parseJoin(request); err == nil && ID(number) < NewLedgerID(FirstLedger) {
		err = ErrBeforeHistory
	}
	return selection, err
}

// PageEnd follows the last record of a page.
const PageEnd = "]}}\n"

// AppendPageStart appends a page's JSON up to its first record. path is that of the request below base.
func (p *PageRequest) AppendPageStart(buffer []byte, base BaseURL, path string, parameters url.Values, records []*Record) []byte {
	parameters = maps.Clone(parameters)
	parameters.Set("limit", strconv.Itoa(p.Limit))
	newLink := func(cursor string, isDescending bool) hal.Link {
		parameters.Set("cursor", cursor)
		parameters.Set("order", "asc")
		if isDescending {
			parameters.Set("order", "desc")
		}
		return hal.Link{Href: string(base) + path + "?" + parameters.Encode()}
	}
	nextCursor, previousCursor := p.Cursor, p.Cursor
	if len(records) > 0 {
		nextCursor, previousCursor = fmt.Sprint(records[len(records)-1].ID), fmt.Sprint(records[0].ID)
	}
	links, _ := json.Marshal(hal.Links{ // strings cannot fail
		Self: newLink(p.Cursor, p.IsDescending), Next: newLink(nextCursor, p.IsDescending), Prev: newLink(previousCursor, !p.IsDescending),
	})
	return append(append(append(buffer, `{"_links":`...), links...), `,"_embedded":{"records":[`...)
}
