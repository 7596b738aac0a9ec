package query

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/store/reader"
)

const (
	minDefaultMemoryBytes = 128 << 20
	maxDefaultMemoryBytes = 4 << 30
	// requestBytes is the memory of a request that reads no ledger.
	requestBytes = 64 << 10
	// scanBatchBytes is what the backend holds beside one ledger while it reads consecutive ledgers.
	scanBatchBytes = 1 << 20
	// pageExpansion is the memory of a page of transactions over its XDR: a copy, its decoded form, and the JSON of both in a growing buffer.
	pageExpansion = 6
)

// GetDefaultMemoryBytes returns the default of Options.MemoryBytes: an eighth of the memory, from 128 MiB to 4 GiB.
func GetDefaultMemoryBytes() int64 {
	return min(max(machine.GetMemoryBytes()/8, minDefaultMemoryBytes), maxDefaultMemoryBytes)
}

// memoryCost is the memory that a request needs while its reply is computed, apart from a page of transactions.
type memoryCost struct {
	// ledgerCount is the number of ledgers, or of values of their size, that it holds at once.
	ledgerCount int64
	// parallelReadCount is the number of further ledgers that it reads concurrently.
	parallelReadCount int64
	sizeBytes         int64
	// isStream is true for a reply that cannot be resumed. It keeps its memory while the client reads, from a budget that no query needs.
	isStream bool
	// isNeverRefused makes the request wait for memory even while the store is overloaded.
	isNeverRefused bool
}

var (
	// costOfStatus is that of a request which holds no more than about a page. It needs no grant, so no query delays it.
	costOfStatus = memoryCost{}
	// costOfLedger is that of one ledger and its encoding.
	costOfLedger = memoryCost{ledgerCount: 3}
	// costOfScan is that of reading consecutive ledgers, one at a time.
	costOfScan = memoryCost{ledgerCount: 2, sizeBytes: 2 * scanBatchBytes}
	// costOfParallelReads is that of maxParallelReads ledgers and a page.
	costOfParallelReads = memoryCost{ledgerCount: 2, parallelReadCount: maxParallelReads}
)

// computeBytes returns a cost for the largest ledger that the store has read so far.
func (h *Handler) computeBytes(cost memoryCost) int64 {
	sizeBytes := requestBytes + cost.sizeBytes
	if cost.ledgerCount > 0 {
		sizeBytes += (cost.ledgerCount + cost.parallelReadCount) * h.backend.GetLargestLedgerBytes()
	}
	return sizeBytes
}

// attempt is one run of the producer of a reply, or of a response in an RPC batch.
type attempt struct {
	handler *Handler
	// untimedContext ends with the attempt, and not with the request timeout.
	untimedContext context.Context
	cost           memoryCost
	inputs         *recordedInputs

	// mutex guards the fields below, since a request reads ledgers concurrently.
	mutex sync.Mutex
	grant *admission.Grant // nil for costOfStatus, and after the end
	// neededBytes is not 0 if the attempt has outgrown its grant. The next one waits for that much.
	neededBytes int64
	// permit is nil for an attempt that is not limited, and after the end.
	permit *admission.Permit
	// suspensionCount is the number of its waits that have released the grant, which was of suspendedBytes.
	suspensionCount int
	suspendedBytes  int64
}

type attemptKey struct{}

var errOutgrown = errors.New("the request needs a larger grant")

func getAttempt(ctx context.Context) *attempt { return ctx.Value(attemptKey{}).(*attempt) }

// acquireGrant waits for the memory of the attempt, and for at least minBytes, until ctx ends.
func (a *attempt) acquireGrant(ctx context.Context, minBytes int64) (err error) {
	if a.cost == costOfStatus {
		return nil
	}
	h, budget := a.handler, a.handler.memory
	if a.cost.isStream {
		budget = h.streamMemory
	}
	// A request that takes more than a quarter of the budget would exclude others.
	for a.cost.parallelReadCount > 1 && h.computeBytes(a.cost) > h.options.MemoryBytes/4 {
		a.cost.parallelReadCount--
	}
	if a.grant, err = budget.Acquire(ctx, max(h.computeBytes(a.cost), minBytes)); err != nil {
		return newUnavailableError("%v", err)
	}
	return nil
}

func (a *attempt) releaseGrant() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.grant.Release()
	a.grant = nil
	a.suspendedBytes = 0
	a.permit.Release()
	a.permit = nil
}

// produce appends the output of write to the reply. It calls write again, with more memory or once the client has read a
// page, until that is whole. After an error the reply has none of that output, or the connection is aborted.
// ctx bounds the time to the first byte; the client may then take any time, and each read of the backend is bounded.
func (w *replyWriter) produce(ctx context.Context, cost memoryCost, write func(context.Context) error) error {
	w.resetResumePoint(nil)
	startOffset, inputs, minBytes := w.getOffset(), new(recordedInputs), int64(0)
	for {
		inputs.rewind(w.getOffset() > startOffset)
		if inputs.isReplaying {
			ctx = w.request.Context()
		}
		current := &attempt{handler: w.handler, cost: cost, inputs: inputs}
		err := current.acquirePermit(w.sentBytes > 0 || minBytes > 0)
		if err == nil {
			err = current.acquireGrant(ctx, minBytes)
		}
		if err == nil {
			err = w.runAttempt(ctx, current, write)
		}
		current.releaseGrant()
		cost = current.cost
		minBytes = max(minBytes, current.neededBytes)
		switch {
		case w.sendErr != nil:
			return w.sendErr
		case errors.Is(w.attemptErr, errSlowClient):
			w.attemptErr = nil
		case current.neededBytes > 0 && err != nil:
		case err == nil && w.isSkipping, w.attemptErr != nil:
			w.truncate(startOffset)
			return errReplyChanged
		case err != nil:
			w.truncate(startOffset)
			return err
		default:
			return nil
		}
	}
}

