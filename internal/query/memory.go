package query

import (
	"context"
	"errors"
	"net/http"
	"os"
	"time"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/store/reader"
)

const (
	minDefaultMemoryBytes = 128 << 20
	maxDefaultMemoryBytes = 4 << 30
	// statusMemoryBytes is the separate budget of the requests with costOfStatus, which no query delays.
	statusMemoryBytes = 64 << 20
	// requestBytes is the memory of a request that reads no ledger.
	requestBytes = 64 << 10
	// scanBatchBytes is what the backend holds beside one ledger while it reads consecutive ledgers.
	scanBatchBytes = 1 << 20
	// pageExpansion is the memory of a page of transactions over its XDR: a copy, its decoded form, and the JSON of both in a growing buffer.
	pageExpansion = 6
	// writeBlockBytes is the part of a reply whose write the budget times.
	writeBlockBytes = 128 << 10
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
}

var (
	costOfStatus = memoryCost{}
	// costOfLedger is that of one ledger and its encoding.
	costOfLedger = memoryCost{ledgerCount: 3}
	// costOfScan is that of reading consecutive ledgers, one at a time.
	costOfScan = memoryCost{ledgerCount: 2, sizeBytes: 2 * scanBatchBytes}
	// costOfParallelReads is that of maxParallelReads ledgers and a page.
	costOfParallelReads = memoryCost{ledgerCount: 2, parallelReadCount: maxParallelReads}
)

// replyWriter is the response of an admitted request. The budget may spill or abort it if it is read slowly.
type replyWriter struct {
	http.ResponseWriter
	*admission.Grant
	handler *Handler
	cost    memoryCost
	// hasExactSize is true once Resize has replaced cost.
	hasExactSize bool
	// isHead is true if net/http discards the body, of which it has been given discardedBytes.
	isHead         bool
	discardedBytes int
}

type replyWriterKey struct{}

// computeBytes returns a cost for the largest ledger that the store has read so far.
func (h *Handler) computeBytes(cost memoryCost) int64 {
	sizeBytes := requestBytes + cost.sizeBytes
	if cost.ledgerCount > 0 {
		sizeBytes += (cost.ledgerCount + cost.parallelReadCount) * h.backend.GetLargestLedgerBytes()
	}
	return sizeBytes
}

// admitRequest waits for the memory of a request until ctx ends. The caller must call Release on the result.
func (h *Handler) admitRequest(ctx context.Context, writer http.ResponseWriter, cost memoryCost) (*replyWriter, error) {
	budget := h.memory
	if cost == costOfStatus {
		budget = h.statusMemory
	}
	// A request that takes more than a quarter of the budget would exclude others.
	for cost.parallelReadCount > 1 && h.computeBytes(cost) > h.options.MemoryBytes/4 {
		cost.parallelReadCount--
	}
	grant, err := budget.Acquire(ctx, h.computeBytes(cost), func() { setWriteDeadline(writer, time.Now()) })
	if err != nil {
		return nil, newUnavailableError("%v", err)
	}
	h.allowSpill(ctx, grant)
	return &replyWriter{ResponseWriter: writer, Grant: grant, handler: h, cost: cost}, nil
}

// allowSpill lets the budget free grant by moving the reply to the request of ctx to the disk.
func (h *Handler) allowSpill(ctx context.Context, grant *admission.Grant) {
	grant.SetSpill(func() bool { return endpoint.SpillReply(ctx, h.options.SpillSpace) })
}

// bindContext returns the context in which reserveMemory charges this request.
func (w *replyWriter) bindContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, replyWriterKey{}, w)
}

// removeTimeout returns ctx, the context of an admitted request, without the request timeout. It is for a scan
// that must advance on a slow store: each of its reads is bounded, and it ends its page after a time of its own.
func removeTimeout(ctx context.Context, request *http.Request) context.Context {
	return context.WithValue(request.Context(), replyWriterKey{}, ctx.Value(replyWriterKey{}))
}

// limitParallelReads returns count, or the fewer concurrent reads that the request of ctx was admitted for.
func limitParallelReads(ctx context.Context, count int) int {
	if w, isAdmitted := ctx.Value(replyWriterKey{}).(*replyWriter); isAdmitted && w.cost.parallelReadCount > 0 {
		return min(count, int(w.cost.parallelReadCount))
	}
	return count
}

