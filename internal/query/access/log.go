package access

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// StandardOutput is the path of a log that goes to standard output.
	StandardOutput = "-"

	flushInterval = 100 * time.Millisecond
	// stopTimeout keeps a blocked disk from delaying the exit of the process.
	stopTimeout = 5 * time.Second
	// maxPendingBytes bounds the lines that wait for a slow or blocked disk. It is about 60,000 requests.
	maxPendingBytes = 16 << 20
)

var loggedMethods = []string{
	http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete, http.MethodOptions,
}

// Log writes one line of JSON for each request. No request waits for the disk. Several processes may append to one file.
type Log struct {
	path    string
	handler slog.Handler
	pending pendingLines
	// These belong to run. hasPartialLine is true if a failed write has ended within a line.
	file           *os.File
	hasPartialLine bool
}

// pendingLines is the lines that have not been written yet.
type pendingLines struct {
	mutex     sync.Mutex
	content   []byte
	lineCount int64
	lostLines prometheus.Counter
}

// Write appends one line, or counts it as lost.
func (p *pendingLines) Write(line []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.content)+len(line) > maxPendingBytes {
		p.lostLines.Inc()
		return len(line), nil
	}
	p.content = append(p.content, line...)
	p.lineCount++
	return len(line), nil
}

// swap returns the pending lines, and collects the next ones in the memory of spare.
func (p *pendingLines) swap(spare []byte) (content []byte, lineCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	content, lineCount, p.content, p.lineCount = p.content, p.lineCount, spare[:0], 0
	return content, lineCount
}

// OpenLog opens the file at path for appending, and creates it with mode 0600. Call Start before the first request.
func OpenLog(path, storeName string) (*Log, error) {
	l := &Log{path: path, file: os.Stdout}
	l.handler = slog.NewJSONHandler(&l.pending, nil).WithAttrs([]slog.Attr{slog.String("store", storeName)})
	if path == StandardOutput {
		return l, nil
	}
	var err error
	l.file, err = openLogFile(path)
	return l, err
}

func openLogFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// appendExchange logs no text that the client has chosen freely, since a misplaced secret could be in any of it.
// The path of a successful request has been parsed by its route.
func (l *Log) appendExchange(e *Exchange, isComplete bool) {
	name, method, path := "", "other", ""
	if e.token != nil {
		name = e.token.name
	}
	if slices.Contains(loggedMethods, e.request.Method) {
		method = e.request.Method
	}
	if isServed := e.Route != "" && e.statusCode/100 == 2; isServed {
		path = e.request.URL.Path
	}
	record := slog.NewRecord(e.startTime.UTC(), slog.LevelInfo, "request", 0)
	record.AddAttrs(slog.String("token", name), slog.String("client", e.request.RemoteAddr),
		slog.String("method", method), slog.String("route", e.Route), slog.String("path", path),
		slog.Int("status", e.statusCode), slog.Bool("complete", isComplete), slog.Int64("bytes", e.sentBytes),
		slog.Int64("duration_us", time.Since(e.startTime).Microseconds()))
	_ = l.handler.Handle(context.Background(), record) // pendingLines never fails
}

// Start writes the lines until stop is called, which writes the remaining ones and closes the file. l and registerer may be nil.
func (l *Log) Start(registerer prometheus.Registerer) (stop func()) {
	lostLines := promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "ledgersync_store_access_log_lost_lines_total", Help: "Requests whose line could not be written to the access log.",
	})
	if l == nil {
		return func() {}
	}
	l.pending.lostLines = lostLines
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		l.run(ctx)
	}()
	return func() {
		cancel()
		select {
		case <-done:
		case <-time.After(stopTimeout):
		}
	}
}

func (l *Log) run(ctx context.Context) {
	defer l.Close()
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	var content []byte
	var lineCount int64
	var hasFailed bool
	for isRunning := true; isRunning; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			isRunning = false
		}
		if content, lineCount = l.pending.swap(content); lineCount == 0 {
			continue
		}
		err := l.writeLines(content)
		if err != nil {
			l.pending.lostLines.Add(float64(lineCount))
		}
		if err != nil && !hasFailed {
			slog.Error("the access log cannot be written; requests are served, and their lines are lost", "error", err)
		}
		hasFailed = err != nil
	}
}

// Close closes the file of a log that is not running.
func (l *Log) Close() {
	if l.path != StandardOutput {
		_ = l.file.Close() // It has no buffer.
	}
}

// writeLines appends to the file that path names now, so that a rotation needs no signal.
// If that cannot be opened, the previous file stays.
func (l *Log) writeLines(content []byte) error {
	if l.path == StandardOutput {
		_, err := l.file.Write(content)
		return err
	}
	if file, err := openLogFile(l.path); err == nil {
		l.Close()
		l.file = file
	}
	if l.hasPartialLine {
		content = append([]byte{'\n'}, content...)
	}
	count, err := l.file.Write(content)
	if count > 0 {
		l.hasPartialLine = content[count-1] != '\n'
	}
	return err
}