// runAttempt calls write, releases its grant, and then waits for a client that is behind.
func (w *replyWriter) runAttempt(ctx context.Context, current *attempt, write func(context.Context) error) error {
	defer w.waitForClient()
	defer current.releaseGrant()
	untimedContext, cancel := context.WithCancel(current.bindContext(w.request.Context()))
	defer cancel()
	current.untimedContext = untimedContext
	w.isUnbuffered = current.cost == costOfStatus || current.cost.isStream
	w.startAttempt()
	return write(current.bindContext(ctx))
}

// continueAsStream moves the request of ctx to the budget of streams. If it must wait for that, it fails, and is called again there.
func (w *replyWriter) continueAsStream(ctx context.Context, sizeBytes int64) error {
	current := getAttempt(ctx)
	if current.cost.isStream {
		return nil
	}
	current.cost = memoryCost{sizeBytes: sizeBytes, isStream: true}
	current.releaseGrant()
	if current.grant = w.handler.streamMemory.TryAcquire(sizeBytes); current.grant == nil {
		current.neededBytes = sizeBytes
		return errOutgrown
	}
	w.isUnbuffered = true
	return nil
}

// removeTimeout returns ctx, the context of an attempt, without the request timeout. It is for a scan
// that must advance on a slow store: each of its reads is bounded, and it ends its page after a time of its own.
func removeTimeout(ctx context.Context) context.Context { return getAttempt(ctx).untimedContext }

// limitParallelReads returns count, or the fewer concurrent reads that the request of ctx was admitted for.
func limitParallelReads(ctx context.Context, count int) int {
	if admittedCount := getAttempt(ctx).cost.parallelReadCount; admittedCount > 0 {
		return min(count, int(admittedCount))
	}
	return count
}

// reserveMemory makes the request of ctx hold addedBytes beside its cost, which rises when the store reads a larger ledger.
// If it would have to wait for them, it fails, and the next attempt waits instead.
func reserveMemory(ctx context.Context, addedBytes int64) error {
	current := getAttempt(ctx)
	sizeBytes := current.handler.computeBytes(current.cost) + addedBytes
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if current.grant == nil || current.grant.TryGrow(sizeBytes) {
		return nil
	}
	current.neededBytes = max(current.neededBytes, sizeBytes+addedBytes) // A page that doubles needs few attempts.
	return errOutgrown
}

// readLedger is Backend.ReadLedger within the memory of the request.
func (h *Handler) readLedger(ctx context.Context, sequence chain.Sequence) (*reader.Ledger, error) {
	if err := reserveMemory(ctx, 0); err != nil {
		return nil, err
	}
	return h.backend.ReadLedger(ctx, sequence)
}

// readExcerpt is Backend.ReadExcerpt within the memory of the request.
func (h *Handler) readExcerpt(ctx context.Context, sequence chain.Sequence, selection ledgerview.Selection) (*reader.Excerpt, error) {
	if err := reserveMemory(ctx, 0); err != nil {
		return nil, err
	}
	return h.backend.ReadExcerpt(ctx, sequence, selection)
}

// serveFunc writes a reply, or its part from writer.resumePoint on. It may be called repeatedly, and must then write the same bytes.
// ctx ends with the request timeout.
type serveFunc func(ctx context.Context, writer *replyWriter, request *http.Request) error

// handleAdmitted adds a route that holds memory of the budget while it computes.
func (h *Handler) handleAdmitted(pattern string, cost memoryCost, serve serveFunc, names ...string) {
	h.handle(pattern, func(writer http.ResponseWriter, request *http.Request) { h.serveAdmitted(writer, request, cost, serve) }, names...)
}

// serveAdmitted answers one request of a route of handleAdmitted.
func (h *Handler) serveAdmitted(output http.ResponseWriter, request *http.Request, cost memoryCost, serve serveFunc) {
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	writer := h.newReplyWriter(output, request)
	writer.finish(writer.produce(ctx, cost, func(ctx context.Context) error { return serve(ctx, writer, request) }))
}

// handleJSON adds a route whose reply is computed within the request timeout and then encoded.
func (h *Handler) handleJSON(pattern string, cost memoryCost, getReply func(context.Context, *http.Request) (any, error), names ...string) {
	h.handleAdmitted(pattern, cost, func(ctx context.Context, writer *replyWriter, request *http.Request) error {
		reply, err := getReply(ctx, request)
		if ledger, isLedger := reply.(*ledgerReply); isLedger && err == nil {
			ledger.write(writer)
		} else if err == nil {
			writeJSON(writer, http.StatusOK, reply)
		}
		return err
	}, names...)
}
