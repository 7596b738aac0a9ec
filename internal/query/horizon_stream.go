package query

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/query/horizon"
	"ledgersync/internal/stellar/chain"
)

const (
	// streamTimeout ends a stream as Horizon does, before the 60 s after which proxies and clients usually give up.
	streamTimeout = 55 * time.Second
	// stateEventLimit is the number of events after which the stream of an account or a data entry ends.
	stateEventLimit = 10
)

// eventSource gives the events of one stream.
type eventSource interface {
	// open returns the first events, or the error with which the request is refused.
	open(state *feedState) ([]byte, error)
	// hasEvents reports whether appendEvents has anything to do in state.
	hasEvents(state *feedState) bool
	// appendEvents appends the next events, until it has about pageBytes. Those that it has appended are valid even if it fails.
	appendEvents(events []byte, state *feedState) ([]byte, error)
	// isComplete reports whether the stream has had its limit of events.
	isComplete() bool
	// isResumable reports whether the client would miss nothing if it connected again.
	isResumable() bool
	// encodeClose returns the last event, if there is one.
	encodeClose() []byte
}

// runAdmitted calls compute within the request timeout and the query memory, and again if it needs more memory.
func (h *Handler) runAdmitted(request *http.Request, compute func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	cost := costOfParallelReads
	cost.isNeverRefused = true // The SDKs end a stream at a 503, and the number of streams has its own limit.
	return h.newReplyWriter(nil, request).produce(ctx, cost, compute)
}

// eventStream is an open reply of server-sent events. While it waits for the client or a ledger, it holds no ledger and no grant.
type eventStream struct {
	output   http.ResponseWriter
	source   eventSource
	feed     *atomic.Pointer[feedState]
	deadline *time.Ticker
}

// serveEvents has written nothing if it returns an error.
func (h *Handler) serveEvents(output http.ResponseWriter, request *http.Request, source eventSource) error {
	end, err := endpoint.StartEventStream(request.Context())
	if err != nil {
		return err
	}
	defer end()
	feed := h.subscribe()
	defer h.unsubscribe()
	events, err := source.open(feed.Load())
	if err != nil {
		return err
	}
	output.Header().Set("Content-Type", horizon.MediaEventStream+"; charset=utf-8")
	output.Header().Set("X-Accel-Buffering", "no") // nginx would hold the events back.
	if request.Method == http.MethodHead {
		return nil
	}
	stream := &eventStream{output: output, source: source, feed: feed, deadline: time.NewTicker(streamTimeout)}
	defer stream.deadline.Stop()
	isOpen := stream.send(events)
	for isOpen && !source.isComplete() {
		isOpen = stream.advance(request.Context())
	}
	stream.send(source.encodeClose())
	return nil
}

func (s *eventStream) send(events []byte) (isSent bool) {
	if len(events) == 0 {
		return true
	}
	_, err := s.output.Write(events)
	return err == nil && http.NewResponseController(s.output).Flush() == nil
}

