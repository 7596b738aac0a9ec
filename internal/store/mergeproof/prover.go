// Package mergeproof is the migration of the state files that the first releases cloned.
//
// No hash covers the pending merges of a state file, and the first releases cloned them without a proof and without
// a record of that. Replay then copied them into later state files. So a store serves a state file with a merge
// that its segment's replay has not computed only with its own proof mark. A mark names the content of
// the file, which makes it valid for any copy. The proof needs other segments, and a read with a mark needs none.
package mergeproof

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
)

const (
	// mergeProofTimeout bounds the reads of other segments for one state file. It is below the timeout of a peer's request for that file.
	mergeProofTimeout = 12 * protocol.HeartbeatInterval
	// mergePassDivisor limits the passes over the segments to that fraction of the time, and maxMergePassDelay the wait after a long one.
	mergePassDivisor  = 50
	maxMergePassDelay = time.Minute
	// mergeProofFileName is the log of the marks. A lost mark is proven again.
	mergeProofFileName = "proven-merges"
)

// Options configures a Prover.
type Options struct {
	FS        vfs.FS
	Directory string // the store's directory
	Reader    *reader.Reader
	// IsBusy reports whether the store limits a sync.
	IsBusy func() bool
}

// Prover proves the pending merges of state files from the stitched segments of all stores.
type Prover struct {
	options Options
	history *clonesource.History
	log     *statefile.SegmentIDLog
	// origins holds, by level, the latest result of Reader.ReadReplayedState. Many state files share the origin of a deep merge.
	origins [archive.LevelCount]atomic.Pointer[archive.State]

	mutex sync.Mutex
	// marks has the ledgers of each proven state file's checkpoint, with the start of that file's SHA-256 as Digest.
	marks map[chain.SegmentID]bool

	// settled holds the segments that need no further proof. Only ProveSegments uses it.
	settled map[segmentstore.SegmentFile]bool
}

// Open reads the marks of a store's directory.
func Open(options Options) *Prover {
	// A mark holds for every node, so the log has no node ID.
	log, marks, err := statefile.OpenSegmentIDLog(options.FS, options.Directory, mergeProofFileName, "")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Invalidate()
	}
	p := &Prover{options: options, log: log, marks: marks}
	p.history = &clonesource.History{
		Readers: []clonesource.FileReader{options.Reader.ReadStitchedFile}, MetaReaders: []clonesource.MetaReader{p.visitStitchedMeta},
		Shadows: new(segment.ShadowCache), Commits: new(clonesource.CommitCache),
	}
	return p
}

// ProveState is segmentstore.Options.ProveMerges.
// It returns nil if the state file of checkpoint in source has a mark, gets one now, or needs none.
func (p *Prover) ProveState(ctx context.Context, source *segment.Reader, checkpoint chain.Sequence) error {
	content, err := readStateFile(source, checkpoint)
	if err != nil {
		return err
	}
	digest := sha256.Sum256(content)
	mark := chain.SegmentID{Range: checkpoint.CheckpointRange(), Digest: binary.BigEndian.Uint64(digest[:])}
	if p.hasMark(mark) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, mergeProofTimeout)
	defer cancel()
	needsMark := true
	if source.Info().Receipt.IsCloned(checkpoint) {
		err = p.history.ProveStoredMerges(ctx, source, checkpoint, p.options.Reader.GetReportedLedger())
	} else {
		needsMark, err = p.proveInheritedMerges(ctx, source, content)
	}
	if err != nil || !needsMark {
		return err
	}
	p.mutex.Lock()
	p.marks[mark] = true
	p.mutex.Unlock()
	p.log.Add(mark)
	return nil
}

func readStateFile(source *segment.Reader, checkpoint chain.Sequence) ([]byte, error) {
	file, err := source.OpenFile(archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint})
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

func (p *Prover) hasMark(mark chain.SegmentID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.marks[mark]
}

// FlushMarks writes the new marks.
func (p *Prover) FlushMarks() error {
	p.mutex.Lock()
	markCount := len(p.marks)
	p.mutex.Unlock()
	return p.log.Flush(markCount, func() []chain.SegmentID {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return slices.Collect(maps.Keys(p.marks))
	})
}

// ProveSegments proves the cloned state files that no client has asked for, and so finds a false one.
// What it cannot prove yet waits for the next pass.
func (p *Prover) ProveSegments(ctx context.Context, segments *segmentstore.Store) {
	start, settled := time.Now(), map[segmentstore.SegmentFile]bool{}
	for _, file := range segments.ListSegments() {
		isSettled := p.settled[file] || p.proveSegment(ctx, segments, file.Range)
		if isSettled {
			settled[file] = true
		}
	}
	p.settled = settled
	wait.Sleep(ctx, min(mergePassDivisor*time.Since(start), maxMergePassDelay))
}

// proveSegment reports whether no cloned state file of ledgers lacks a proof. It takes nothing from a sync that the store limits.
func (p *Prover) proveSegment(ctx context.Context, segments *segmentstore.Store, ledgers chain.Range) (isSettled bool) {
	if ledgers.Last > p.options.Reader.GetReportedLedger() {
		return false
	}
	if p.options.IsBusy() {
		return false
	}
	if ctx.Err() != nil {
		return false
	}
	isSettled = true
	for checkpoint := ledgers.First.Checkpoint(); checkpoint <= ledgers.Last; checkpoint += chain.CheckpointLedgers {
		var unprovenCause string
		isCloned, err := segments.IsCloned(checkpoint)
		if isCloned {
			unprovenCause, err = segments.CheckMerges(ctx, checkpoint)
		}
		if err != nil {
			return false
		}
		isSettled = isSettled && unprovenCause == "" // A later state file may be false.
	}
	return isSettled
}

func (p *Prover) visitStitchedMeta(ctx context.Context, ledgers chain.Range, visit func(meta []byte) error) error {
	for ledger, err := range p.options.Reader.ReadLedgers(ctx, ledgers) {
		if err == nil {
			err = visit(ledger.Meta)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
