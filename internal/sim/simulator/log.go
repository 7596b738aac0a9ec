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
	"time"
)

// processLabel is the pprof label that names the process of a goroutine. With GODEBUG=tracebacklabels=1 each stack shows it.
const processLabel = "process"

var processLabelPattern = regexp.MustCompile(`"` + processLabel + `": "([^"]+)"`)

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

func (h logHandler) Handle(ctx context.Context, record slog.Record) error {
	var header [256]byte
	if match := processLabelPattern.FindSubmatch(header[:runtime.Stack(header[:], false)]); match != nil {
		record.Message = string(match[1]) + ": " + record.Message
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
