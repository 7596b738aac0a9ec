package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// crashHook receives the fatal errors of etcd, which would otherwise end the process.
type crashHook struct {
	once sync.Once
	done chan struct{} // closed once err is set
	err  error
}

func (h *crashHook) recordCrash(err error) {
	h.once.Do(func() {
		h.err = err
		close(h.done)
	})
}

// OnWrite implements zapcore.CheckWriteHook. It never returns, as its callers require.
func (h *crashHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	h.recordCrash(fmt.Errorf("etcd failed: %s %v", entry.Message, convertFields(fields)))
	select {}
}

// newLogger returns a logger that forwards etcd's warnings and errors to slog
// at debug level: it emits many for events that this package handles.
func newLogger(hook *crashHook) *zap.Logger {
	return zap.New(debugCore{}, zap.WithPanicHook(hook), zap.WithFatalHook(hook))
}

type debugCore struct{ fields []zapcore.Field }

func (debugCore) Enabled(level zapcore.Level) bool {
	return level >= zapcore.WarnLevel && slog.Default().Enabled(context.Background(), slog.LevelDebug)
}

func (c debugCore) With(fields []zapcore.Field) zapcore.Core {
	return debugCore{fields: slices.Concat(c.fields, fields)}
}

func (c debugCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if c.Enabled(entry.Level) {
		return checked.AddCore(entry, c)
	}
	return checked
}

func (c debugCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	slog.Debug("etcd: "+entry.Message, "fields", convertFields(slices.Concat(c.fields, fields)))
	return nil
}

func (debugCore) Sync() error { return nil }

func convertFields(fields []zapcore.Field) map[string]any {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range fields {
		field.AddTo(encoder)
	}
	return encoder.Fields
}
