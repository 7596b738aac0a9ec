package query

import (
	"cmp"
	"errors"
	"hash/crc32"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/segmentio/asm/base64"

	"ledgersync/internal/platform/endpoint"
)

const (
	// pageBytes is the unit in which a reply is sent. A store keeps at most two pages while it waits for the client.
	pageBytes = 128 << 10
	// pageCapacityBytes has room for the last group of base64, which may start in the last byte of a page.
	pageCapacityBytes = pageBytes + 4
	// An attempt waits for a page to be sent for as long as another attempt would take, within these bounds.
	minSendWait = 5 * time.Millisecond
	maxSendWait = time.Second
)

var (
	errSlowClient   = errors.New("the client has not read the previous page")
	errReplyChanged = errors.New("the reply differs from the part that was sent")
)

var (
	pages         = sync.Pool{New: func() any { return new([pageCapacityBytes]byte) }}
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// replyWriter sends a reply page by page; see journal/paged-replies.md.
//
// An attempt produces the reply under a memory grant. If the client falls a page behind, every write fails, so the attempt
// returns and frees its memory. Once that page is sent, another attempt starts at the last resume point. The writer discards the bytes that
// it has already, and compares their checksum, so a client gets one attempt's reply or a broken connection.
type replyWriter struct {
	handler *Handler
	request *http.Request
	output  http.ResponseWriter
	// writeError writes the reply that replaces a failed one.
	writeError func(http.ResponseWriter, error)
	// header and statusCode are sent with the first page, so an earlier error can replace them.
	header     http.Header
	statusCode int
	sentBytes  int64

	page []byte
	// backlog is nil if every write must wait for the client. isBehind is true while it holds a part of a page.
	backlog  endpoint.Backlog
	isBehind bool
	// sendErr ends the reply, and attemptErr only the present attempt.
	sendErr, attemptErr error
	// isUnbuffered is true if the present attempt cannot be repeated, and waits for the client.
	isUnbuffered bool

	// resumePoint is the argument of setResumePoint.
	resumePoint any
	// written describes the bytes since resumePoint. skipped is the part that this attempt has repeated.
	written, skipped checksummedBytes
	isSkipping       bool

	attemptStart time.Time
	sendWait     time.Duration // 0 until the attempt has written a new byte
}

type checksummedBytes struct {
	count    int64
	checksum uint32
}

func (c *checksummedBytes) add(data []byte, isStored bool) {
	c.count += int64(len(data))
	if !isStored {
		c.checksum = crc32.Update(c.checksum, checksumTable, data)
	}
}

// newReplyWriter returns the writer of the reply to request. The caller must call finish.
func (h *Handler) newReplyWriter(output http.ResponseWriter, request *http.Request) *replyWriter {
	return &replyWriter{
		handler: h, request: request, output: output, writeError: writeError,
		header: http.Header{}, backlog: endpoint.GetBacklog(request.Context()),
	}
}

func (w *replyWriter) Header() http.Header { return w.header }

func (w *replyWriter) WriteHeader(statusCode int) { w.statusCode = statusCode }

// Unwrap and FlushError serve http.ResponseController, for an attempt that is unbuffered.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.output }

func (w *replyWriter) FlushError() error {
	if _, err := w.Write(nil); err != nil {
		return err
	}
	return http.NewResponseController(w.output).Flush()
}

// setResumePoint declares that a later attempt finds point in resumePoint, and writes only what follows this call.
// It has no effect after a write has failed, nor before the attempt has repeated what the writer has.
func (w *replyWriter) setResumePoint(point any) {
	if w.getError() == nil && !w.isSkipping {
		w.resetResumePoint(point)
	}
}

func (w *replyWriter) resetResumePoint(point any) {
	w.resumePoint = point
	w.written = checksummedBytes{}
}

func (w *replyWriter) startAttempt() {
	w.skipped = checksummedBytes{}
	w.isSkipping = w.written.count > 0
	w.attemptErr = nil
	w.attemptStart = time.Now()
	w.sendWait = 0
}

func (w *replyWriter) getError() error { return cmp.Or(w.sendErr, w.attemptErr) }

// getOffset returns the size of the reply so far.
func (w *replyWriter) getOffset() int64 { return w.sentBytes + int64(len(w.page)) }

// truncate discards the reply from offset on. It aborts the connection if a part of that is sent, so that no client takes it for the whole.
func (w *replyWriter) truncate(offset int64) {
	if offset < w.sentBytes {
		panic(http.ErrAbortHandler)
	}
	w.page = w.page[:offset-w.sentBytes]
	w.isSkipping = false
	w.attemptErr = nil
	w.resetResumePoint(nil)
}

func (w *replyWriter) allocatePage() {
	if w.page == nil {
		w.page = pages.Get().(*[pageCapacityBytes]byte)[:0]
	}
}

// appendText adds a short text without sending anything, so it never ends an attempt. No attempt may repeat it.
func (w *replyWriter) appendText(text string) {
	w.allocatePage()
	w.page = append(w.page, text...)
	w.resetResumePoint(w.resumePoint)
}

// skip returns the part of data that no earlier attempt has written.
func (w *replyWriter) skip(data []byte, isStored bool) []byte {
	count := min(int64(len(data)), w.written.count-w.skipped.count)
	w.skipped.add(data[:count], isStored)
	w.isSkipping = w.skipped.count < w.written.count
	if !w.isSkipping && w.skipped != w.written {
		w.attemptErr = errReplyChanged
	}
	return data[count:]
}

// Write keeps its first error, so a caller may check only the last.
func (w *replyWriter) Write(data []byte) (int, error) {
	if err := w.writeData(data, false); err != nil {
		return 0, err
	}
	return len(data), nil
}

// writeStored is Write for stitched data, which is immutable and so needs no checksum.
func (w *replyWriter) writeStored(data []byte) error { return w.writeData(data, true) }

func (w *replyWriter) writeData(data []byte, isStored bool) error {
	if w.isUnbuffered {
		w.flushPage()
		w.send(data)
		return w.sendErr
	}
	if w.isSkipping && w.getError() == nil {
		data = w.skip(data, isStored)
	}
	for len(data) > 0 && w.getError() == nil {
		if w.sendWait == 0 {
			w.sendWait = min(max(time.Since(w.attemptStart), minSendWait), maxSendWait)
		}
		count := w.acceptPrefix(data)
		w.written.add(data[:count], isStored)
		data = data[count:]
	}
	return w.getError()
}

// acceptPrefix sends or keeps a prefix of data, and returns its size. That is 0 if it has to send the page first.
func (w *replyWriter) acceptPrefix(data []byte) (count int) {
	isPageFull, hasWholePage := len(w.page) >= pageBytes, len(data) >= pageBytes
	switch {
	case isPageFull && w.isBehind:
		w.attemptErr = errSlowClient
	case isPageFull, hasWholePage && len(w.page) > 0 && !w.isBehind:
		w.trySend(w.takePage())
	case hasWholePage && !w.isBehind:
		count = pageBytes
		w.trySend(data[:count])
	default:
		w.allocatePage()
		count = min(len(data), pageBytes-len(w.page))
		w.page = append(w.page, data[:count]...)
	}
	return count
}

// writeBase64 encodes content, which is stitched data, directly into the page.
func (w *replyWriter) writeBase64(content []byte) {
	w.allocatePage()
	for len(content) > 0 && w.getError() == nil {
		partBytes := max((pageBytes-len(w.page))/4, 1) * 3
		if unneededBytes := (w.written.count - w.skipped.count - 1) / 4 * 3; w.isSkipping && unneededBytes > 0 {
			partBytes = int(min(unneededBytes, int64(len(content))))
			w.skipped.count += int64(base64.StdEncoding.EncodedLen(partBytes))
		} else {
			partBytes = min(partBytes, len(content))
			_ = w.writeStored(appendBase64(w.page[len(w.page):], content[:partBytes]))
		}
		content = content[partBytes:]
	}
}

func appendBase64(buffer, content []byte) []byte {
	sizeBytes := base64.StdEncoding.EncodedLen(len(content))
	if cap(buffer) < sizeBytes { // appendText has filled the page.
		buffer = make([]byte, sizeBytes)
	}
	base64.StdEncoding.Encode(buffer[:sizeBytes], content)
	return buffer[:sizeBytes]
}

// send writes the header, if it is still due, and data.
// net/http never fails a write of the body of HEAD, and fixes its header within a page.
func (w *replyWriter) send(data []byte) {
	if w.sentBytes == 0 {
		maps.Copy(w.output.Header(), w.header)
		if w.statusCode != 0 {
			w.output.WriteHeader(w.statusCode)
			w.statusCode = 0
		}
	}
	if w.sendErr != nil || len(data) == 0 {
		return
	}
	w.sentBytes += int64(len(data))
	_, w.sendErr = w.output.Write(data)
	if w.request.Method == http.MethodHead && w.sentBytes >= pageBytes {
		w.sendErr = http.ErrBodyNotAllowed
	}
}

// trySend is send, but waits for the client at most sendWait. While other requests wait for memory, that is the limit
// for all pages of the attempt together, or a client that takes each page just in time would keep the grant to the end.
func (w *replyWriter) trySend(data []byte) {
	if w.backlog == nil {
		w.send(data)
		return
	}
	start := time.Now()
	w.isBehind = !w.backlog.WriteWithin(w.sendWait, func() { w.send(data) })
	if w.handler.memory.HasWaitingRequest() {
		w.sendWait = max(w.sendWait-time.Since(start), time.Nanosecond)
	}
}

// takePage returns the content of the page, which is valid until the next write, and empties it.
func (w *replyWriter) takePage() []byte {
	content := w.page
	w.page = w.page[:0]
	return content
}

// waitForClient sends what the client has fallen behind.
func (w *replyWriter) waitForClient() {
	if w.isBehind {
		w.isBehind = false
		w.sendErr = cmp.Or(w.sendErr, w.backlog.Drain())
		w.flushPage()
	}
}

// flushPage sends the page, and waits for the client.
func (w *replyWriter) flushPage() { w.send(w.takePage()) }

// finish sends the last page. If err is not nil, it replaces the reply.
func (w *replyWriter) finish(err error) {
	switch {
	case errors.Is(w.sendErr, http.ErrBodyNotAllowed):
	case err != nil:
		w.truncate(0)
		w.writeError(w.output, err)
	default:
		w.flushPage()
	}
	if cap(w.page) == pageCapacityBytes {
		pages.Put((*[pageCapacityBytes]byte)(w.page[:pageCapacityBytes]))
	}
}

// recoverHeadAbort, when deferred, keeps a handler whose writes were ended for HEAD from aborting the connection.
func (w *replyWriter) recoverHeadAbort() {
	if !errors.Is(w.sendErr, http.ErrBodyNotAllowed) {
		return
	}
	value := recover()
	if err, _ := value.(error); value != nil && !errors.Is(err, http.ErrAbortHandler) {
		panic(value)
	}
}
