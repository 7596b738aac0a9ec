package clonesource

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// FileReader returns the state file or the header file of a checkpoint, the latter in either
// encoding of segment.DecodeFile. The error matches fs.ErrNotExist if the file is absent.
type FileReader func(ctx context.Context, file archive.File) ([]byte, error)

// ErrNoHistory reports a segment that cannot be checked, because no reader has a good copy of a file of another segment.
var ErrNoHistory = errors.New("it cannot be checked")

// ErrUnanchored reports a segment whose check needs a header file that is not anchored yet.
var ErrUnanchored = errors.New("a ledger of another segment is not anchored")

// NewMirrorReader returns the FileReader of the mirrors of pool.
func NewMirrorReader(pool *mirror.Pool) FileReader {
	return func(ctx context.Context, file archive.File) (content []byte, err error) {
		_, err = pool.Fetch(ctx, mirror.Request{File: file, IsOptional: true}, func(body io.Reader) (err error) {
			var stored bytes.Buffer
			if content, err = archive.ReadStateFile(body); err == nil && file.Category == archive.CategoryLedger {
				err = segment.EncodeFile(&stored, bytes.NewReader(content)) // The pool has decompressed it.
				content = stored.Bytes()
			}
			return err
		})
		if _, isAbsent := errors.AsType[*mirror.NoGoodCopyError](err); isAbsent {
			err = fmt.Errorf("%w (%w)", fs.ErrNotExist, err)
		}
		return content, err
	}
}

// History supplies the files of other segments that the checks of a segment depend on.
type History struct {
	// Readers is in the order in which they are asked.
	Readers []FileReader
	Shadows *segment.ShadowCache
	// Anchors proves the header files, unless it is nil.
	Anchors []chain.Anchor
	// ReadOwnFile, if not nil, reads from the node's own segments, which need no anchor.
	ReadOwnFile FileReader
	// MetaReaders and Commits are needed only by Prove and CheckPendingMerges.
	MetaReaders []MetaReader
	Commits     *CommitCache
}

// readFile passes copies of file to accept until that returns nil. The error is that of findGoodCopy.
func (h *History) readFile(ctx context.Context, file archive.File, accept func([]byte) error) error {
	return findGoodCopy(h.Readers, file.Path(), func(read FileReader) error {
		content, err := read(ctx, file)
		if err == nil && accept(content) != nil {
			return ErrWrongData
		}
		return err
	})
}

// findGoodCopy calls readCopy with each of readers until it returns nil.
// The error matches ErrNoHistory, and fs.ErrNotExist if every answer was definite.
func findGoodCopy[Reader any](readers []Reader, name string, readCopy func(Reader) error) error {
	cause := fs.ErrNotExist
	for _, reader := range readers {
		err := readCopy(reader)
		if err == nil {
			return nil
		}
		if !isDefinite(err) {
			cause = errors.New(err.Error()) // not wrapped, since it says nothing about the segment
		}
	}
	return fmt.Errorf("%w without a good copy of %s: %w", ErrNoHistory, name, cause)
}

// rangeHistory is the segment.History of adjacent segments that start a checkpoint.
type rangeHistory struct {
	*History
	segments Segments
}

// readCheckedFile reads from a segment that precedes the one being checked, and so has passed its check.
func (h rangeHistory) readCheckedFile(file archive.File) (content []byte, isOwn bool, err error) {
	if file.Checkpoint < h.segments[0].GetRange().First {
		return nil, false, nil
	}
	content, err = readSmallFile(h.segments.find(file.Checkpoint).Reader, file)
	return content, true, err
}

func (h rangeHistory) GetState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	return h.readState(ctx, checkpoint, func(*archive.State) error { return nil })
}

