package query

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// maxEventLedger is the highest ledger that the identifier of an event can hold.
const maxEventLedger = math.MaxInt32 - 1

// eventQuery is the content of a cursor of queryEvents.
type eventQuery struct {
	// Scope has the range, order and filters. Its MinLedger is set, and so is its MaxLedger if it descends.
	Scope rpc.QueryEventsRequest `json:"scope"`
	// Position is eventSearch.cursor.
	Position rpc.Cursor `json:"position"`
}

func (q *eventQuery) isDescending() bool { return q.Scope.Order == rpc.OrderDescending }

func newEventQueryError(data any, format string, arguments ...any) error {
	return jrpc2.Errorf(jrpc2.InvalidParams, "%.300s", fmt.Sprintf(format, arguments...)).WithData(data)
}

// newEventQuery returns the query of request, which is valid, at its start or its cursor.
func newEventQuery(request *rpc.QueryEventsRequest, latest uint32) (*eventQuery, error) {
	query := &eventQuery{Scope: *request}
	if request.Cursor != "" {
		query = new(eventQuery)
		content, err := base64.RawURLEncoding.DecodeString(request.Cursor)
		if err != nil || json.Unmarshal(content, query) != nil || !query.isValid() {
			data := rpc.CursorMalformedErrorData{OldestLedger: oldestLedger, LatestLedger: latest}
			return nil, newEventQueryError(data, "cursor is malformed, expected that of a previous response")
		}
		return query, nil
	}
	scope := &query.Scope
	scope.Limit, scope.Format = nil, ""
	scope.MinLedger = min(max(scope.MinLedger, firstClosedLedger), maxEventLedger)
	scope.MaxLedger = min(scope.MaxLedger, maxEventLedger)
	if !query.isDescending() {
		query.Position = getLedgerEndCursor(chain.Sequence(scope.MinLedger - 1))
		return query, nil
	}
	if scope.MaxLedger == 0 && request.MinLedger > latest {
		data := rpc.LedgerOutOfRangeErrorData{MissingLedger: request.MinLedger, OldestLedger: oldestLedger, LatestLedger: latest}
		return nil, newEventQueryError(data, "minLedger %d is above the latest ledger %d", request.MinLedger, latest)
	}
	scope.MaxLedger = cmp.Or(scope.MaxLedger, latest)
	query.Position = rpc.Cursor{Ledger: scope.MaxLedger + 1}
	return query, nil
}

func (q *eventQuery) isValid() bool {
	scope := &q.Scope
	isInRange := scope.MinLedger >= firstClosedLedger && q.Position.Ledger+1 >= scope.MinLedger &&
		q.Position.Ledger <= min(cmp.Or(scope.MaxLedger, maxEventLedger), maxEventLedger)+1
	return isInRange && scope.Cursor == "" && scope.Valid(rpc.QueryEventsDefaultMaxFilters) == nil
}

// convertEventFilters returns valid filters in the form of getEvents, unless they exceed the budget of distinct terms.
func convertEventFilters(filters []rpc.QueryEventsFilter) (converted []rpc.EventFilter, err error) {
	type term struct {
		field int
		value string
	}
	terms := map[term]bool{}
	for _, filter := range filters {
		var current rpc.EventFilter
		if filter.ContractID != "" {
			current.ContractIDs = []string{filter.ContractID}
			terms[term{-1, filter.ContractID}] = true
		}
		if filter.EventType != "" {
			current.EventType = rpc.EventTypeSet{filter.EventType: nil}
			terms[term{-2, filter.EventType}] = true
		}
		var pattern rpc.TopicFilter
		for position, topic := range filter.Topics() {
			if topic == nil {
				continue
			}
			var value []byte
			if err := json.Unmarshal(topic, &value); err != nil {
				return nil, err
			}
			for len(pattern) < position {
				pattern = append(pattern, rpc.SegmentFilter{Wildcard: new(rpc.WildCardExactOne)})
			}
			pattern = append(pattern, rpc.SegmentFilter{ScVal: value})
			terms[term{position, string(value)}] = true
		}
		if pattern != nil {
			current.Topics = []rpc.TopicFilter{append(pattern, rpc.SegmentFilter{Wildcard: new(rpc.WildCardZeroOrMore)})}
		}
		converted = append(converted, current)
	}
	if len(terms) > rpc.QueryEventsDefaultTermBudget {
		return nil, &rpc.InvalidParamsError{
			Message: fmt.Sprintf("filters have %d distinct terms, the limit is %d", len(terms), rpc.QueryEventsDefaultTermBudget),
			Data:    rpc.InvalidParamsErrorData{TermsUsed: uint32(len(terms)), TermBudget: rpc.QueryEventsDefaultTermBudget},
		}
	}
	return converted, nil
}

