package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

// A pipeline carries small calls as frames on one upgraded HTTP/1.1 connection. Concurrent frames share a
// system call, and a call costs a fraction of an HTTP/2 request; see journal/search-fan-out.md.
//
//	frame = size of the payload u32, call ID u32, payload
const (
	pipelineProtocol = "ledgersync-pipeline"
	frameHeaderBytes = 8
	// maxPendingCalls bounds what a paused peer accumulates until its connection is closed.
	maxPendingCalls = 1 << 14
	// maxRetainedBytes bounds the write buffers that an idle connection keeps.
	maxRetainedBytes = 64 << 10
)

var (
	errPipelineClosed = errors.New("the connection was closed")
	errNoReply        = errors.New("no reply within the timeout")
)

// frameWriter queues frames, and writes all that have accumulated at once. It is safe for concurrent use.
type frameWriter struct {
	mutex          sync.Mutex
	queued, spare  []byte
	isFlushing     bool
	afterNextFlush []func()
}

// addFrame reports whether the caller must call flush. afterWrite, if not nil, is called once the frame is written or lost.
func (w *frameWriter) addFrame(id uint32, payload []byte, afterWrite func()) (mustFlush bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queued = binary.LittleEndian.AppendUint32(w.queued, uint32(len(payload)))
	w.queued = append(binary.LittleEndian.AppendUint32(w.queued, id), payload...)
	if afterWrite != nil {
		w.afterNextFlush = append(w.afterNextFlush, afterWrite)
	}
	mustFlush = !w.isFlushing
	w.isFlushing = true
	return mustFlush
}

// flush writes until the queue is empty. It closes conn after an error, which its reader then reports.
func (w *frameWriter) flush(conn io.WriteCloser) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queued) > 0 {
		frames, callbacks := w.queued, w.afterNextFlush
		w.queued = w.spare[:0]
		w.afterNextFlush = nil
		w.mutex.Unlock()
		if _, err := conn.Write(frames); err != nil {
			_ = conn.Close() // err is the cause
		}
		for _, callback := range callbacks {
			callback()
		}
		w.mutex.Lock()
		if w.spare = frames; cap(frames) > maxRetainedBytes {
			w.spare = nil
		}
	}
	w.isFlushing = false
}

func readFrame(input io.Reader) (id uint32, payload []byte, err error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return 0, nil, err
	}
	sizeBytes := binary.LittleEndian.Uint32(header[:])
	if sizeBytes > maxMessageBytes {
		return 0, nil, fmt.Errorf("frame has %d bytes, the limit is %d", sizeBytes, maxMessageBytes)
	}
	payload = make([]byte, sizeBytes)
	_, err = io.ReadFull(input, payload)
	return binary.LittleEndian.Uint32(header[4:]), payload, err
}

// HandlePipeline registers handler for the calls of a Pipeline to a server of Serve. Calls run concurrently.
// The context of a call ends after timeout, with its connection, or once its reply is sent.
func HandlePipeline(mux *http.ServeMux, path string, timeout time.Duration, handler func(ctx context.Context, request []byte) []byte) {
	mux.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) {
		conn, buffered, err := http.NewResponseController(response).Hijack()
		if err != nil {
			http.Error(response, "a pipeline needs HTTP/1.1: "+err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithCancel(getServerContext(request.Context()))
		defer cancel()
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		_, err = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+pipelineProtocol+"\r\n\r\n")
		var writer frameWriter
		for err == nil {
			var id uint32
			var payload []byte
			_ = conn.SetReadDeadline(time.Now().Add(2 * idleTimeout)) // fails only if the next read does
			if id, payload, err = readFrame(buffered); err == nil {
				go func() {
					ctx, cancel := context.WithTimeout(ctx, timeout)
					if writer.addFrame(id, handler(ctx, payload), cancel) {
						writer.flush(conn)
					}
				}()
			}
		}
	})
}

// Pipeline makes calls to one handler of HandlePipeline. It connects on demand, and is safe for concurrent use.
type Pipeline struct {
	// Context closes the connection when it ends.
	Context context.Context
	// Client is a result of NewBulkClient.
	Client        *http.Client
	Address, Path string
	// SilenceTimeout closes a connection that has pending calls and receives no reply.
	SilenceTimeout time.Duration

	mutex   sync.Mutex
	current *pipelineConn // nil while there is no connection
	// silenceStart is when the first call since the last reply was sent, or zero.
	silenceStart time.Time
}

