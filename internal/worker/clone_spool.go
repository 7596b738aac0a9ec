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
