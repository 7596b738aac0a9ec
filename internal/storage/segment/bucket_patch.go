package segment

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/minlz"

	"ledgersync/internal/stellar/archive"
)

// From protocol 20, meta lacks some changes, such as those of the eviction iterator and of the state size window. A bucket
// is then the net changes of its ledgers with a patch. That is a MinLZ block of edits, each of which is three uvarints and bytes:
// how many bytes of the net changes to drop, how many to copy, and how many follow and are inserted.

// minPatchGain is how many times larger than its edits a bucket must be. Otherwise its derivation costs more than it saves.
const minPatchGain = 2

// getRecordBytes returns the size of the first record of content with its mark, or of all content if that is malformed.
func getRecordBytes(content []byte) int {
	if len(content) < archive.RecordMarkBytes {
		return len(content)
	}
	return min(archive.RecordMarkBytes+int(binary.BigEndian.Uint32(content)<<1>>1), len(content))
}

// computePatch returns the patch that turns the bucket derived into actual, or nil if it is not worth storing.
func computePatch(derived, actual []byte) ([]byte, error) {
	offsets := map[uint64]int{} // of the records of derived
	for offset := 0; offset < len(derived); offset += getRecordBytes(derived[offset:]) {
		offsets[xxhash.Sum64(derived[offset:][:getRecordBytes(derived[offset:])])] = offset
	}
	// findRecord returns the offset in derived, from position on, of the first record of content, or -1.
	findRecord := func(content []byte, position int) int {
		record := content[:getRecordBytes(content)]
		if bytes.HasPrefix(derived[position:], record) {
			return position
		} else if offset := offsets[xxhash.Sum64(record)]; offset > position && bytes.HasPrefix(derived[offset:], record) {
			return offset
		}
		return -1
	}
	var edits []byte
	for position, remaining := 0, actual; len(remaining) > 0; {
		start := max(findRecord(remaining, position), position)
		edits = binary.AppendUvarint(edits, uint64(start-position))
		for position = start; len(remaining) > 0 && findRecord(remaining, position) == position; {
			sizeBytes := getRecordBytes(remaining)
			position, remaining = position+sizeBytes, remaining[sizeBytes:]
		}
		insertedBytes := 0
		for insertedBytes < len(remaining) && findRecord(remaining[insertedBytes:], position) < 0 {
			insertedBytes += getRecordBytes(remaining[insertedBytes:])
		}
		edits = binary.AppendUvarint(binary.AppendUvarint(edits, uint64(position-start)), uint64(insertedBytes))
		edits, remaining = append(edits, remaining[:insertedBytes]...), remaining[insertedBytes:]
	}
	if len(edits)*minPatchGain > len(actual) {
		return nil, nil
	}
	return compressBlock(nil, edits)
}

var errInvalidPatch = errors.New("an edit is truncated or exceeds the bucket")

// applyPatch returns the bucket, which has at most maxBytes.
func applyPatch(derived, patch []byte, maxBytes int64) ([]byte, error) {
	if sizeBytes, err := minlz.DecodedLen(patch); err != nil || int64(sizeBytes) > maxBytes {
		return nil, errors.Join(errInvalidPatch, err)
	}
	edits, err := minlz.Decode(nil, patch)
	if err != nil {
		return nil, err
	}
	content := make([]byte, 0, min(int64(len(derived)+len(edits)), maxBytes))
	for len(edits) > 0 {
		var dropped, copied, inserted uint64
		for _, count := range [...]*uint64{&dropped, &copied, &inserted} {
			var sizeBytes int
			if *count, sizeBytes = binary.Uvarint(edits); sizeBytes <= 0 || *count > maxBlockBytes {
				return nil, errInvalidPatch
			}
			edits = edits[sizeBytes:]
		}
		if dropped+copied > uint64(len(derived)) || inserted > uint64(len(edits)) {
			return nil, errInvalidPatch
		}
		content = append(append(content, derived[dropped:dropped+copied]...), edits[:inserted]...)
		derived, edits = derived[dropped+copied:], edits[inserted:]
	}
	return content, nil
}