// pipelineConn is one connection of a Pipeline, whose mutex guards its fields except writer.
type pipelineConn struct {
	writer    frameWriter
	stream    io.ReadWriteCloser // nil until it is connected
	timer     *time.Timer        // closes the connection
	pending   map[uint32]func([]byte, error)
	lastID    uint32
	startTime time.Time
}

// Send starts a call and never blocks. It calls deliver exactly once, with the reply or an error. deliver must not block.
func (p *Pipeline) Send(request []byte, deliver func(reply []byte, err error)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current == nil {
		ctx, cancel := context.WithCancelCause(p.Context)
		p.current = &pipelineConn{pending: map[uint32]func([]byte, error){}, writer: frameWriter{isFlushing: true}, startTime: time.Now()}
		p.current.timer = time.AfterFunc(dialTimeout+handshakeTimeout+maxRoundTrip, func() { cancel(errNoReply) })
		go p.runConn(ctx, cancel, p.current)
	}
	conn := p.current
	if p.silenceStart.IsZero() {
		p.silenceStart = time.Now()
	}
	switch {
	case len(conn.pending) == 0 && conn.stream != nil:
		conn.timer.Reset(p.SilenceTimeout)
	case len(conn.pending) == maxPendingCalls:
		deliver(nil, fmt.Errorf("%d calls are pending", maxPendingCalls))
		return
	}
	conn.lastID++
	conn.pending[conn.lastID] = deliver
	if conn.writer.addFrame(conn.lastID, request, nil) {
		go conn.writer.flush(conn.stream)
	}
}

// IsSilent reports whether the peer is paused or cut off: it has not replied for SilenceTimeout, a tenth
// of which the present connection has lasted.
func (p *Pipeline) IsSilent() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isOverdue := !p.silenceStart.IsZero() && time.Since(p.silenceStart) >= p.SilenceTimeout
	return isOverdue && p.current != nil && time.Since(p.current.startTime) > p.SilenceTimeout/10
}

func (p *Pipeline) runConn(ctx context.Context, cancel context.CancelCauseFunc, conn *pipelineConn) {
	stream, err := p.connect(ctx)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = stream.Close() })
		p.mutex.Lock()
		conn.stream = stream
		conn.timer.Reset(p.SilenceTimeout)
		p.mutex.Unlock()
		go conn.writer.flush(stream)
		err = p.deliverReplies(conn)
	}
	cancel(decodeError(err))
	p.mutex.Lock()
	p.current = nil
	if time.Since(p.silenceStart) < p.SilenceTimeout {
		p.silenceStart = time.Time{}
	}
	p.mutex.Unlock()
	conn.timer.Stop()
	for _, deliver := range conn.pending {
		deliver(nil, context.Cause(ctx))
	}
}

func (p *Pipeline) connect(ctx context.Context) (io.ReadWriteCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+p.Address+p.Path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {pipelineProtocol}}
	response, err := p.Client.Do(request)
	if err != nil {
		return nil, err
	}
	stream, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		_ = response.Body.Close() // The status is the cause.
		return nil, fmt.Errorf("%s has HTTP status %s, expected 101", request.URL, response.Status)
	}
	return stream, nil
}

func (p *Pipeline) deliverReplies(conn *pipelineConn) error {
	input := bufio.NewReader(conn.stream)
	for {
		id, payload, err := readFrame(input)
		if errors.Is(err, io.EOF) {
			return errPipelineClosed
		} else if err != nil {
			return err
		}
		p.mutex.Lock()
		deliver, timeout := conn.pending[id], p.SilenceTimeout
		if delete(conn.pending, id); len(conn.pending) == 0 {
			timeout = idleTimeout
		}
		conn.timer.Reset(timeout)
		p.silenceStart = time.Time{}
		p.mutex.Unlock()
		if deliver == nil {
			return fmt.Errorf("reply has the ID %d, which no pending call has", id)
		}
		deliver(payload, nil)
	}
}
