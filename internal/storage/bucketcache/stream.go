package bucketcache

import (
	"context"
	"errors"
	"io"

	"ledgersync/internal/stellar/chain"
)

var errRestarted = errors.New("the fetch has restarted")

// progress is how far a fetch has come.
type progress struct {
	// attempt counts the restarts of the file, and content has the whole blocks written since the last.
	attempt int
	content
	changed chan struct{} // closed when the progress is replaced
}

func (e *entry) setProgress(attempt int, written content) {
	blockCount := written.sizeBytes / blockBytes
	next := &progress{attempt, content{blockCount * blockBytes, written.checksums[:blockCount]}, make(chan struct{})}
	close(e.progress.Swap(next).changed)
}

// waitForBytes returns the progress once it exceeds sizeBytes or the fetch has ended.
func (e *entry) waitForBytes(ctx context.Context, sizeBytes int64) (_ progress, isComplete bool, _ error) {
	for {
		select {
		case <-e.done:
			return progress{attempt: e.progress.Load().attempt, content: e.content}, true, e.err
		default:
		}
		current := e.progress.Load()
		if current.sizeBytes > sizeBytes {
			return *current, false, nil
		}
		select {
		case <-current.changed:
		case <-e.done:
		case <-ctx.Done():
			return progress{}, false, ctx.Err()
		}
	}
}

// Stream is a bucket that is still being fetched. Its bytes are not verified yet.
type Stream struct {
	cache   *Cache
	entry   *entry
	attempt int
	offset  int64 // from which Copy writes
}

// OpenStream fetches a bucket if need be, and returns once some of it has
// arrived. It returns nil and no error if the bucket is complete; use Open then.
func (c *Cache) OpenStream(ctx context.Context, hash chain.Hash) (*Stream, error) {
	return c.openStream(ctx, hash, 0)
}

func (c *Cache) openStream(ctx context.Context, hash chain.Hash, offset int64) (*Stream, error) {
	cached, err := c.findOrFetch(hash)
	if err != nil {
		return nil, err
	}
	current, isComplete, err := cached.waitForBytes(ctx, offset)
	if err != nil || isComplete {
		return nil, err
	}
	return &Stream{cache: c, entry: cached, attempt: current.attempt, offset: offset}, nil
}

// Copy writes the file to output as it arrives. It returns nil only if the
// fetch has verified the bytes that were written.
func (s *Stream) Copy(ctx context.Context, output io.Writer) error {
	file, err := s.cache.options.FS.Open(s.entry.path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer := make([]byte, blockBytes)
	for offset := s.offset - s.offset%blockBytes; ; offset += blockBytes {
		current, _, err := s.entry.waitForBytes(ctx, offset)
		switch {
		case err != nil:
			return err
		case current.attempt != s.attempt:
			return errRestarted
		case offset >= current.sizeBytes:
			return nil
		}
		block, err := current.readBlock(file, offset/blockBytes, buffer)
		if err == nil {
			_, err = output.Write(block[min(max(s.offset-offset, 0), int64(len(block))):])
		}
		if err != nil {
			return err
		}
	}
}

// OpenReader returns the file of a bucket from offset on, complete or as it arrives. ctx bounds the reads too.
func (c *Cache) OpenReader(ctx context.Context, hash chain.Hash, offset int64) (io.ReadCloser, error) {
	stream, err := c.openStream(ctx, hash, offset)
	if err != nil {
		return nil, err
	}
	if stream == nil {
		file, err := c.Open(ctx, hash)
		if err != nil {
			return nil, err
		}
		_, _ = file.Seek(offset, io.SeekStart) // fails only for a negative offset
		return file, nil
	}
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(stream.Copy(ctx, writer)) }()
	return reader, nil
}