// reserveMemory waits until the request of ctx holds pageBytes beside its cost, which rises when the store reads a larger ledger.
func reserveMemory(ctx context.Context, pageBytes int64) error {
	w, isAdmitted := ctx.Value(replyWriterKey{}).(*replyWriter)
	if !isAdmitted {
		return nil
	}
	sizeBytes := w.handler.computeBytes(w.cost) + pageBytes
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, w.handler.options.RequestTimeout)
		defer cancel()
	}
	if err := w.Grow(ctx, sizeBytes); err != nil {
		return newUnavailableError("%v", err)
	}
	return nil
}

// readLedger is Backend.ReadLedger within the memory of the request.
func (h *Handler) readLedger(ctx context.Context, sequence chain.Sequence) (*reader.Ledger, error) {
	if err := reserveMemory(ctx, 0); err != nil {
		return nil, err
	}
	return h.backend.ReadLedger(ctx, sequence)
}

// Resize states the memory that the request holds from now on.
func (w *replyWriter) Resize(sizeBytes int64) {
	w.hasExactSize = true
	w.Grant.Resize(sizeBytes)
}

func setWriteDeadline(writer http.ResponseWriter, deadline time.Time) {
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // fails only without a connection
}

// Unwrap serves http.ResponseController.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *replyWriter) Write(data []byte) (writtenBytes int, err error) {
	if w.isHeadComplete() {
		return 0, http.ErrBodyNotAllowed
	}
	if w.isHead {
		w.discardedBytes += len(data)
	}
	if !w.hasExactSize { // A stream may have reached larger ledgers.
		w.Grant.Resize(w.handler.computeBytes(w.cost))
	}
	for len(data) > 0 && err == nil {
		if w.IsAborted() {
			return writtenBytes, os.ErrDeadlineExceeded
		}
		var count int
		w.TimeWrite(func() { count, err = w.ResponseWriter.Write(data[:min(len(data), writeBlockBytes)]) })
		writtenBytes, data = writtenBytes+count, data[count:]
	}
	return writtenBytes, err
}

// isHeadComplete reports whether net/http has fixed the header of a reply to HEAD. It never fails a write of that body.
func (w *replyWriter) isHeadComplete() bool { return w.discardedBytes > writeBlockBytes }

// recoverHeadAbort, when deferred, keeps a stream that Write has ended for HEAD from aborting the connection.
func (w *replyWriter) recoverHeadAbort() {
	if !w.isHeadComplete() {
		return
	}
	value := recover()
	if err, _ := value.(error); value != nil && !errors.Is(err, http.ErrAbortHandler) {
		panic(value)
	}
}

// Release returns the memory. If the reply was aborted it ends the handler, so
// that the client cannot take a partial reply for a whole one.
func (w *replyWriter) Release() {
	if w.Grant.Release(); w.IsAborted() {
		panic(http.ErrAbortHandler)
	}
}

// encodedWriter is for an encoder that writes a whole reply at once, when the request holds nothing else.
type encodedWriter struct{ *replyWriter }

func (w encodedWriter) Write(data []byte) (int, error) {
	w.Resize(requestBytes + int64(cap(data)))
	return w.replyWriter.Write(data)
}

// handleAdmitted adds a route that holds memory of the budget while it runs. ctx
// ends with the request timeout; a streamed reply uses the request's context instead.
// serve returns an error only if it has written nothing.
func (h *Handler) handleAdmitted(pattern string, cost memoryCost,
	serve func(ctx context.Context, writer *replyWriter, request *http.Request) error, names ...string) {
	h.handle(pattern, func(writer http.ResponseWriter, request *http.Request) { h.serveAdmitted(writer, request, cost, serve) }, names...)
}

// serveAdmitted answers one request of a route of handleAdmitted.
func (h *Handler) serveAdmitted(writer http.ResponseWriter, request *http.Request, cost memoryCost, serve func(context.Context, *replyWriter, *http.Request) error) {
	ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
	defer cancel()
	admitted, err := h.admitRequest(ctx, writer, cost)
	if err == nil {
		defer admitted.Release()
		admitted.isHead = request.Method == http.MethodHead
		defer admitted.recoverHeadAbort()
		err = serve(admitted.bindContext(ctx), admitted, request)
	}
	if err != nil {
		writeError(writer, err)
	}
}

// handleJSON adds a route whose reply is computed within the request timeout and then encoded.
func (h *Handler) handleJSON(pattern string, cost memoryCost, getReply func(context.Context, *http.Request) (any, error), names ...string) {
	h.handleAdmitted(pattern, cost, func(ctx context.Context, writer *replyWriter, request *http.Request) error {
		reply, err := getReply(ctx, request)
		if ledger, isLedger := reply.(*ledgerReply); isLedger && err == nil {
			ledger.write(writer)
		} else if err == nil {
			writeJSON(encodedWriter{writer}, http.StatusOK, reply)
		}
		return err
	}, names...)
}
