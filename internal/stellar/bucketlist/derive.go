package bucketlist

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"ledgersync/internal/stellar/archive"
)

// VersionPrefixBytes is how much of a bucket HasNoShadows needs.
const VersionPrefixBytes = maxMetadataSizeBytes

// HasNoShadows reports whether the bucket that starts with prefix was merged without shadows.
func HasNoShadows(prefix []byte) bool {
	version, _ := parseMetadata(prefix)
	return version >= versionWithoutShadows
}

// combineKinds returns the net kind of two consecutive changes to one entry, or false if they cancel.
func combineKinds(older, newer Kind) (_ Kind, exists bool) {
	switch {
	case older == Init && newer == Dead:
		return Dead, false
	case older == Init:
		return Init, true
	case newer == Init:
		return Live, true
	}
	return newer, true
}

// netChange is the net effect of consecutive changes to one entry.
type netChange struct {
	Change
	exists bool // false before the first change, and after a creation and a removal
}

func (c *netChange) add(newer Change) {
	if c.exists {
		newer.Kind, c.exists = combineKinds(c.Kind, newer.Kind)
	} else {
		c.exists = true
	}
	c.Change = newer
}

// streamCursor reads the records of a bucket in order.
type streamCursor struct {
	input   *bufio.Reader
	age     int // 0 for the oldest input
	current record
	key     key
	prefix  uint64 // of key
}

func (c *streamCursor) compare(other *streamCursor) int {
	if c.prefix != other.prefix {
		return cmp.Compare(c.prefix, other.prefix)
	}
	return c.key.compare(other.key)
}

var streamReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, blockSizeBytes/4) }}

func (c *streamCursor) release() {
	c.input.Reset(nil)
	streamReaderPool.Put(c.input)
}

// readRecord sets current, which is valid until the next call, or nil at the end.
func (c *streamCursor) readRecord() error {
	c.current = nil
	mark, err := c.input.Peek(archive.RecordMarkBytes)
	if err != nil {
		if len(mark) == 0 && errors.Is(err, io.EOF) {
			return nil
		}
		return fmt.Errorf("read a record mark: %w", err)
	}
	sizeBytes := archive.RecordMarkBytes + int(mark[0]&0x7f)<<24 + int(mark[1])<<16 + int(mark[2])<<8 + int(mark[3])
	switch {
	case sizeBytes < recordHeaderSizeBytes || sizeBytes > archive.RecordMarkBytes+archive.MaxRecordBytes:
		return fmt.Errorf("bucket record has %d bytes", sizeBytes)
	case sizeBytes > c.input.Size():
		c.current = make(record, sizeBytes)
		_, err = io.ReadFull(c.input, c.current)
	default:
		if c.current, err = c.input.Peek(sizeBytes); err == nil {
			_, err = c.input.Discard(sizeBytes)
		}
	}
	return err
}

func (c *streamCursor) advance() (err error) {
	if err = c.readRecord(); err != nil || c.current == nil {
		return err
	}
	if c.key, err = parsePayloadKey(c.current.getKind(), c.current.getPayload()); err == nil {
		c.prefix = c.key.computePrefix()
	}
	return err
}

// cursorQueue holds the cursors that have a record, in descending order of key and then age. The next is the last.
type cursorQueue []*streamCursor

// advance moves cursor, which is not in q, to its next record and inserts it.
func (q *cursorQueue) advance(cursor *streamCursor) error {
	if err := cursor.advance(); err != nil || cursor.current == nil {
		return err
	}
	// A scan from the end is short, because the largest input usually has the next key too.
	cursors, index := append(*q, nil), len(*q)
	for ; index > 0 && cmp.Or(cursors[index-1].compare(cursor), cursors[index-1].age-cursor.age) < 0; index-- {
		cursors[index] = cursors[index-1]
	}
	cursors[index], *q = cursor, cursors
	return nil
}

// MergeStreams writes the merge of the uncompressed buckets of inputs, oldest first, without
// shadows and with tombstones, as levels 0 to 9 merge from protocol 12. Its memory does not
// depend on their sizes. The caller checks the hash of the output.
func MergeStreams(output io.Writer, inputs []io.Reader) error {
	return mergeStreams(output, inputs, false)
}

// MergeLastLevelStreams is MergeStreams without tombstones, as level 10 merges.
func MergeLastLevelStreams(output io.Writer, inputs []io.Reader) error {
	return mergeStreams(output, inputs, true)
}

func mergeStreams(output io.Writer, inputs []io.Reader, dropDead bool) error {
	var queue cursorQueue
	var version uint32
	for age, input := range inputs {
		cursor := &streamCursor{input: streamReaderPool.Get().(*bufio.Reader), age: age}
		cursor.input.Reset(input)
		defer cursor.release()
		prefix, err := cursor.input.Peek(maxMetadataSizeBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		inputVersion, metadataBytes := parseMetadata(prefix)
		version = max(version, inputVersion)
		_, _ = cursor.input.Discard(metadataBytes) // These bytes are buffered.
		if err := queue.advance(cursor); err != nil {
			return err
		}
	}
	buffer := buffers.get(blockSizeBytes + 4096)
	defer buffers.put(buffer)
	block := appendMetadata(buffer[:0], version)
	for equal := make([]*streamCursor, 0, len(inputs)); len(queue) > 0; equal = equal[:0] {
		var net netChange
		for _, cursor := range slices.Backward(queue) {
			if len(equal) > 0 && cursor.compare(equal[0]) != 0 {
				break
			}
			equal = append(equal, cursor)
			net.add(Change{Kind: cursor.current.getKind(), Data: cursor.current.getPayload()})
		}
		if net.exists && (net.Kind != Dead || !dropDead) {
			block = append(appendRecordHeader(block, net.Kind, len(net.Data)), net.Data...)
		}
		queue = queue[:len(queue)-len(equal)]
		for _, cursor := range equal {
			if err := queue.advance(cursor); err != nil {
				return err
			}
		}
		if len(block) >= blockSizeBytes {
			if _, err := output.Write(block); err != nil {
				return err
			}
			block = block[:0]
		}
	}
	_, err := output.Write(block)
	return err
}
