package query

import (
	"context"
	"net/http"
	"os"
	"time"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/query/admission"
)

const (
	minDefaultMemoryBytes = 128 << 20
	maxDefaultMemoryBytes = 4 << 30
	// requestBytes is the memory of a request that reads no ledger.
	requestBytes = 64 << 10
	// scanBatchBytes is what the backend holds beside one ledger while it reads consecutive ledgers.
	scanBatchBytes = 1 << 20
	// writeBlockBytes is the part of a reply that a client must receive within writeTimeout.
	writeBlockBytes = 128 << 10
	writeTimeout    = 30 * time.Second
)

// GetDefaultMemoryBytes returns the default of Options.MemoryBytes: an eighth of the memory, from 128 MiB to 4 GiB.
func GetDefaultMemoryBytes() int64 {
	return min(max(machine.GetMemoryBytes()/8, minDefaultMemoryBytes), maxDefaultMemoryBytes)
}

// memoryCost is the most memory that a request needs while its reply is computed.
type memoryCost struct {
	// ledgerCount is the number of ledgers, or of values of their size, that it holds at once.
	ledgerCount int64
	sizeBytes   int64
}

var (
	costOfStatus = memoryCost{}
	// costOfLedger is that of one ledger and its encoding.
	costOfLedger = memoryCost{ledgerCount: 3}
	// costOfScan is that of reading consecutive ledgers, one at a time.
	costOfScan = memoryCost{ledgerCount: 2, sizeBytes: 2 * scanBatchBytes}
	// costOfParallelReads is that of maxParallelReads ledgers and a page.
	costOfParallelReads = memoryCost{ledgerCount: maxParallelReads + 2}
)

// replyWriter is the response of an admitted request. A client must receive each
// block of it within writeTimeout, and the budget may abort it if it is read slowly.
type replyWriter struct {
	http.ResponseWriter
	*admission.Grant
}

// admitRequest waits for the memory of a request until ctx ends. The caller must call Release on the result.
func (h *Handler) admitRequest(ctx context.Context, writer http.ResponseWriter, cost memoryCost) (*replyWriter, error) {
	sizeBytes := requestBytes + cost.sizeBytes
	if cost.ledgerCount > 0 {
		sizeBytes += cost.ledgerCount * h.backend.GetLargestLedgerBytes()
	}
	grant, err := h.memory.Acquire(ctx, sizeBytes, func() { setWriteDeadline(writer, time.Now()) })
	if err != nil {
		return nil, newUnavailableError("%v", err)
	}
	return &replyWriter{writer, grant}, nil
}

func setWriteDeadline(writer http.ResponseWriter, deadline time.Time) {
	_ = http.NewResponseController(writer).SetWriteDeadline(deadline) // fails only without a connection
}

// Unwrap serves http.ResponseController.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *replyWriter) Write(data []byte) (writtenBytes int, err error) {
	for len(data) > 0 && err == nil {
		if w.IsAborted() {
			return writtenBytes, os.ErrDeadlineExceeded
		}
		extendWriteDeadline(w.ResponseWriter)
		var count int
		w.TimeWrite(func() { count, err = w.ResponseWriter.Write(data[:min(len(data), writeBlockBytes)]) })
		writtenBytes, data = writtenBytes+count, data[count:]
	}
	return writtenBytes, err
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
func (h *Handler) handleAdmitted(pattern string, cost memoryCost, serve func(ctx context.Context, writer *replyWriter, request *http.Request) error) {
	h.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), h.options.RequestTimeout)
		defer cancel()
		admitted, err := h.admitRequest(ctx, writer, cost)
		if err == nil {
			defer admitted.Release()
			err = serve(ctx, admitted, request)
		}
		if err != nil {
			writeError(writer, err)
		}
	})
}

// handleJSON adds a route whose reply is computed within the request timeout and then encoded.
func (h *Handler) handleJSON(pattern string, cost memoryCost, getReply func(context.Context, *http.Request) (any, error)) {
	h.handleAdmitted(pattern, cost, func(ctx context.Context, writer *replyWriter, request *http.Request) error {
		reply, err := getReply(ctx, request)
		if err == nil {
			writeJSON(encodedWriter{writer}, http.StatusOK, reply)
		}
		return err
	})
}
