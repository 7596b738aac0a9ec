package mirror

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"sync/atomic"
	"time"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// errPromoted ends the separate verification of a rival whose primary has ended.
var errPromoted = errors.New("the rival becomes the primary")

// errSpoolDamaged ends a transfer whose spool does not return the bytes that the mirror sent.
var errSpoolDamaged = errors.New("the temporary file of the rival is damaged")

// spool reads what follows the prefix of a rival, and keeps it in an unlinked file for the consumer.
type spool struct {
	rival *transfer
	// maxBytes bounds the rival's file, including the prefix.
	maxBytes int64
	// file is nil if the disk has failed or is too full. The copy is then only verified, and fetched again if it wins.
	file                    *os.File
	sizeBytes, checkedBytes int64
	checksum                uint32 // of the sizeBytes that were written to file
	isPromoted              atomic.Bool
	// stopError is why Read has stopped before the end of the rival, or nil.
	stopError error
}

// createFile creates the file of s, which is closed when ctx ends.
func (s *spool) createFile(ctx context.Context) {
	if file, err := os.CreateTemp(s.rival.pool.spoolDirectory, "rival-*.tmp"); err == nil {
		_ = os.Remove(file.Name()) // A failure only leaves a temporary file.
		context.AfterFunc(ctx, func() { file.Close() })
		s.file = file
	}
}

func (s *spool) Read(buffer []byte) (int, error) {
	if s.isPromoted.Load() {
		s.stopError = errPromoted
	} else if s.rival.progress.receivedBytes > s.maxBytes {
		s.stopError = errRaceLost
	}
	if s.stopError != nil {
		return 0, s.stopError
	}
	count, err := s.rival.Read(buffer)
	if s.file != nil && count > 0 {
		s.sizeBytes += int64(count)
		s.checksum = crc32.Update(s.checksum, crc32.IEEETable, buffer[:count])
		if _, err := s.file.Write(buffer[:count]); err != nil || s.rival.pool.exceedsFreeSpace(s.sizeBytes, &s.checkedBytes) {
			s.file.Close()
			s.file = nil
		}
	}
	return count, err
}

// isDamaged reports whether the file of s is unreadable, or differs from what was written. A nil s is not damaged.
func (s *spool) isDamaged() bool {
	if s == nil {
		return false
	}
	checksum := crc32.NewIEEE()
	sizeBytes, err := io.Copy(checksum, io.NewSectionReader(s.file, 0, s.sizeBytes))
	return err != nil || sizeBytes != s.sizeBytes || checksum.Sum32() != s.checksum
}

// openContent returns the file of t from its start.
func (t *transfer) openContent() io.Reader {
	if t.spool == nil {
		return io.MultiReader(bytes.NewReader(t.prefix), t)
	}
	return io.MultiReader(bytes.NewReader(t.prefix), io.NewSectionReader(t.spool.file, 0, t.spool.sizeBytes), t)
}

// startRival starts a transfer of the whole file from m, whose slot is reserved. It requires Pool.mutex.
func (r *race) startRival(m *mirror, maxBytes int64, now time.Time) {
	f := r.fetch
	t := f.addTransfer(r.ctx, m, now)
	t.spool = &spool{rival: t, maxBytes: maxBytes}
	r.rival, r.rivalSeconds = t, 0
	r.startInterval(minRateInterval << min(r.candidates[m].lossCount, 4)) // A mirror with a high latency gets longer each time.
	go f.superviseStream(t)
	go func() {
		if t.readPrefix(); r.finishRival(t, f.verifyRival(t)) {
			f.deliverTransfer(t)
		} else {
			t.closeBody()
		}
	}()
}

// verifyRival checks the copy of t without the consumer: a bucket by its hash, and another archive file by its gzip checksum.
func (f *fetch) verifyRival(t *transfer) error {
	if t.hasFailed() {
		return t.err
	}
	t.spool.createFile(t.attemptContext)
	err := f.decodeContent(io.MultiReader(bytes.NewReader(t.prefix), t.spool), t, func(content io.Reader) error {
		if f.File.Category == archive.CategoryBucket {
			content = archive.NewBucketReader(t.limitBucket(content), f.File.Bucket)
		}
		_, err := io.Copy(io.Discard, io.LimitReader(content, t.maxBytes+1))
		return err
	})
	if err != nil && t.spool.stopError != nil {
		return t.spool.stopError
	}
	return err
}

// finishRival records err, the result of verifyRival, and reports whether the consumer may read t.
func (r *race) finishRival(t *transfer, err error) bool {
	f := r.fetch
	f.pool.mutex.Lock()
	defer f.pool.mutex.Unlock()
	switch {
	case t.attemptContext.Err() != nil:
		return false
	case errors.Is(err, errRaceLost):
		r.cancelRival()
		return false
	case err != nil && !errors.Is(err, errPromoted):
		f.recordOutcome(t, err)
		if s := r.primary.stripe; s != nil && f.answers[t.mirror].kind == protocol.AnswerInvalid {
			s.excluded[t.mirror] = protocol.AnswerInvalid
		}
		r.recordLoss()
		return false
	case err == nil:
		r.winner = t
		r.primary.abort(errRaceLost)
		t.releaseSlot()
	}
	if t.spool.file == nil {
		f.removeTransfer(t)
	}
	return t.spool.file != nil
}
