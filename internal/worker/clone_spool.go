package worker

import (
	"context"
	"io"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// fetchCounter is an io.Writer that counts the bytes from a source.
type fetchCounter struct{ job *cloneJob }

func (w fetchCounter) Write(content []byte) (int, error) {
	w.job.noteActivity()
	w.job.cloner.fetchedBytes.Add(uint64(len(content)))
	return len(content), nil
}

// spooledFiles keeps each segment of an Origin in a spool, where it cannot change after its check.
type spooledFiles struct {
	clonesource.Origin
	job         *cloneJob
	hasAnswered bool
}

// spooledFile is an io.ReaderAt, which clonesource.FetchSegments does not copy.
type spooledFile struct {
	*io.SectionReader
	content *spool
}

func (f spooledFile) Close() error {
	f.content.release()
	return nil
}

func (f *spooledFiles) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	body, _, err := f.Origin.OpenSegment(ctx, ledgers)
	if err != nil {
		return nil, 0, err
	}
	defer body.Close()
	f.hasAnswered = true
	content := f.job.cloner.spooler.newSpool(ctx)
	if err := segment.CopyBlocks(io.MultiWriter(fetchCounter{f.job}, content), io.LimitReader(body, maxFetchedBytes)); err != nil {
		content.release()
		return nil, 0, err
	}
	return spooledFile{io.NewSectionReader(content, 0, content.sizeBytes), content}, content.sizeBytes, nil
}

// getSpool returns the spool of a segment from spooledFiles. The segment owns it.
func getSpool(held *clonesource.Segment) *spool {
	file, _, _ := held.File.Outer()
	return file.(spooledFile).content
}

// replaceEnd replaces the bytes of s from offset with those of end.
func (s *spool) replaceEnd(offset int64, end *spool) error {
	blockCount := (offset + spoolBlockBytes - 1) / spoolBlockBytes
	(&spool{spooler: s.spooler, blocks: s.blocks[blockCount:]}).release()
	s.blocks, s.sizeBytes = s.blocks[:blockCount], offset
	return segment.CopyBlocks(s, io.NewSectionReader(end, 0, end.sizeBytes))
}
