package bucketserver

import (
	"context"
	"io"
	"math"

	"ledgersync/internal/platform/coreslot"
)

// The priorities of the work that shares Server.cores. The load of a bucket lies between them, by
// its bucketcache.Rank. Clients' queries and uploads take no slot.
const (
	// priorityObject is for a compression, which begins long before its segment needs it.
	priorityObject = 0
	// priorityTransfer is for sending a loaded bucket, which costs much less than a load.
	priorityTransfer = math.MaxInt
)

// The priorities of Server.lookupCores. Lookups have slots of their own, so that the kernel divides a
// saturated machine between them and the loads, and a hot bucket cannot starve the load of another.
const (
	priorityNewLookup = iota
	// priorityResumedLookup is for one that has waited for the disk.
	priorityResumedLookup
)

// scheduledWriter accepts each write once its task has a slot, and fails once ctx has ended.
type scheduledWriter struct {
	ctx      context.Context
	task     *coreslot.Task
	priority int
	output   io.Writer
}

func (w scheduledWriter) Write(data []byte) (int, error) {
	w.task.AcquireForBlock(w.priority)
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}

// runScheduled calls write, which computes what it writes, with output behind the slots of the store's cores.
func (s *Server) runScheduled(priority int, output io.Writer, write func(io.Writer) error) error {
	task := s.cores.NewTask()
	defer task.Release()
	return write(scheduledWriter{s.options.Context, task, priority, output})
}
