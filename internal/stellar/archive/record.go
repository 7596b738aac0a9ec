package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// RecordMarkBytes is the size of the length prefix of a record.
const RecordMarkBytes = 4

const (
	lastFragmentBit = 1 << 31
	// recordGrowthBytes bounds how far a buffer grows ahead of the bytes
	// received, so that a false length does not allocate its full size.
	recordGrowthBytes = 1 << 20
)

// AppendRecordMark appends the mark of a record of sizeBytes bytes.
func AppendRecordMark(destination []byte, sizeBytes int) []byte {
	return binary.BigEndian.AppendUint32(destination, lastFragmentBit|uint32(sizeBytes))
}

// AppendRecord appends record with its mark.
func AppendRecord(destination, record []byte) []byte {
	return append(AppendRecordMark(destination, len(record)), record...)
}

// parseRecordMark returns the length that mark declares. Like stellar-core, it ignores the top bit.
func parseRecordMark(mark []byte, maxBytes int) (int, error) {
	size := int(binary.BigEndian.Uint32(mark) &^ lastFragmentBit)
	if size > maxBytes {
		return 0, fmt.Errorf("%w: record of %d bytes, the limit is %d", ErrLimitExceeded, size, maxBytes)
	}
	if size == 0 || size%4 != 0 {
		return 0, fmt.Errorf("record length %d is not a positive multiple of 4", size)
	}
	return size, nil
}

// SplitRecord returns the first record of the non-empty stream data, without
// its mark, and the bytes after it. Both alias data.
func SplitRecord(data []byte) (record, rest []byte, err error) {
	if len(data) < RecordMarkBytes {
		return nil, nil, fmt.Errorf("read record mark: %w", io.ErrUnexpectedEOF)
	}
	size, err := parseRecordMark(data, MaxLedgerBytes)
	if err != nil {
		return nil, nil, err
	}
	data = data[RecordMarkBytes:]
	if len(data) < size {
		return nil, nil, fmt.Errorf("read record of %d bytes: %w", size, io.ErrUnexpectedEOF)
	}
	return data[:size:size], data[size:], nil
}

// RecordReader reads the records of an uncompressed stream.
type RecordReader struct {
	source   io.Reader
	maxBytes int
	mark     [RecordMarkBytes]byte
}

// NewRecordReader returns a reader that rejects records above maxRecordBytes.
// It does not buffer source.
func NewRecordReader(source io.Reader, maxRecordBytes int) *RecordReader {
	return &RecordReader{source: source, maxBytes: maxRecordBytes}
}

// AppendNext appends the next record, without its mark, to destination. It
// returns io.EOF only if the stream ends between records.
func (r *RecordReader) AppendNext(destination []byte) ([]byte, error) {
	if _, err := io.ReadFull(r.source, r.mark[:]); err != nil {
		if errors.Is(err, io.EOF) {
			return nil, io.EOF
		}
		return nil, fmt.Errorf("read record mark: %w", err)
	}
	size, err := parseRecordMark(r.mark[:], r.maxBytes)
	if err != nil {
		return nil, err
	}
	for remaining := size; remaining > 0; {
		offset, step := len(destination), min(remaining, max(recordGrowthBytes, size-remaining))
		destination = slices.Grow(destination, step)[:offset+step]
		if _, err := io.ReadFull(r.source, destination[offset:]); err != nil {
			return nil, fmt.Errorf("read record of %d bytes: %w", size, rejectEOF(err))
		}
		remaining -= step
	}
	return destination, nil
}

// skipOversized discards the record for which AppendNext has returned ErrLimitExceeded, and returns its first four bytes.
// It fails unless the stream has the whole record, since nearly every damaged mark states an oversized one.
func (r *RecordReader) skipOversized() (firstWord []byte, _ error) {
	sizeBytes, err := parseRecordMark(r.mark[:], math.MaxInt32)
	if err != nil {
		return nil, err
	}
	firstWord = make([]byte, 4)
	if _, err = io.ReadFull(r.source, firstWord); err == nil {
		_, err = io.CopyN(io.Discard, r.source, int64(sizeBytes-len(firstWord)))
	}
	return firstWord, err
}

// rejectEOF converts io.EOF for callers that need more input.
func rejectEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