// convertParameterError gives a refusal of queryEvents its reason.
func convertParameterError(err error) error {
	var data rpc.InvalidParamsErrorData
	if invalid, isInvalid := errors.AsType[*rpc.InvalidParamsError](err); isInvalid {
		data = invalid.Data
	}
	data.Reason = rpc.ErrorReasonInvalidParams
	return newEventQueryError(data, "%v", err)
}

func parseEventQueryRequest(parameters json.RawMessage) (*rpc.QueryEventsRequest, error) {
	request, err := decodeParameters[rpc.QueryEventsRequest](parameters)
	if err != nil {
		return nil, err
	}
	if request.XDRInputFormat == rpc.FormatJSON {
		return nil, errors.New(`xdrInputFormat "json" is not supported, expected "base64"`)
	}
	return request, request.Valid(rpc.QueryEventsDefaultMaxFilters)
}

// getScannedLedger returns the last ledger, in the order of the search, of which all events have been examined.
func (s *eventSearch) getScannedLedger() chain.Sequence {
	ledger := chain.Sequence(s.cursor.Ledger)
	switch {
	case s.cursor == s.getEndOfLedger(ledger):
		return ledger
	case s.order == index.Descending:
		return ledger + 1
	default:
		return ledger - 1
	}
}

// getProgress returns the ledgers that a search of query can examine now, and its scanStatus.
func (s *eventSearch) getProgress(query *eventQuery, latest chain.Sequence) (available chain.Range, status string) {
	remaining := chain.Range{First: s.getScannedLedger() + 1, Last: chain.Sequence(cmp.Or(query.Scope.MaxLedger, math.MaxUint32))}
	if query.isDescending() {
		remaining = chain.Range{First: chain.Sequence(query.Scope.MinLedger), Last: s.getScannedLedger() - 1}
	}
	switch {
	case remaining.First > remaining.Last:
		return remaining, rpc.ScanStatusComplete
	case remaining.First > latest, query.isDescending() && remaining.Last > latest:
		return remaining, rpc.ScanStatusWaitingForLedgers
	default:
		return chain.Range{First: remaining.First, Last: min(remaining.Last, latest)}, rpc.ScanStatusHasMore
	}
}

// writeEventQuery serves queryEvents.
func (h *Handler) writeEventQuery(ctx context.Context, parameters json.RawMessage, page *rpcPage) error {
	request, err := parseEventQueryRequest(parameters)
	if err != nil {
		return convertParameterError(err)
	}
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return err
	}
	query, err := newEventQuery(request, uint32(watermark.Ledger))
	if err != nil {
		return err
	}
	search := &eventSearch{page: page, formatter: &xdrFormatter{isJSON: request.Format == rpc.FormatJSON}, cursor: query.Position}
	filters, err := convertEventFilters(query.Scope.Filters)
	if err == nil {
		search.matcher, err = rpc.NewEventMatcher(filters)
	}
	if err != nil {
		return convertParameterError(err)
	}
	if query.isDescending() {
		search.order = index.Descending
	}
	if previous, isResumed := page.getResumeCursor(); isResumed {
		search.cursor = previous
	}
	page.limit.itemCount = int(*cmp.Or(request.Limit, new(uint(defaultEventPageSize))))
	if ledgers, status := search.getProgress(query, watermark.Ledger); status == rpc.ScanStatusHasMore {
		err = h.searchEvents(ctx, search, filters, ledgers)
	}
	response := rpc.QueryEventsResponse{
		Events: []rpc.EventInfo{}, ScannedLedger: uint32(search.getScannedLedger()),
		OldestLedger: oldestLedger, LatestLedger: uint32(watermark.Ledger),
	}
	if _, response.ScanStatus = search.getProgress(query, watermark.Ledger); response.ScanStatus != rpc.ScanStatusComplete {
		query.Position = search.cursor
		content, _ := json.Marshal(query) // it was decoded from JSON
		response.Cursor = base64.RawURLEncoding.EncodeToString(content)
	}
	return page.finish(ctx, response, err)
}
