package query

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/creachadair/jrpc2"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/stellar/xdrjson"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/store/reader"
)

// The limits of Stellar RPC's getEvents.
const (
	defaultEventPageSize = 100
	maxEventPageSize     = 10_000
)

var eventTypeNames = rpc.GetEventTypeFromEventTypeXDR()

// ledgerEvent is a contract, classic or fee event with its Stellar RPC identifier.
type ledgerEvent struct {
	xdr.ContractEvent
	id          rpc.Cursor
	transaction *ledgerview.Transaction
}

func listEvents(transaction *ledgerview.Transaction, protocolVersion uint32, networkID chain.Hash) (events movement.Events, err error) {
	parsed, err := movement.Parse(transaction, networkID)
	if err == nil {
		events, err = parsed.ListEvents(protocolVersion)
	}
	if err != nil {
		return events, fmt.Errorf("derive the events of transaction %s: %w", transaction.Hash, err)
	}
	return events, nil
}

// listLedgerEvents returns the events of a ledger in the order of their identifiers:
// all fees, each transaction's operations and what follows it, then the refunds.
func listLedgerEvents(ledger *reader.Ledger, networkID chain.Hash) (events []ledgerEvent, err error) {
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return nil, err
	}
	transactions, err := ledger.GetTransactions(networkID)
	if err != nil {
		return nil, err
	}
	counts := map[rpc.Cursor]uint32{}
	addEvent := func(event *xdr.ContractEvent, transaction *ledgerview.Transaction, transactionOrder, operationIndex uint32) {
		id := rpc.Cursor{Ledger: uint32(ledger.Sequence), Tx: transactionOrder, Op: operationIndex}
		eventIndex := counts[id]
		counts[id], id.Event = eventIndex+1, eventIndex
		events = append(events, ledgerEvent{*event, id, transaction})
	}
	for transactionIndex := range transactions {
		transaction, order := &transactions[transactionIndex], uint32(transactionIndex+1)
		own, err := listEvents(transaction, header.GetApplyVersion(), networkID)
		if err != nil {
			return nil, err
		}
		for _, fee := range own.Transaction {
			switch fee.Stage {
			case xdr.TransactionEventStageTransactionEventStageBeforeAllTxs:
				addEvent(&fee.Event, transaction, 0, 0)
			case xdr.TransactionEventStageTransactionEventStageAfterTx:
				addEvent(&fee.Event, transaction, order, toid.OperationMask)
			default:
				addEvent(&fee.Event, transaction, toid.TransactionMask, 0)
			}
		}
		for operationIndex, list := range own.Operations {
			for eventIndex := range list {
				addEvent(&list[eventIndex], transaction, order, uint32(operationIndex))
			}
		}
	}
	slices.SortFunc(events, func(a, b ledgerEvent) int { return a.id.Cmp(b.id) })
	return events, nil
}

// selectEventLedgers returns a set that includes each ledger with an event that passes filters, which are valid.
func (h *Handler) selectEventLedgers(filters []rpc.EventFilter, networkID chain.Hash, order index.Order) (ledgerSet, error) {
	sets := h.newKeySets(order)
	// Each ledger with a transaction has a fee event.
	withEvents := sets.newUnion(index.NewContractKey(ledgerview.NativeAsset.ComputeContractID(networkID)))
	if len(filters) == 0 {
		return withEvents, nil
	}
	var anyFilter unionSet
	for _, filter := range filters {
		var contractKeys []index.Key
		for _, address := range filter.ContractIDs {
			contractID, err := strkey.Decode(strkey.VersionByteContract, address)
			if err != nil || len(contractID) != len(chain.Hash{}) {
				return nil, newArgumentError("invalid contract ID: %.100s", address)
			}
			contractKeys = append(contractKeys, index.NewContractKey(chain.Hash(contractID)))
		}
		conditions := intersectionSet{withEvents}
		if len(contractKeys) > 0 {
			conditions = intersectionSet{sets.newUnion(contractKeys...)}
		}
		var anyPattern unionSet
		for _, pattern := range filter.Topics {
			var allTopics intersectionSet
			for _, segment := range pattern {
				if segment.ScVal == nil {
					continue
				}
				var topic xdr.ScVal
				if err := xdr.SafeUnmarshal(segment.ScVal, &topic); err != nil {
					return nil, newArgumentError("invalid topic: %.200s", err.Error())
				}
				keys, err := index.ListTopicKeys(networkID, topic)
				if err != nil {
					return nil, err
				}
				allTopics = append(allTopics, sets.newUnion(keys...))
			}
			anyPattern = append(anyPattern, allTopics)
		}
		if len(anyPattern) > 0 {
			conditions = append(conditions, anyPattern)
		}
		anyFilter = append(anyFilter, conditions)
	}
	return anyFilter, nil
}

// eventSearch writes one page of getEvents or queryEvents.
type eventSearch struct {
	page      *rpcPage
	formatter *xdrFormatter
	matcher   rpc.EventMatcher
	networkID chain.Hash
	order     index.Order
	// cursor is the identifier up to which, in order, all events have been examined.
	cursor rpc.Cursor
}

// getLedgerEndCursor returns the identifier that follows every event of a ledger.
func getLedgerEndCursor(ledger chain.Sequence) rpc.Cursor {
	cursor := rpc.MaxCursor
	cursor.Ledger = uint32(ledger)
	return cursor
}

