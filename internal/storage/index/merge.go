package index

import (
	"context"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
)

const (
	// Runs in memory are merged into a file when they reach either threshold.
	flushRunCount  = 32
	flushSizeBytes = 32 << 20
	// maxFlushCount bounds those merges that run at once. Add waits for them, and one keeps up with about 20 cores that clone.
	maxFlushCount = 4

	// Files are merged when mergeFanIn of them are in one tier. Tier 0 ends at
	// 1 MiB, and each further tier is mergeFanIn times as large.
	mergeFanInBits = 4
	mergeFanIn     = 1 << mergeFanInBits
	memoryTier     = -1
	maxMergeInputs = 256
	// unsaltedTier holds the files of earlier releases, each of which is written again with a salt.
	unsaltedTier = -2
	// maxMergeBytes bounds the inputs of a merge, and with them its free space and the rebuild
	// of a lost file. The files of finalTier, which starts at half of it, are not merged.
	maxMergeBytes = 8 << 30
	finalTier     = 4
	// cancellationGroupCount is the number of groups that a merge writes between two checks of its context.
	cancellationGroupCount = 1 << 14
)

func (r *run) getTier() int {
	if r.file == nil {
		return memoryTier
	}
	if r.salt == 0 {
		return unsaltedTier
	}
	return (bits.Len64(uint64(r.sizeBytes)>>20) + mergeFanInBits - 1) / mergeFanInBits
}

// mergeInputs is the runs of one tier that its next merge would take.
type mergeInputs struct {
	runs      []*run
	sizeBytes int64
	isFull    bool
}

// selectMergeInputs groups the runs by tier.
func selectMergeInputs(runs []*run) map[int]mergeInputs {
	tiers := map[int]mergeInputs{}
	for _, current := range runs {
		tier := current.getTier()
		inputs := tiers[tier]
		switch {
		case tier >= finalTier || current.needsRebuild():
			continue
		case tier == unsaltedTier:
			inputs = mergeInputs{runs: []*run{current}, sizeBytes: current.sizeBytes, isFull: true}
		case len(inputs.runs) == maxMergeInputs || inputs.sizeBytes+current.sizeBytes > maxMergeBytes:
			inputs.isFull = true
		default:
			inputs.runs, inputs.sizeBytes = append(inputs.runs, current), inputs.sizeBytes+current.sizeBytes
			if tier == memoryTier {
				inputs.isFull = inputs.isFull || len(inputs.runs) >= flushRunCount || inputs.sizeBytes >= flushSizeBytes
			} else {
				inputs.isFull = inputs.isFull || len(inputs.runs) >= mergeFanIn
			}
		}
		tiers[tier] = inputs
	}
	return tiers
}

// getMergeLimit returns how many merges of tier may run at once. After a failed flush, only one retries.
func (x *Index) getMergeLimit(tier int) int {
	if tier == memoryTier && x.flushError == nil {
		return maxFlushCount
	}
	return 1
}

// startMerges starts a merge in each full tier that is below its limit, so a
// large merge never delays a small one.
func (x *Index) startMerges() {
	if x.ctx.Err() != nil {
		return
	}
	var requiredBytes int64
	for _, inputs := range selectMergeInputs(x.runs) {
		requiredBytes += inputs.computeOutputBytes()
	}
	x.requiredBytes.Store(requiredBytes)
	idleRuns := slices.DeleteFunc(slices.Clone(x.runs), func(current *run) bool { return current.isMerging })
	for tier, inputs := range selectMergeInputs(idleRuns) {
		if !inputs.isFull || x.mergeCounts[tier] >= x.getMergeLimit(tier) {
			continue
		}
		if disjoint := selectDisjointInputs(idleRuns, tier); len(disjoint.runs) > 0 {
			x.startMerge(tier, disjoint)
		}
	}
}

// selectDisjointInputs returns those of runs that the next merge of a full tier takes. Their segments do not overlap. Files wait
// until such a group is full. Runs in memory do not, since Add waits for them.
func selectDisjointInputs(runs []*run, tier int) (selected mergeInputs) {
	tierRuns := slices.DeleteFunc(slices.Clone(runs), func(current *run) bool { return current.getTier() != tier })
	for _, group := range groupDisjointRuns(tierRuns) {
		inputs := selectMergeInputs(group)[tier]
		if inputs.isFull {
			return inputs
		}
		if tier == memoryTier && inputs.sizeBytes > selected.sizeBytes {
			selected = inputs
		}
	}
	return selected
}

