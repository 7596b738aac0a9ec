package bucketlist

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// maxRunRecordCount bounds one copy, so that a file builder's block stays small.
const maxRunRecordCount = 512

var errMergeCanceled = errors.New("merge canceled")

// merge describes one merge. It does not own its buckets.
type merge struct {
	older, newer *bucket
	// shadows holds the newer buckets whose keys a merge below version 12 omits.
	shadows  []*bucket
	dropDead bool
}

func (m *merge) getOutputVersion() uint32 {
	version := max(m.older.getVersion(), m.newer.getVersion())
	for _, shadow := range m.shadows {
		if shadow.getVersion() < versionWithoutShadows {
			version = max(version, shadow.getVersion())
		}
	}
	return version
}

func (m *merge) isFiltered() bool { return m.dropDead || len(m.shadows) > 0 }

func (m *merge) getInputSizeBytes() int { return m.older.getSizeBytes() + m.newer.getSizeBytes() }

func (m *merge) verifyFiles() error {
	return verifyBuckets(append([]*bucket{m.older, m.newer}, m.shadows...))
}

// findIdenticalInput returns the input that equals the output, if one does.
func (m *merge) findIdenticalInput() (input *bucket, found bool) {
	version := m.getOutputVersion()
	switch {
	case m.older.getRecordCount() == 0 && m.newer.getVersion() == version:
		input = m.newer
	case m.newer.getRecordCount() == 0 && m.older.getVersion() == version:
		input = m.older
	default:
		return nil, false
	}
	return input, !m.isFiltered() || input.getRecordCount() == 0
}

// run returns a new reference to the output. It stops early once canceled, which may be nil, is set.
func (m *merge) run(directory *Directory, canceled *atomic.Bool) (result *bucket, err error) {
	if input, found := m.findIdenticalInput(); found {
		return input.retain(), nil
	}
	defer recoverFault(debug.SetPanicOnFault(true), &err, m.verifyFiles)
	sizeBytes, recordCount := m.getInputSizeBytes(), m.older.getRecordCount()+m.newer.getRecordCount()
	var output builder
	if directory == nil || sizeBytes <= directory.options.MaxMemoryBucketBytes {
		output = newMemoryBuilder(m.getOutputVersion(), sizeBytes, recordCount)
	} else if output, err = newLargeBuilder(directory, m.getOutputVersion(), sizeBytes, recordCount); err != nil {
		return nil, err
	}
	defer output.close()
	if err := m.mergeRecords(&output, directory, canceled); err != nil {
		return nil, err
	}
	// The output has the inputs' slots, which no header hash covers.
	for _, input := range []*bucket{m.older, m.newer} {
		if input != nil && input.file != nil {
			if err := input.file.verifyIndex(); err != nil {
				return nil, err
			}
		}
	}
	return output.finish()
}

