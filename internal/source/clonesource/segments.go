package clonesource

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

const (
	// maxMemoryBytes is the largest segment that is held in memory and not in a temporary file.
	maxMemoryBytes = 8 << 20
	// maxSegmentBytes keeps a source from filling the disk with one reply. Version 1 holds whole buckets.
	maxSegmentBytes = 256 << 30
	// maxFetchRestarts allows for two replacements of the short segments during one fetch.
	maxFetchRestarts = 2
	// maxWholeReadBytes is the largest segment for which one request is cheaper than one for each of its tables.
	maxWholeReadBytes = 1 << 20
)

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Segment is a local copy of a source's segment. Its content is not proven.
type Segment struct {
	*segment.Reader
	// File is its stored bytes. Use only ReadAt and Size.
	File *io.SectionReader
	// CheckResult is set by a successful check. Prove sets its UploadPrefix, unless the segment extends beyond the request.
	segment.CheckResult
	release func()
}

// GetRange returns the ledgers of s.
func (s *Segment) GetRange() chain.Range { return s.Info().Receipt.Range }

// Segments is adjacent segments. The holder must call Close.
type Segments []*Segment

// Close releases the copies.
func (s Segments) Close() {
	for _, held := range s {
		held.release()
	}
}

func (s Segments) find(ledger chain.Sequence) *Segment {
	return s[slices.IndexFunc(s, func(held *Segment) bool { return held.GetRange().Contains(ledger) })]
}

// classifyError marks damage as ErrWrongData.
func classifyError(err error) error {
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, segment.ErrUnknownVersion) {
		return newWrongDataError("%w", err)
	}
	return err
}

// FetchSegment returns the longest segment that starts at ledgers.First, preferably one that
// includes ledgers.Last. A large one is kept in a file without a name in temporaryDirectory.
func FetchSegment(ctx context.Context, files Files, ledgers chain.Range, temporaryDirectory string) (*Segment, error) {
	body, sizeBytes, err := files.OpenSegment(ctx, ledgers)
	if errors.Is(err, fs.ErrNotExist) && ledgers.Count() > 1 {
		if shortBody, shortBytes, shortError := files.OpenSegment(ctx, chain.Range{First: ledgers.First, Last: ledgers.First}); !errors.Is(shortError, fs.ErrNotExist) {
			body, sizeBytes, err = shortBody, shortBytes, shortError
		}
	}
	if err != nil {
		return nil, err
	}
	held, err := copySegment(body, sizeBytes, temporaryDirectory)
	if err != nil {
		return nil, err
	}
	if held.Reader, err = segment.Open(held.File, held.File.Size()); err == nil && held.GetRange().First != ledgers.First {
		err = newWrongDataError("the segment holds ledgers %s", held.GetRange())
	}
	if err != nil {
		held.release()
		return nil, fmt.Errorf("segment at ledger %d: %w", ledgers.First, classifyError(err))
	}
	return held, nil
}

// copySegment closes body, or passes it on if it is a file.
func copySegment(body io.ReadCloser, sizeBytes int64, temporaryDirectory string) (*Segment, error) {
	if file, isFile := body.(io.ReaderAt); isFile {
		return &Segment{File: io.NewSectionReader(file, 0, sizeBytes), release: func() { body.Close() }}, nil
	}
	defer body.Close()
	if sizeBytes >= 0 && sizeBytes <= maxMemoryBytes {
		buffer := bufferPool.Get().(*bytes.Buffer)
		buffer.Grow(int(sizeBytes))
		content := buffer.AvailableBuffer()[:sizeBytes]
		if _, err := io.ReadFull(body, content); err != nil {
			return nil, err
		}
		return &Segment{File: io.NewSectionReader(bytes.NewReader(content), 0, sizeBytes), release: func() { bufferPool.Put(buffer) }}, nil
	}
	file, err := os.CreateTemp(temporaryDirectory, "clone-*"+vfs.TemporarySuffix)
	if err != nil { // Not wrapped, since an absent temporaryDirectory is not an absent segment.
		return nil, errors.New("create the temporary copy of a segment: " + err.Error())
	}
	if err = os.Remove(file.Name()); err == nil {
		sizeBytes, err = io.CopyBuffer(struct{ io.Writer }{file}, io.LimitReader(body, maxSegmentBytes), make([]byte, 256<<10))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Segment{File: io.NewSectionReader(file, 0, sizeBytes), release: func() { file.Close() }}, nil
}

// FetchSegments returns adjacent segments from ledgers.First that include ledgers.Last. If a
// continuation is absent it starts again, since a longer segment may have replaced the short ones meanwhile.
func FetchSegments(ctx context.Context, files Files, ledgers chain.Range, temporaryDirectory string) (Segments, error) {
	var segments Segments
	for needed, restartCount := ledgers, 0; needed.First <= ledgers.Last; {
		held, err := FetchSegment(ctx, files, needed, temporaryDirectory)
		if err == nil {
			next := held.GetRange().Last + 1
			segments, needed = append(segments, held), chain.Range{First: next, Last: next}
			continue
		}
		segments.Close()
		if len(segments) == 0 || !errors.Is(err, fs.ErrNotExist) || restartCount == maxFetchRestarts {
			return nil, NameSegment(files, needed.First, err)
		}
		segments, needed, restartCount = nil, ledgers, restartCount+1
	}
	return segments, nil
}

// CheckContent recomputes every hash within the segments, which start a checkpoint, checks their
// rows against history, which may be nil, and checks that each segment continues the one before.
func (s Segments) CheckContent(ctx context.Context, identity protocol.Identity, history *History) error {
	var options segment.CheckOptions
	if history != nil {
		options.History = rangeHistory{history, s}
	}
	return s.checkChain(ctx, identity, options)
}

func (s Segments) checkChain(ctx context.Context, identity protocol.Identity, options segment.CheckOptions) (err error) {
	for index, held := range s {
		receipt := &held.Info().Receipt
		if held.Info().NetworkID != archive.ComputeNetworkID(identity.Passphrase) {
			return newWrongDataError("segment %s is of another network", receipt.Range)
		}
		options.IsFull = identity.SegmentSize.IsFull(receipt.Range)
		if held.CheckResult, err = held.Check(ctx, options); err != nil {
			return classifyError(err)
		}
		if index == 0 {
			continue
		}
		previous := &s[index-1].Info().Receipt
		first, ledgerError := held.ReadLedger(receipt.Range.First)
		summary, err := held.ReadSummary(receipt.Range.First)
		if err := errors.Join(ledgerError, err); err != nil {
			return classifyError(err)
		}
		if receipt.Start != previous.End || summary.RunningDigest != chain.ComputeRunningDigest(previous.CheckpointDigests[len(previous.CheckpointDigests)-1], &first) {
			return newWrongDataError("segment %s does not continue segment %s", receipt.Range, previous.Range)
		}
	}
	return nil
}

// GetHash returns the hash of a ledger of the segments.
func (s Segments) GetHash(sequence chain.Sequence) (chain.Hash, error) {
	held := s.find(sequence)
	if receipt := &held.Info().Receipt; receipt.Range.Last == sequence {
		return receipt.End.HeaderHash, nil
	}
	ledger, err := held.ReadLedger(sequence)
	return ledger.Hash, classifyError(err)
}

// GetRunningDigest returns the running digest of a ledger of the segments.
func (s Segments) GetRunningDigest(sequence chain.Sequence) (chain.Hash, error) {
	summary, err := s.find(sequence).ReadSummary(sequence)
	return summary.RunningDigest, classifyError(err)
}
