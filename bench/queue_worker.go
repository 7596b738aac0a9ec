package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// queueWorkerVariable makes this program run runQueueWorker.
const queueWorkerVariable = "BENCH_QUEUE_WORKER"

// These match a worker of ledgersync with a budget of 2 GiB.
const (
	queueGarbagePercent  = 100
	queueEntryCacheBytes = 256 << 20
	queuePrefetchCount   = 64
	queueBatchCount      = 16
	queueGroupBytes      = 4 << 20
)

// queueChunk is one job of the usual method.
type queueChunk struct {
	Start   chain.Anchor   // zero before genesis
	Anchors []chain.Anchor // one for each checkpoint
	// Directory receives the segments, named in ledger order.
	Directory  string
	MirrorURLs []string
	Passphrase string
}

// runQueueWorker replays each chunk that input holds as JSON, and then writes one
// byte to output. Only the connections and the mirrors' measured speeds outlive a chunk.
func runQueueWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	debug.SetGCPercent(queueGarbagePercent)
	var pool *mirror.Pool
	for decoder := json.NewDecoder(input); decoder.More(); {
		var chunk queueChunk
		err := decoder.Decode(&chunk)
		if err == nil && pool == nil {
			var config mirror.Config
			for _, url := range chunk.MirrorURLs {
				config.Mirrors = append(config.Mirrors, protocol.MirrorConfig{URL: url})
			}
			pool, err = mirror.NewPool(config)
		}
		if err == nil {
			err = chunk.replayLedgers(ctx, pool)
		}
		if err == nil {
			_, err = output.Write([]byte{0})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replayLedgers fetches, replays and writes concurrently, as a worker of ledgersync does.
func (c *queueChunk) replayLedgers(ctx context.Context, pool *mirror.Pool) error {
	bucketDirectory := c.Directory + "-buckets"
	defer os.RemoveAll(bucketDirectory)
	if err := errors.Join(os.RemoveAll(c.Directory), os.RemoveAll(bucketDirectory), os.Mkdir(c.Directory, 0o755)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	inputs, batches := make(chan chan []chain.Ledger, queuePrefetchCount), make(chan chain.Batch, queueBatchCount)
	group.Go(func() error {
		defer close(inputs)
		for _, anchor := range c.Anchors {
			input := make(chan []chain.Ledger, 1)
			if !sendUnlessDone(ctx, inputs, input) {
				break
			}
			group.Go(func() error {
				defer close(input)
				ledgers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor})
				if err == nil {
					err = pool.GetTransactions(ctx, ledgers)
				}
				if err == nil {
					input <- ledgers
				}
				return err
			})
		}
		return nil
	})
	group.Go(func() error {
		defer close(batches)
		session, start, err := c.openSession(ctx, pool, bucketDirectory)
		if err != nil {
			return err
		}
		defer session.Close()
		group.Go(func() error { return c.writeSegments(start, batches) })
		return c.closeLedgers(ctx, session.(engine.GroupAdvancer), inputs, batches)
	})
	return group.Wait()
}

// closeLedgers closes the checkpoints of a segment together, up to queueGroupBytes.
func (c *queueChunk) closeLedgers(ctx context.Context, session engine.GroupAdvancer, inputs <-chan chan []chain.Ledger, batches chan<- chain.Batch) error {
	var group [][]chain.Ledger
	var groupBytes int
	for input := range inputs {
		ledgers, isFetched := <-input
		if !isFetched {
			break // the fetch reports its error
		}
		for index := range ledgers {
			groupBytes += len(ledgers[index].Transactions)
		}
		group = append(group, ledgers)
		if last := ledgers[len(ledgers)-1].Sequence; groupBytes < queueGroupBytes && last < c.getSegmentEnd(last) {
			continue
		}
		closed, err := session.AdvanceGroup(ctx, group, c.getLastLedger())
		if err != nil {
			return err
		}
		for _, batch := range closed {
			if !sendUnlessDone(ctx, batches, batch) {
				return nil
			}
		}
		group, groupBytes = nil, 0
	}
	return nil
}

func (c *queueChunk) getSegmentEnd(ledger chain.Sequence) chain.Sequence {
	return min(chain.DefaultSegmentSize.Range(chain.DefaultSegmentSize.Index(ledger)).Last, c.getLastLedger())
}

func sendUnlessDone[T any](ctx context.Context, channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *queueChunk) getLastLedger() chain.Sequence { return c.Anchors[len(c.Anchors)-1].Ledger }

func (c *queueChunk) openSession(ctx context.Context, pool *mirror.Pool, bucketDirectory string) (session engine.Session, boundary chain.Boundary, err error) {
	buckets, err := bucketlist.OpenDirectory(bucketDirectory, bucketlist.DirectoryOptions{})
	if err != nil {
		return nil, boundary, err
	}
	var start *chain.Ledger
	if c.Start.Ledger > 0 {
		headers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: c.Start.Ledger, Anchor: &c.Start})
		if err != nil {
			return nil, boundary, err
		}
		start = &headers[len(headers)-1]
		boundary = chain.Boundary{HeaderHash: start.Hash, StateHash: start.StateHash}
	}
	session, err = replay.NewEngine(replay.Options{Passphrase: c.Passphrase, Buckets: buckets, CacheBytes: queueEntryCacheBytes}, pool).Open(ctx, start)
	return session, boundary, err
}

// writeSegments writes whole checkpoints to segments of at most the default size. It does not sync them.
func (c *queueChunk) writeSegments(start chain.Boundary, batches <-chan chain.Batch) error {
	for batch := range batches {
		first := batch.Ledgers[0].Sequence
		last := c.getSegmentEnd(first)
		file, err := os.Create(filepath.Join(c.Directory, fmt.Sprintf("%010d", first)))
		if err != nil {
			return err
		}
		writer, err := segment.NewWriter(file, segment.WriterOptions{
			Engine: engine.NameReplay, NetworkID: archive.ComputeNetworkID(c.Passphrase), First: first, Start: start, Concurrency: runtime.GOMAXPROCS(0),
		})
		for isOpen := true; err == nil && isOpen; batch, isOpen = <-batches {
			err = writer.Append(batch)
			if batch.Snapshot.Release(); batch.Ledgers[len(batch.Ledgers)-1].Sequence == last {
				break
			}
		}
		var receipt chain.Receipt
		if err == nil {
			receipt, err = writer.Finish()
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		start = receipt.End
	}
	return nil
}
