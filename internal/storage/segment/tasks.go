package segment

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// A task that is not yet first in line buffers up to 16 MiB of output.
const (
	chunkBytes     = 64 << 10
	maxQueueLength = 256
)

var (
	chunkPool    = sync.Pool{New: func() any { return new([chunkBytes]byte) }}
	errCancelled = errors.New("an earlier part of the segment failed")
)

// task produces one contiguous part of the content, which may be empty.
type task struct {
	write func(output io.Writer) error
	// setExtent, if not nil, is called in task order on the goroutine of runTasks.
	setExtent func(extent)
}

// taskOutput carries the output of a task to the goroutine of runTasks.
type taskOutput struct {
	chunks      chan []byte
	open        []byte
	err         error // set before chunks is closed
	isCancelled *atomic.Bool
}

func (o *taskOutput) Write(data []byte) (int, error) {
	if o.isCancelled.Load() {
		return 0, errCancelled
	}
	for remaining := data; len(remaining) > 0; {
		if o.open == nil {
			o.open = chunkPool.Get().(*[chunkBytes]byte)[:0]
		}
		count := min(len(remaining), chunkBytes-len(o.open))
		o.open, remaining = append(o.open, remaining[:count]...), remaining[count:]
		if len(o.open) == chunkBytes {
			o.chunks <- o.open
			o.open = nil
		}
	}
	return len(data), nil
}

func (o *taskOutput) run(current task) {
	if !o.isCancelled.Load() {
		o.err = current.write(o)
	}
	if o.open != nil {
		o.chunks <- o.open
	}
	close(o.chunks)
}

// runTasks writes the output of tasks to pages in order, and runs up to
// concurrency of them at a time. None is running when it returns.
func runTasks(pages *pageWriter, tasks []task, concurrency int) error {
	var outputs []taskOutput
	var isCancelled atomic.Bool
	if concurrency > 1 {
		outputs = make([]taskOutput, len(tasks))
		for i := range outputs {
			outputs[i] = taskOutput{chunks: make(chan []byte, maxQueueLength), isCancelled: &isCancelled}
		}
		// Tasks start in order, so the one being drained is never waiting for a goroutine.
		var startedCount atomic.Int64
		for range min(concurrency, len(tasks)) {
			go func() {
				for i := startedCount.Add(1) - 1; i < int64(len(tasks)); i = startedCount.Add(1) - 1 {
					outputs[i].run(tasks[i])
				}
			}()
		}
	}
	var err error
	for i, current := range tasks {
		start := pages.offset
		if outputs != nil {
			if taskErr := outputs[i].drain(pages); err == nil {
				err = taskErr
			}
		} else if err == nil {
			err = current.write(pages)
		}
		if err != nil {
			isCancelled.Store(true)
		} else if current.setExtent != nil {
			current.setExtent(extent{offset: start, sizeBytes: pages.offset - start})
		}
	}
	return err
}

// drain copies the output to pages until the task ends.
func (o *taskOutput) drain(pages *pageWriter) error {
	for chunk := range o.chunks {
		if _, err := pages.Write(chunk); err != nil {
			o.isCancelled.Store(true)
		}
		chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
	}
	if pages.err != nil {
		return pages.err
	}
	return o.err
}
