package archive

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"ledgersync/internal/stellar/chain"
)

// NewBucketReader passes through the uncompressed content of a bucket and
// returns io.EOF only if it had the expected hash. It checks record marks as
// they pass, so most corrupt streams fail early, but decodes no entry, so it
// works for entry types of any protocol. Errors are sticky.
func NewBucketReader(content io.Reader, expected chain.Hash) io.Reader {
	return &bucketReader{content: content, expected: expected, hasher: sha256.New()}
}

// CheckBucketSize returns an error that matches [ErrLimitExceeded] if sizeBytes exceeds [MaxBucketBytes].
func CheckBucketSize(sizeBytes int64) error {
	if sizeBytes > MaxBucketBytes {
		return fmt.Errorf("%w: bucket has more than %d bytes", ErrLimitExceeded, int64(MaxBucketBytes))
	}
	return nil
}

// IsWrongBucket reports whether a reader of [NewBucketReader] has failed with err because of its content, and not because of a failed read.
func IsWrongBucket(err error) bool {
	_, isWrong := errors.AsType[wrongBucketError](err)
	return isWrong
}

type wrongBucketError struct{ error }

func (e wrongBucketError) Unwrap() error { return e.error }

type bucketReader struct {
	content   io.Reader
	expected  chain.Hash
	hasher    hash.Hash
	sizeBytes int64
	err       error

	mark            [RecordMarkBytes]byte
	markBytes       int // bytes of mark received so far
	recordRemaining int // bytes until the next mark
}

func (r *bucketReader) Read(buffer []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	count, err := r.content.Read(buffer)
	r.hasher.Write(buffer[:count])
	if framingError := r.checkFraming(buffer[:count]); framingError != nil {
		r.err = wrongBucketError{framingError}
		return 0, r.err
	}
	if errors.Is(err, io.EOF) {
		if actual := chain.Hash(r.hasher.Sum(nil)); actual != r.expected {
			err = wrongBucketError{fmt.Errorf("bucket of %d bytes: %w: expected %s, actual %s", r.sizeBytes, ErrHashMismatch, r.expected, actual)}
		}
	}
	r.err = err
	return count, err
}

func (r *bucketReader) checkFraming(data []byte) error {
	r.sizeBytes += int64(len(data))
	if err := CheckBucketSize(r.sizeBytes); err != nil {
		return err
	}
	for len(data) > r.recordRemaining {
		data = data[r.recordRemaining:]
		copied := copy(r.mark[r.markBytes:], data)
		data, r.recordRemaining, r.markBytes = data[copied:], 0, (r.markBytes+copied)%RecordMarkBytes
		if r.markBytes == 0 {
			var err error
			if r.recordRemaining, err = parseRecordMark(r.mark[:], MaxRecordBytes); err != nil {
				return err
			}
		}
	}
	r.recordRemaining -= len(data)
	return nil
}
