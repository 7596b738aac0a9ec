package index

import (
	"context"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"time"
)

const (
	// Runs in memory are merged into a file when they reach either threshold.
	flushRunCount  = 32
	flushSizeBytes = 32 << 20

	// Files are merged when mergeFanIn of them are in one tier. Tier 0 ends at
	// 1 MiB, and each further tier is mergeFanIn times as large.
	mergeFanInBits = 4
	mergeFanIn     = 1 << mergeFanInBits
	memoryTier     = -1
	maxMergeInputs = 256

	retryInterval = time.Second
)

func (r *run) getTier() int {
	if r.file == nil {
		return memoryTier
	}
	return (bits.Len64(uint64(r.sizeBytes)>>20) + mergeFanInBits - 1) / mergeFanInBits
}

// startMerges starts a merge in each full tier that has none running, so a
// large merge never delays a small one.
func (x *Index) startMerges() {
	if x.ctx.Err() != nil {
		return
	}
	tiers := map[int][]*run{}
	var memoryBytes int64
	for _, current := range x.runs {
		if tier := current.getTier(); !x.mergingTiers[tier] && !current.needsRebuild() && len(tiers[tier]) < maxMergeInputs {
			tiers[tier] = append(tiers[tier], current)
			if tier == memoryTier {
				memoryBytes += current.sizeBytes
			}
		}
	}
	for tier, inputs := range tiers {
		isFull := len(inputs) >= mergeFanIn
		if tier == memoryTier {
			isFull = len(inputs) >= flushRunCount || memoryBytes >= flushSizeBytes
		}
		if isFull {
			x.startMerge(tier, inputs)
		}
	}
}

// merge is the rewrite of several runs as one file.
type merge struct {
	inputs   []*run
	segments []SegmentID // that the inputs covered at the start
	// hasRemoved marks the inputs that also hold entries of other segments.
	hasRemoved []bool
	damaged    *run // the input that could not be read
}

func (x *Index) startMerge(tier int, inputs []*run) {
	job := &merge{inputs: inputs}
	for _, input := range inputs {
		input.referenceCount.Add(1)
		job.hasRemoved = append(job.hasRemoved, input.liveCount < len(input.segments))
		for _, id := range input.segments {
			if x.segments[id] == input {
				job.segments = append(job.segments, id)
			}
		}
	}
	number := x.nextFileNumber
	x.nextFileNumber++
	x.mergingTiers[tier] = true
	x.background.Go(func() {
		output, err := x.createFile(number, func(file io.Writer) error { return job.writeRun(x.ctx, file) })
		switch {
		case err == nil:
			x.commitMerge(tier, job, output)
		case job.damaged != nil:
			if err := x.discardRun(job.damaged, err); !isDamage(err) {
				x.recordMergeError(tier, err)
				x.waitForRetry()
			}
		case x.ctx.Err() == nil:
			x.recordMergeError(tier, fmt.Errorf("write index file in %s: %w", x.options.Directory, err))
			x.waitForRetry()
		}
		for _, input := range inputs {
			input.release()
		}
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.mergingTiers[tier] = false
		x.startMerges()
		x.changed.Broadcast()
	})
}

func (x *Index) commitMerge(tier int, job *merge, output *run) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if tier == memoryTier {
		x.flushError = nil
	}
	for _, id := range job.segments {
		// A segment may have been removed, or removed and added, since the start.
		if slices.Contains(job.inputs, x.segments[id]) {
			x.segments[id] = output
			output.liveCount++
		}
	}
	x.runs = append(x.runs, output)
	x.invalidateSnapshot()
	for _, input := range job.inputs {
		x.retireRun(input)
	}
	if output.liveCount == 0 {
		x.retireRun(output)
	}
}

func (x *Index) recordMergeError(tier int, err error) {
	x.options.Logger.Error("merge index runs", "error", err)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if tier == memoryTier {
		x.flushError = err
		x.changed.Broadcast()
	}
}

// waitForRetry returns false if the Index was closed first.
func (x *Index) waitForRetry() bool {
	select {
	case <-time.After(retryInterval):
		return true
	case <-x.ctx.Done():
		return false
	}
}

func (m *merge) writeRun(ctx context.Context, output io.Writer) error {
	cursors, heads := make([]*cursor, len(m.inputs)), make([]Entry, len(m.inputs))
	for i, input := range m.inputs {
		cursors[i], heads[i] = newCursor(input.runReader, true), endEntry
		defer cursors[i].release()
		if cursors[i].seekFirst() {
			heads[i] = *cursors[i].getEntry()
		} else if cursors[i].err != nil {
			m.damaged = input
			return cursors[i].err
		}
	}
	tree := newLoserTree(heads)
	covered := computeUnion(m.segments)
	writer := runWriter{output: output}
	for entryCount := 0; heads[tree.winner] != endEntry && writer.err == nil; entryCount++ {
		if entryCount%65536 == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		head, source := &heads[tree.winner], cursors[tree.winner]
		if !m.hasRemoved[tree.winner] || covered.contains(head.Ledger) {
			writer.addEntry(head)
		}
		switch {
		case source.moveNext():
			*head = *source.getEntry()
		case source.err != nil:
			m.damaged = m.inputs[tree.winner]
			return source.err
		default:
			*head = endEntry
		}
		tree.updateWinner()
	}
	return writer.finish(m.segments)
}
