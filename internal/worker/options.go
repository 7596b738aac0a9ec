// Package worker is the role that replays leased ranges and uploads their
// segments. A worker is disposable: its directory holds only spooled segments,
// and its leases keep running while no coordinator leads.
package worker

import (
	"github.com/prometheus/client_golang/prometheus"

	"ledgersync/internal/engine"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/transport"
)

// Options configures a worker.
type Options struct {
	// Name is unique among the workers of a cluster.
	Name string
	// Zone is for status. It may be empty.
	Zone string
	// Directory belongs to this worker. The caller prevents concurrent use.
	Directory string
	// BucketDirectory is shared by the workers of one host. The default is inside Directory.
	BucketDirectory string
	// MaxBucketCacheBytes bounds the files in BucketDirectory that no worker uses; 0 selects the default.
	MaxBucketCacheBytes int64
	// MemoryBytes is the budget for anonymous memory, at least MinMemoryBytes; 0
	// selects a share of the machine. Run configures the garbage collector for it.
	MemoryBytes int64
	// Coordinators lists the host:port of every coordinator.
	Coordinators []string
	Credentials  *transport.Credentials
	// ExitWhenIdle makes Run return once the coordinator has no work left for this worker.
	ExitWhenIdle bool
	// Registerer, if not nil, receives the worker's metrics.
	Registerer prometheus.Registerer
	// FS holds the spooled segments. It defaults to vfs.OS.
	FS vfs.FS
	// SharesProcess makes Run leave GOMAXPROCS and the garbage collector unchanged.
	SharesProcess bool
	// WrapEngine, if not nil, replaces the engine of a lease. Only the simulator
	// sets it. A wrapper that waits calls noteActivity, or the lease counts as stalled.
	WrapEngine func(inner engine.Engine, noteActivity func()) engine.Engine
}
