// Package fanout passes a stream to several consumers that run on other cores than its reader.
package fanout

import (
	"io"
	"sync"
	"sync/atomic"
)

const (
	blockBytes = 256 << 10
	// blockCount is how far the reader may lead the slowest consumer. With an unbuffered
	// pipe, each stage would wait for the others to be scheduled at every block.
	blockCount = 16
)

type block struct {
	buffer         [blockBytes]byte
	sizeBytes      int
	referenceCount atomic.Int32
}

var blockPool = sync.Pool{New: func() any { return new(block) }}

// Copy reads source to its end on the calling goroutine, and calls each of consumers with every block of it, in order and on a
// goroutine of its own. They must not modify or retain a block. It returns after their last call, with the first error of any party.
// Only a bare io.EOF is the end of source, since a wrapped one is a truncation.
func Copy(source io.Reader, consumers ...func(block []byte) error) error {
	var failure atomic.Pointer[error]
	var group sync.WaitGroup
	queues := make([]chan *block, len(consumers))
	for index, consume := range consumers {
		queues[index] = make(chan *block, blockCount)
		group.Go(func() { consumeBlocks(queues[index], consume, &failure) })
	}
	var readError error
	for readError == nil && failure.Load() == nil {
		filled := blockPool.Get().(*block)
		for filled.sizeBytes = 0; filled.sizeBytes < blockBytes && readError == nil; {
			var count int
			count, readError = source.Read(filled.buffer[filled.sizeBytes:])
			filled.sizeBytes += count
		}
		filled.referenceCount.Store(int32(len(queues)))
		for _, queue := range queues {
			queue <- filled
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	group.Wait()
	if readError != io.EOF {
		failure.CompareAndSwap(nil, &readError)
	}
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

// CopyTo is Copy to writers.
func CopyTo(source io.Reader, outputs ...io.Writer) error {
	consumers := make([]func([]byte) error, len(outputs))
	for index, output := range outputs {
		consumers[index] = func(block []byte) error {
			_, err := output.Write(block)
			return err
		}
	}
	return Copy(source, consumers...)
}

// consumeBlocks drains queue, also after a failure.
func consumeBlocks(queue <-chan *block, consume func([]byte) error, failure *atomic.Pointer[error]) {
	for next := range queue {
		if failure.Load() == nil && next.sizeBytes > 0 {
			if err := consume(next.buffer[:next.sizeBytes]); err != nil {
				failure.CompareAndSwap(nil, &err)
			}
		}
		if next.referenceCount.Add(-1) == 0 {
			blockPool.Put(next)
		}
	}
}