func (m *merge) mergeRecords(output *builder, directory *Directory, canceled *atomic.Bool) error {
	older, newer := m.older, m.newer
	olderCount, newerCount := older.getRecordCount(), newer.getRecordCount()
	for olderIndex, newerIndex := 0, 0; olderIndex < olderCount || newerIndex < newerCount; {
		olderPrefix, newerPrefix := ^uint64(0), ^uint64(0)
		if olderIndex < olderCount {
			olderPrefix = older.slots[olderIndex].tag.getPrefix()
		}
		if newerIndex < newerCount {
			newerPrefix = newer.slots[newerIndex].tag.getPrefix()
		}
		switch {
		case olderPrefix < newerPrefix:
			olderIndex = m.copyRun(output, older, olderIndex, newerPrefix)
		case newerPrefix < olderPrefix:
			newerIndex = m.copyRun(output, newer, newerIndex, olderPrefix)
		default:
			olderRecord, newerRecord := older.getRecord(olderIndex), newer.getRecord(newerIndex)
			switch order := olderRecord.getKey().compare(newerRecord.getKey()); {
			case order < 0:
				olderIndex = m.copyRun(output, older, olderIndex, 0)
			case order > 0:
				newerIndex = m.copyRun(output, newer, newerIndex, 0)
			default:
				if err := m.mergeEqualKeys(output, olderRecord.getKind(), newerRecord, newer.slots[newerIndex]); err != nil {
					return err
				}
				olderIndex++
				newerIndex++
			}
		}
		if output.isBlockFull() {
			if canceled != nil && canceled.Load() {
				return errMergeCanceled
			}
			directory.noteProgress() // a builder with blocks has a directory
			if err := output.flushBlock(); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyRun copies the record of source at start and following records whose
// prefix is below limit. It returns the next index.
func (m *merge) copyRun(output *builder, source *bucket, start int, limit uint64) int {
	if m.isFiltered() {
		current := source.getRecord(start)
		m.appendUnlessOmitted(output, current.getKind(), current, source.slots[start])
		return start + 1
	}
	end, maxEnd := start+1, min(len(source.slots)-1, start+maxRunRecordCount)
	for end < maxEnd && source.slots[end].tag.getPrefix() < limit {
		end++
	}
	output.appendRun(source, start, end)
	return end
}

func (m *merge) mergeEqualKeys(output *builder, olderKind Kind, newer record, newerSlot slot) error {
	kind := newer.getKind()
	switch {
	case kind == Init && olderKind != Dead:
		duplicate := newer.getKey()
		return fmt.Errorf("entry of type %d with key %x is created although it exists", duplicate.entryType, duplicate.fields)
	case kind == Init:
		kind = Live
	case olderKind == Init && kind == Dead:
		return nil
	case olderKind == Init:
		kind = Init
	}
	m.appendUnlessOmitted(output, kind, newer, newerSlot)
	return nil
}

// appendUnlessOmitted appends source with the given kind, unless it is a dropped tombstone or shadowed.
func (m *merge) appendUnlessOmitted(output *builder, kind Kind, source record, sourceSlot slot) {
	if kind == Dead && m.dropDead {
		return
	}
	if len(m.shadows) > 0 && (kind == Live || output.version < versionWithMetadata) {
		target := newProbe(source.getKey(), sourceSlot.tag)
		for _, shadow := range m.shadows {
			if shadow.findRecord(&target) != nil {
				return
			}
		}
	}
	output.appendRecord(kind, source.getPayload(), sourceSlot)
}

// pendingMerge is a merge that runs at most once: in the background, or when
// its output is needed. Clones of a list share it. It owns its buckets.
type pendingMerge struct {
	merge
	referenceCount atomic.Int32
	canceled       atomic.Bool
	started        atomic.Bool
	background     sync.WaitGroup

	once   sync.Once
	output *bucket
	err    error

	verifyOnce  sync.Once
	verifyError error
}

// newPendingMerge retains the inputs of description.
func newPendingMerge(description merge) *pendingMerge {
	description.older.retain()
	description.newer.retain()
	for _, shadow := range description.shadows {
		shadow.retain()
	}
	return (&pendingMerge{merge: description}).retain()
}

// getOutput runs the merge or waits for it. p owns the result.
func (p *pendingMerge) getOutput(directory *Directory) (*bucket, error) {
	p.once.Do(func() { p.output, p.err = p.run(directory, &p.canceled) })
	return p.output, p.err
}

// getVerifiedOutput is getOutput for a caller that publishes the output before a header proves it.
// A merge reads its files through their mappings, so only their checksums reveal damage.
func (p *pendingMerge) getVerifiedOutput(directory *Directory) (*bucket, error) {
	output, err := p.getOutput(directory)
	if err != nil {
		return nil, err
	}
	p.verifyOnce.Do(func() { p.verifyError = p.verifyFiles() })
	return output, p.verifyError
}

// minBackgroundMergeBytes is the input size from which a merge costs much more than a goroutine.
const minBackgroundMergeBytes = 64 << 10

func (p *pendingMerge) startIfLarge(directory *Directory) {
	if p.getInputSizeBytes() >= minBackgroundMergeBytes && !p.started.Swap(true) {
		// The error is kept for the caller that commits the merge.
		p.background.Go(func() { _, _ = p.getOutput(directory) })
	}
}

func (p *pendingMerge) retain() *pendingMerge {
	if p != nil {
		p.referenceCount.Add(1)
	}
	return p
}

func (p *pendingMerge) release() {
	if p == nil || p.referenceCount.Add(-1) > 0 {
		return
	}
	p.canceled.Store(true)
	p.background.Wait()
	p.older.Release()
	p.newer.Release()
	for _, shadow := range p.shadows {
		shadow.Release()
	}
	p.output.Release()
}
