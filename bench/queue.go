package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
)

const maxChunkAttempts = 3

// runQueueRound times a sync, and then the usual method at each --chunks: equal
// chunks from a queue, a cold snapshot for each, and a serial merge by copying.
func (c *comparison) runQueueRound(ctx context.Context) error {
	directory, err := c.makeEmptyDirectory()
	if err != nil {
		return err
	}
	var syncOutput string
	if err := c.measureStep("sync", func() (err error) {
		syncOutput, err = runCommand(ctx, c.binaryPath, c.listSyncArguments(directory, c.mirrorURLs, "--exit-when-synced")...)
		return err
	}); err != nil {
		return err
	}
	anchors, err := archive.LoadAnchors(generator.GetTrustedHashesPath(c.chainDirectory), nil)
	if err != nil {
		return err
	}
	anchors = slices.DeleteFunc(anchors, func(anchor chain.Anchor) bool { return !anchor.Ledger.IsCheckpoint() })
	for _, chunkCount := range c.chunkCounts {
		if chunkCount < 1 || chunkCount > len(anchors) {
			return fmt.Errorf("--chunks is %d, expected 1 to the number of checkpoints, %d", chunkCount, len(anchors))
		}
		if directory, err = c.makeEmptyDirectory(); err != nil {
			return err
		}
		chunks, name := c.cutEqualChunks(anchors, chunkCount, directory), fmt.Sprint(chunkCount, " chunks")
		replayName, mergeName := name+", replay", name+", merge"
		if err := c.measureStep(replayName, func() error { return c.replayQueue(ctx, chunks) }); err != nil {
			return err
		}
		var merged chain.Watermark
		if err := c.measureStep(mergeName, func() (err error) {
			merged, err = mergeChunks(chunks, directory)
			return err
		}); err != nil {
			return err
		}
		if !strings.Contains(syncOutput, merged.ContentDigest.String()) {
			return fmt.Errorf("%s: content digest %s of ledger %d differs from that of the sync:\n%s", name, merged.ContentDigest, merged.Ledger, syncOutput)
		}
		c.addGain(name+", replay gain", []string{replayName}, "sync")
		c.addGain(name+", merge gain", []string{replayName, mergeName}, replayName)
		c.addGain(name+", total gain", []string{replayName, mergeName}, "sync")
	}
	return nil
}

// cutEqualChunks divides the checkpoints, of which each has one of anchors, equally.
func (c *comparison) cutEqualChunks(anchors []chain.Anchor, chunkCount int, directory string) []queueChunk {
	chunks := make([]queueChunk, chunkCount)
	for index := range chunks {
		first, end := index*len(anchors)/chunkCount, (index+1)*len(anchors)/chunkCount
		chunks[index] = queueChunk{
			Anchors: anchors[first:end], Directory: filepath.Join(directory, fmt.Sprint("chunk-", index)),
			MirrorURLs: c.mirrorURLs, Passphrase: c.manifest.Passphrase,
		}
		if first > 0 {
			chunks[index].Start = anchors[first-1]
		}
	}
	return chunks
}

// replayQueue replays chunks on the scenario's number of worker processes. The
// newest go first, because they are the largest and would otherwise finish alone.
func (c *comparison) replayQueue(ctx context.Context, chunks []queueChunk) error {
	queue := make(chan queueChunk, len(chunks))
	for _, chunk := range slices.Backward(chunks) {
		queue <- chunk
	}
	close(queue)
	group, ctx := errgroup.WithContext(ctx)
	for range c.description.Cluster.Workers {
		group.Go(func() error {
			process := queueProcess{threadCount: cluster.ComputeWorkerThreads(c.description.Cluster.Workers)}
			defer process.stop()
			for chunk := range queue {
				err := process.replayChunk(ctx, chunk)
				for attempt := 1; err != nil && attempt < maxChunkAttempts; attempt++ {
					process.stop()
					err = process.replayChunk(ctx, chunk)
				}
				if err != nil {
					return fmt.Errorf("replay the chunk after ledger %d: %w", chunk.Start.Ledger, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// queueProcess is a child that runs runQueueWorker. It starts with its first chunk.
type queueProcess struct {
	threadCount int
	command     *exec.Cmd
	input       io.WriteCloser
	output      io.Reader
}

func (p *queueProcess) replayChunk(ctx context.Context, chunk queueChunk) error {
	if p.command == nil {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		command := exec.CommandContext(ctx, executable)
		command.Env, command.Stderr = append(os.Environ(), queueWorkerVariable+"=1", fmt.Sprint("GOMAXPROCS=", p.threadCount)), os.Stderr
		var inputErr, outputErr error
		p.input, inputErr = command.StdinPipe()
		p.output, outputErr = command.StdoutPipe()
		if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
			return err
		}
		p.command = command
	}
	if err := json.NewEncoder(p.input).Encode(chunk); err != nil {
		return err
	}
	_, err := io.ReadFull(p.output, make([]byte, 1))
	return err
}

func (p *queueProcess) stop() {
	if p.command != nil {
		_, _ = p.input.Close(), p.command.Wait() // the child has printed any error
		p.command = nil
	}
}

// merger appends segments to one file and one index.
type merger struct {
	output    *os.File
	index     *index.Index
	watermark chain.Watermark
}

// mergeChunks copies the segments of chunks, in order, to one durable and indexed
// database in directory. It syncs only once, and returns the end of the chain.
func mergeChunks(chunks []queueChunk, directory string) (_ chain.Watermark, err error) {
	var m merger
	if m.output, err = os.Create(filepath.Join(directory, "database")); err != nil {
		return m.watermark, err
	}
	defer m.output.Close()
	m.index, err = index.Open(index.Options{FS: vfs.OS{}, Directory: filepath.Join(directory, "index"), LoadRun: func(id index.SegmentID) ([]byte, error) {
		return nil, fmt.Errorf("the index lost the run of segment %s", id.Range)
	}}, nil)
	if err != nil {
		return m.watermark, err
	}
	defer m.index.Close()
	var removals errgroup.Group // in the background, so that the disk holds little more than one copy
	for _, chunk := range chunks {
		entries, err := os.ReadDir(chunk.Directory)
		for index := 0; err == nil && index < len(entries); index++ {
			err = m.appendSegment(filepath.Join(chunk.Directory, entries[index].Name()))
		}
		if err != nil {
			return m.watermark, err
		}
		removals.Go(func() error { return os.RemoveAll(chunk.Directory) })
	}
	return m.watermark, errors.Join(m.output.Sync(), removals.Wait())
}

func (m *merger) appendSegment(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, sizeBytes, err := segment.CopyValidated(m.output, file)
	if err != nil {
		return err
	}
	receipt := &info.Receipt
	if receipt.Start != m.watermark.Boundary {
		return fmt.Errorf("start of segment %s: expected %+v, actual %+v", receipt.Range, m.watermark.Boundary, receipt.Start)
	}
	m.watermark.Ledger, m.watermark.Boundary = receipt.Range.Last, receipt.End
	for _, running := range receipt.CheckpointDigests {
		m.watermark.ContentDigest = chain.ComputeContentDigest(m.watermark.ContentDigest, running)
	}
	reader, err := segment.Open(file, sizeBytes)
	if err != nil {
		return err
	}
	run, err := reader.BuildIndexRun()
	if err != nil {
		return err
	}
	return m.index.Add(receipt.GetSegmentID(), run)
}