// advance sends the next events or waits for a ledger, and reports whether the stream continues.
// After a failure it ends a stream that can be resumed, so that the client may reach another store.
func (s *eventStream) advance(ctx context.Context) bool {
	state := s.feed.Load()
	replaced, err := state.replaced, state.err
	var retry <-chan time.Time
	if s.source.hasEvents(state) {
		buffer := recordBuffers.Get().(*[]byte)
		*buffer, err = s.source.appendEvents((*buffer)[:0], state)
		isSent := s.send(*buffer)
		recordBuffers.Put(buffer)
		if !isSent || err == nil {
			return isSent && ctx.Err() == nil
		}
		retry = time.After(feedQuorumInterval)
	}
	if err != nil && s.source.isResumable() {
		return false
	}
	select {
	case <-replaced:
	case <-retry:
	case <-s.deadline.C:
		return !s.source.isResumable() && s.send([]byte(horizon.KeepAliveEvent))
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// recordSource gives the records of a collection. Its position is a paging token, so any store or clone can continue it.
type recordSource struct {
	handler *Handler
	request *http.Request
	encoder horizon.EventEncoder
	page    *horizon.PageRequest
	scan    recordScan
}

func (h *Handler) newRecordSource(request *http.Request, collection horizon.Collection) (eventSource, error) {
	page, err := horizon.ParsePageRequest(request, collection)
	return &recordSource{handler: h, request: request, encoder: horizon.NewEventEncoder(request), page: page}, err
}

func (s *recordSource) open(state *feedState) ([]byte, error) {
	h := s.handler
	// The newest record of a descending stream is that of "now".
	s.page.IsCursorNow = s.page.IsCursorNow || (s.page.IsDescending && s.page.IDs.Last.GetLedger() > h.backend.GetReportedLedger())
	err := h.runAdmitted(s.request, func(ctx context.Context) error {
		if err := h.resolveFilters(ctx, s.page); err != nil {
			return err
		}
		return h.requireHistory(ctx, s.page.Account)
	})
	if err != nil {
		return nil, err
	}
	s.scan = recordScan{s.page.Selection, s.page.Limit}
	var resolvedCursor string
	if s.page.IsDescending {
		state = &feedState{latest: h.backend.GetReportedLedger()}
	} else if s.page.IsCursorNow {
		resolvedCursor = s.page.Cursor
	}
	events := s.encoder.AppendOpen(nil, resolvedCursor)
	if s.hasEvents(state) {
		events, err = s.appendEvents(events, state)
	}
	switch {
	case s.hasSentRecord():
		return events, nil
	case err == nil && !s.page.IsCursorNow && !s.hasEvents(state): // A stream that would stay silent is refused.
		err = h.checkLedgersCanArrive(s.request.Context())
	}
	return events, err
}

func (s *recordSource) hasEvents(state *feedState) bool {
	isAhead := s.scan.IsDescending && s.scan.IDs.Last.GetLedger() > state.latest
	return !isAhead && s.scan.GetLedgers(state.latest).Count() > 0
}

func (s *recordSource) isComplete() bool { return s.scan.remainingCount == 0 }

func (s *recordSource) hasSentRecord() bool { return s.scan.remainingCount < s.page.Limit }

// isResumable is false before the first record after cursor=now, since the Go SDK would send "now" again.
func (s *recordSource) isResumable() bool { return !s.page.IsCursorNow || s.hasClientCursor() }

// hasClientCursor reports whether the SDK has a cursor other than "now". It reads the URL, which Last-Event-ID overrides in the page.
func (s *recordSource) hasClientCursor() bool {
	return s.request.Form.Get("cursor") != "now" || s.page.IsDescending || s.hasSentRecord()
}

// encodeClose returns nothing to a client whose only position is the last event ID, which the SDK would forget.
func (s *recordSource) encodeClose() []byte {
	if !s.hasClientCursor() {
		return nil
	}
	return s.encoder.AppendClose(nil)
}

func (s *recordSource) appendEvents(events []byte, state *feedState) ([]byte, error) {
	appendEvent := func(record *horizon.Record) bool {
		events = s.encoder.AppendRecord(events, record, s.page.IsDescending)
		return len(events) < pageBytes
	}
	ledgers := state.getLedgersFrom(s.scan.GetLedgers(state.latest).First)
	if ledgers == nil || s.scan.IsDescending {
		start := s.scan.IDs
		err := s.handler.runAdmitted(s.request, func(ctx context.Context) error {
			return s.handler.scanRecords(ctx, &s.scan, state.latest, appendEvent)
		})
		if errors.Is(err, context.DeadlineExceeded) && s.scan.IDs != start { // A long run of ledgers without a record takes several calls.
			err = nil
		}
		return events, err
	}
	for _, ledger := range ledgers {
		if isContinued, err := s.scan.visitLedger(ledger.Ledger, appendEvent); !isContinued {
			return events, err
		}
	}
	return events, nil
}

// stateSource gives a resource of an account, and then each change of it.
type stateSource struct {
	handler  *Handler
	request  *http.Request
	encoder  horizon.EventEncoder
	describe describeStateFunc
	account  [32]byte
	// asOf is the last ledger that was considered, and digest the SHA-256 of the last event.
	asOf       chain.Sequence
	digest     [sha256.Size]byte
	eventCount int
}

func (h *Handler) newStateSource(request *http.Request, describe describeStateFunc) (eventSource, error) {
	account, err := horizon.ParseAccountID(request)
	return &stateSource{handler: h, request: request, encoder: horizon.NewEventEncoder(request), describe: describe, account: account}, err
}

func (s *stateSource) open(*feedState) ([]byte, error) {
	end, err := s.handler.confirmEndOfHistory(s.request.Context())
	if err != nil {
		return nil, err
	}
	return s.appendEvents(s.encoder.AppendOpen(nil, ""), &feedState{latest: end.Watermark.Ledger})
}

func (s *stateSource) hasEvents(state *feedState) bool { return state.latest > s.asOf }

func (s *stateSource) isComplete() bool { return s.eventCount >= stateEventLimit }

func (s *stateSource) isResumable() bool { return true }

func (s *stateSource) encodeClose() []byte { return s.encoder.AppendClose(nil) }

func (s *stateSource) appendEvents(events []byte, state *feedState) ([]byte, error) {
	ledgers := state.getLedgersFrom(s.asOf + 1)
	s.asOf = state.latest
	if ledgers != nil && !slices.ContainsFunc(ledgers, func(ledger *feedLedger) bool { return ledger.owners[s.account] }) {
		return events, nil
	}
	var encoded []byte
	err := s.handler.runAdmitted(s.request, func(ctx context.Context) error {
		resource, err := s.describe(ctx, s.request, s.account, s.asOf)
		if err == nil {
			encoded, err = json.Marshal(resource)
		}
		return err
	})
	digest := sha256.Sum256(encoded)
	if err != nil || digest == s.digest {
		return events, err
	}
	s.digest = digest
	s.eventCount++
	return append(append(append(events, "data: "...), encoded...), "\n\n"...), nil
}