// merge is the rewrite of several runs as one file.
type merge struct {
	inputs   []*run
	segments []SegmentID // that the inputs covered at the start
	// owned has the ledgers of those segments for each input, or nil if the input has no other entries.
	owned   []*CoveragePart
	damaged *run   // the input that could not be read
	salt    uint32 // of the output
}

func newMerge(inputs []*run) *merge { return &merge{inputs: inputs, salt: generateSalt()} }

func generateSalt() uint32 { return rand.Uint32() | 1 }

func (x *Index) startMerge(tier int, inputs mergeInputs) {
	job := newMerge(inputs.runs)
	for _, input := range job.inputs {
		input.referenceCount.Add(1)
		input.isMerging = true
		var owned *CoveragePart
		if input.file == nil || input.countOwned() < len(input.segments) { // Nothing has checked the ledgers of an uploaded run.
			owned = input.computeOwned()
		}
		job.owned = append(job.owned, owned)
		for _, id := range input.segments {
			if x.segments[id] == input {
				job.segments = append(job.segments, id)
			}
		}
	}
	slices.SortFunc(job.segments, compareSegments)
	number := x.nextFileNumber
	x.nextFileNumber++
	x.mergeCounts[tier]++
	x.background.Go(func() {
		err := x.runMerge(tier, job, number, inputs.computeOutputBytes())
		for _, input := range job.inputs {
			input.release()
		}
		if err != nil && x.ctx.Err() == nil {
			x.waitForMergeRetry(tier, inputs.computeOutputBytes(), err)
		}
		x.mutex.Lock()
		defer x.mutex.Unlock()
		x.mergeCounts[tier]--
		for _, input := range job.inputs {
			input.isMerging = false
		}
		x.startMerges()
		x.changed.Broadcast()
	})
}

// runMerge returns nil if the next merge of tier may start at once.
func (x *Index) runMerge(tier int, job *merge, fileNumber uint64, outputBytes int64) error {
	if err := x.checkSpace(outputBytes); err != nil {
		return err
	}
	output, err := x.createFile(fileNumber, func(file io.Writer) error { return job.writeRun(x.ctx, file) })
	switch {
	case err == nil:
		x.commitMerge(tier, job, output)
	case job.damaged != nil:
		if err = x.handleReadError(job.damaged, err); isDamage(err) {
			return nil
		}
	}
	return err
}

func (x *Index) commitMerge(tier int, job *merge, output *run) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.mergeCounts[tier] == 1 { // Another flush may be waiting for its retry, and Add must then fail instead of blocking.
		delete(x.mergeRetries, tier)
		if tier == memoryTier {
			x.flushError = nil
		}
	}
	for _, id := range job.segments {
		// A segment may have been removed, or removed and added, since the start.
		if slices.Contains(job.inputs, x.segments[id]) {
			x.segments[id] = output
			output.selectOwned(x.unstitched[id]).add(id.Range)
		}
	}
	x.runs = append(x.runs, output)
	x.invalidateSnapshot()
	for _, input := range job.inputs {
		x.retireRun(input)
	}
	if output.countOwned() == 0 {
		x.retireRun(output)
	}
}

func (m *merge) writeRun(ctx context.Context, output io.Writer) error {
	readers := make([]*runReader, len(m.inputs))
	for i, input := range m.inputs {
		readers[i] = input.runReader
	}
	writer, merged := runWriter{output: output, salt: m.salt}, newMergedScan(readers, m.owned, &Entry{})
	defer merged.release()
	for groupCount := 0; writer.err == nil; groupCount++ {
		if groupCount%cancellationGroupCount == 0 {
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		scan, count := merged.findGroup()
		if scan == nil {
			break
		}
		writer.addGroup(scan, count)
		merged.skipGroup(scan, count)
	}
	if merged.err != nil {
		m.damaged = m.inputs[merged.failedIndex]
		return merged.err
	}
	return writer.finish(m.segments)
}