func (h *Handler) writeRPCEvents(ctx context.Context, request *rpc.GetEventsRequest, page *rpcPage) (err error) {
	search := &eventSearch{page: page, formatter: &xdrFormatter{isJSON: request.Format == rpc.FormatJSON}}
	if err = request.Valid(maxEventPageSize); err == nil {
		search.matcher, err = rpc.NewEventMatcher(request.Filters)
	}
	if err != nil {
		return newArgumentError("%.300s", err.Error())
	}
	watermark, err := h.getSyncedWatermark(ctx)
	if err != nil {
		return err
	}
	ledgers := chain.Range{First: chain.Sequence(request.StartLedger), Last: watermark.Ledger}
	search.cursor, page.limit.itemCount = getLedgerEndCursor(ledgers.First-1), defaultEventPageSize
	if pagination := request.Pagination; pagination != nil {
		if pagination.Cursor != nil {
			search.cursor, ledgers.First = *pagination.Cursor, chain.Sequence(pagination.Cursor.Ledger)
		}
		if pagination.Limit > 0 {
			page.limit.itemCount = int(pagination.Limit)
		}
	}
	if ledgers.First < oldestLedger || ledgers.First > watermark.Ledger {
		return jrpc2.Errorf(jrpc2.InvalidRequest, "startLedger must be within the ledger range: %d - %d", oldestLedger, watermark.Ledger)
	}
	if previous, isResumed := page.getResumeCursor(); isResumed {
		search.cursor, ledgers.First = previous, chain.Sequence(previous.Ledger)
	}
	if search.cursor == getLedgerEndCursor(ledgers.First) {
		ledgers.First++
	}
	if request.EndLedger != 0 {
		ledgers.Last = min(ledgers.Last, chain.Sequence(request.EndLedger-1))
	}
	err = h.searchEvents(ctx, search, request.Filters, ledgers)
	return page.finish(ctx, rpc.GetEventsResponse{
		Events: []rpc.EventInfo{}, Cursor: search.cursor.String(),
		LatestLedger: uint32(watermark.Ledger), LatestLedgerCloseTime: watermark.CloseTime, OldestLedger: oldestLedger,
	}, err)
}

// searchEvents ends with the range, with a full page, or after half of the request
// timeout, so that a long search without a match still returns its progress.
func (h *Handler) searchEvents(ctx context.Context, search *eventSearch, filters []rpc.EventFilter, ledgers chain.Range) (err error) {
	if search.networkID, err = h.getNetworkID(); err != nil {
		return err
	}
	candidates, err := h.selectEventLedgers(filters, search.networkID, search.order)
	if err != nil {
		return err
	}
	remaining, deadline := getPositions(ledgers, search.order), time.Now().Add(h.options.RequestTimeout/2)
	for remaining.Count() > 0 && (search.page.writer.isSkipping || time.Now().Before(deadline)) {
		next, err := candidates.seek(ctx, remaining)
		if err != nil {
			return err
		}
		if next == remaining.First {
			ledger, err := h.readLedger(ctx, getPosition(next, search.order))
			if err != nil {
				return err
			}
			if hasRoom, err := search.writeMatches(ledger); !hasRoom {
				return err
			}
			next++
		}
		remaining.First = next
		search.cursor = search.getEndOfLedger(getPosition(next-1, search.order))
	}
	return nil
}

// getEndOfLedger returns the cursor at which all events of a ledger have been examined.
func (s *eventSearch) getEndOfLedger(ledger chain.Sequence) rpc.Cursor {
	if s.order == index.Descending {
		return rpc.Cursor{Ledger: uint32(ledger)}
	}
	return getLedgerEndCursor(ledger)
}

func (s *eventSearch) isExamined(id rpc.Cursor) bool {
	if s.order == index.Descending {
		return id.Cmp(s.cursor) >= 0
	}
	return id.Cmp(s.cursor) <= 0
}

// rpcEvent has the field that Stellar RPC 30.1 adds to the SDK's type.
type rpcEvent struct {
	rpc.EventInfo
	InnerHash chain.Hash `json:"innerTxHash,omitzero"`
}

// writeMatches writes the matching events of a ledger that follow the cursor. It reports whether the page takes more.
func (s *eventSearch) writeMatches(ledger *reader.Ledger) (hasRoom bool, err error) {
	events, err := listLedgerEvents(ledger, s.networkID)
	if err != nil {
		return false, err
	}
	if s.order == index.Descending {
		slices.Reverse(events)
	}
	for _, event := range events {
		var contractID []byte
		if event.ContractId != nil {
			contractID = event.ContractId[:]
		}
		if s.isExamined(event.id) || !s.matcher.MatchesTypeAndContract(event.Type, contractID) {
			continue
		}
		topics := encodeAll(s.formatter, event.Body.V0.Topics)
		if s.formatter.err == nil && !s.matcher.Matches(event.Type, contractID, topics) {
			continue
		}
		info := rpc.EventInfo{
			EventType: eventTypeNames[event.Type], Ledger: int32(ledger.Sequence), LedgerClosedAt: formatTime(ledger.CloseTime),
			ID: event.id.String(), OpIndex: event.id.Op, TxIndex: event.id.Tx, TransactionHash: event.transaction.Hash.String(),
		}
		if contractID != nil {
			info.ContractID = strkey.MustEncode(strkey.VersionByteContract, contractID)
		}
		info.TopicXDR, info.TopicJSON = s.formatter.formatValues(xdrjson.ScVal, topics)
		info.ValueXDR, info.ValueJSON = s.formatter.formatValue(xdrjson.ScVal, encodeAll(s.formatter, []xdr.ScVal{event.Body.V0.Data})[0])
		if s.formatter.err != nil {
			return false, s.formatter.err
		}
		s.cursor = event.id
		if !s.page.addItem(s.cursor, &rpcEvent{info, event.transaction.InnerHash}) {
			return false, nil
		}
	}
	return true, nil
}
