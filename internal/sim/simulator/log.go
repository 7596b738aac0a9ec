package simulator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"regexp"
	"runtime"
	"sync"
	"time"
)

// processLabel is the pprof label that names the process of a goroutine. With GODEBUG=tracebacklabels=1 each stack shows it.
const processLabel = "process"

var processLabelPattern = regexp.MustCompile(`"` + processLabel + `": "([^"]+)"`)

// blockedLogs maps the name of a host to the channel that ends its blockLog.
var blockedLogs sync.Map

// logHandler adds the process to each record, since all roles share the default logger.
type logHandler struct {
	slog.Handler
	// hashed formats records for the runHash, whatever the level of the log is.
	hashed slog.Handler
}

// newLogHandler returns a handler that gives times as virtual seconds from now. The level is LEDGERSYNC_LOG_LEVEL, as for the roles.
func newLogHandler(output io.Writer) slog.Handler {
	start := time.Now()
	var level slog.Level
	_ = level.UnmarshalText([]byte(os.Getenv("LEDGERSYNC_LOG_LEVEL"))) // Otherwise it stays info.
	formatTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.3f", attribute.Value.Time().Sub(start).Seconds()))
		}
		return attribute
	}
	return logHandler{
		Handler: slog.NewTextHandler(output, &slog.HandlerOptions{Level: min(level, slog.LevelInfo), ReplaceAttr: formatTime}),
		hashed:  slog.NewTextHandler(runHash, nil),
	}
}

func (h logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return logHandler{h.Handler.WithAttrs(attributes), h.hashed.WithAttrs(attributes)}
}

// getProcessName returns the host of the calling goroutine, or "" outside the cluster.
func getProcessName() string {
	var header [256]byte
	if match := processLabelPattern.FindSubmatch(header[:runtime.Stack(header[:], false)]); match != nil {
		return string(match[1])
	}
	return ""
}

// blockLog makes each goroutine of a host wait at its next use of the log, with the locks that it holds, until stop is called.
func blockLog(hostName string) (stop func()) {
	released := make(chan struct{})
	blockedLogs.Store(hostName, released)
	return func() {
		blockedLogs.Delete(hostName)
		close(released)
	}
}

// Enabled blocks at every level, so that the level of the log does not change a run.
func (h logHandler) Enabled(ctx context.Context, level slog.Level) bool {
	if released, isBlocked := blockedLogs.Load(getProcessName()); isBlocked {
		<-released.(chan struct{})
	}
	return h.Handler.Enabled(ctx, level)
}

func (h logHandler) Handle(ctx context.Context, record slog.Record) error {
	if name := getProcessName(); name != "" {
		record.Message = name + ": " + record.Message
	}
	if h.hashed.Enabled(ctx, record.Level) {
		_ = h.hashed.Handle(ctx, record) // never fails
	}
	return h.Handler.Handle(ctx, record)
}

// logWriter puts the runner's events into the log, between those of the roles.
type logWriter struct{}

func (logWriter) Write(line []byte) (int, error) {
	slog.Info("runner: " + string(bytes.TrimSpace(line)))
	return len(line), nil
}