// readState is GetState with a further check of each copy of the state file before the segments.
func (h rangeHistory) readState(ctx context.Context, checkpoint chain.Sequence, check func(*archive.State) error) (state *archive.State, err error) {
	file := archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}
	if content, isOwn, err := h.readCheckedFile(file); err != nil {
		return nil, err
	} else if isOwn {
		return archive.ParseState(content)
	}
	// The stitcher compares this hash with the end of the previous segment.
	previous := &chain.Ledger{Sequence: checkpoint, StateHash: h.segments[0].Info().Receipt.Start.StateHash}
	err = h.readFile(ctx, file, func(content []byte) (err error) {
		if state, err = archive.VerifyState(content, previous); err != nil {
			return err
		}
		return check(state)
	})
	return state, err
}

func (h rangeHistory) HasShadows(ctx context.Context, ledger chain.Sequence) (bool, error) {
	if ledger >= h.segments[0].GetRange().First {
		own, err := h.segments.find(ledger).ReadLedger(ledger)
		if err != nil {
			return false, err
		}
		header, err := archive.ParseHeader(own.Header)
		return segment.HasShadows(header.Version), err
	}
	return h.Shadows.HasShadows(ledger, func(checkpoint chain.Sequence) ([]chain.Ledger, error) { return h.readHeaders(ctx, checkpoint) })
}

// readHeaders returns the headers of checkpoint, which are proven unless h.Anchors is nil.
func (h *History) readHeaders(ctx context.Context, checkpoint chain.Sequence) (ledgers []chain.Ledger, err error) {
	var anchor *chain.Anchor
	if index := slices.IndexFunc(h.Anchors, func(anchor chain.Anchor) bool { return anchor.Ledger == checkpoint }); index >= 0 {
		anchor = &h.Anchors[index]
	} else if h.Anchors != nil {
		return h.readOwnHeaders(ctx, checkpoint)
	}
	err = h.readFile(ctx, archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint}, func(content []byte) (err error) {
		ledgers, err = segment.DecodeHeaders(content, checkpoint, anchor)
		return err
	})
	return ledgers, err
}

func (h *History) readOwnHeaders(ctx context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
	if h.ReadOwnFile != nil {
		if content, err := h.ReadOwnFile(ctx, archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint}); err == nil {
			return segment.DecodeHeaders(content, checkpoint, nil)
		}
	}
	return nil, ErrUnanchored
}

func readSmallFile(source *segment.Reader, file archive.File) ([]byte, error) {
	stored, err := source.OpenFile(file)
	if errors.Is(err, segment.ErrNotFound) {
		err = fmt.Errorf("%w (%w)", fs.ErrNotExist, err)
	}
	if err != nil {
		return nil, classifyError(err)
	}
	content, err := archive.ReadStateFile(stored)
	return content, classifyError(err)
}

// objectReader is an io.ReaderAt that opens an object for each read.
type objectReader func(offset int64) (io.ReadCloser, int64, error)

func (open objectReader) ReadAt(buffer []byte, offset int64) (int, error) {
	body, _, err := open(offset)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	return io.ReadFull(body, buffer)
}

// readSegmentObject passes the segment of open to read, which fetches only the pages that it needs.
func readSegmentObject(open objectReader, read func(*segment.Reader) error) error {
	body, sizeBytes, err := open(0)
	if err != nil {
		return err
	}
	defer body.Close()
	content, isFile := body.(io.ReaderAt)
	if !isFile && sizeBytes >= 0 && sizeBytes <= maxWholeReadBytes {
		whole := make([]byte, sizeBytes)
		if _, err := io.ReadFull(body, whole); err != nil {
			return err
		}
		content = bytes.NewReader(whole)
	} else if !isFile {
		content = open
	}
	source, err := segment.Open(content, sizeBytes)
	if err != nil {
		return classifyError(err)
	}
	return read(source)
}

// readStoredFile implements Origin.ReadFile for segment files.
func readStoredFile(ctx context.Context, find segmentFinder, files Files, file archive.File) (content []byte, err error) {
	if file.Category == archive.CategoryBucket {
		return storedBuckets{find, files}.readBucket(ctx, file.Bucket, file.Checkpoint, 0)
	}
	err = find(ctx, file.Checkpoint, func(source *segment.Reader) (err error) {
		content, err = readSmallFile(source, file)
		return err
	})
	return content, err
}
