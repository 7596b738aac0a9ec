package catalog

import (
	"runtime"
	"sync/atomic"

	"go.uber.org/zap/zapcore"
)

// States of a joinGate.
const (
	gateBeforeRequests = iota
	gateDuringRequests
	gateAfterRequests
	gateAbandoned
)

// joinGate lets a member abandon the load of a joining etcd. etcd then asks every member for its version, waits
// up to 10 s for each paused one, and takes no context. It logs the start and the end of these requests, and does
// not open a path between them, so the directory is free for another join.
type joinGate struct {
	zapcore.Core
	state atomic.Int32
}

func (g *joinGate) Enabled(level zapcore.Level) bool {
	return level == zapcore.InfoLevel || g.Core.Enabled(level)
}

func (g *joinGate) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	switch entry.Message {
	case "bootstrapping cluster":
		g.state.Store(gateDuringRequests)
	case "bootstrapping storage":
		if !g.state.CompareAndSwap(gateDuringRequests, gateAfterRequests) && g.state.Load() == gateAbandoned {
			runtime.Goexit()
		}
	}
	return g.Core.Check(entry, checked)
}

// abandonLoad reports whether the load will end without another change of the directory.
func (g *joinGate) abandonLoad() bool {
	return g.state.CompareAndSwap(gateDuringRequests, gateAbandoned)
}
