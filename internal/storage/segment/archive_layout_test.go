package segment_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/storage/segment"
)

// largeStatedBytes selects the writer of independent blocks for any content.
const largeStatedBytes = archive.MaxSerialBucketBytes + 1

// newStoredContent returns compressible content, its MinLZ stream, and its gzip file for statedBytes.
func newStoredContent(t *testing.T, sizeBytes int, statedBytes int64) (content, stored, file []byte) {
	content = make([]byte, sizeBytes)
	random := rand.NewChaCha8([32]byte{})
	for offset := 0; offset < sizeBytes; offset += 100 {
		_, _ = random.Read(content[offset:min(offset+40, sizeBytes)])
	}
	var storedBuffer, fileBuffer bytes.Buffer
	compressor := archive.NewBucketCompressor(&fileBuffer, statedBytes)
	_, err := compressor.Write(content)
	if err = errors.Join(err, compressor.Close(), segment.EncodeFile(&storedBuffer, bytes.NewReader(content))); err != nil {
		t.Fatal(err)
	}
	return content, storedBuffer.Bytes(), fileBuffer.Bytes()
}

func TestEveryRangeOfAnArchiveFileFollowsFromItsLayout(t *testing.T) {
	const blockBytes = archive.IndependentBlockBytes
	for _, sizeBytes := range []int{1, blockBytes, blockBytes + 1, 9*blockBytes - 1} {
		content, stored, expected := newStoredContent(t, sizeBytes, largeStatedBytes)
		layout, err := segment.MeasureArchiveFile(t.Context(), bytes.NewReader(stored), sha256.Sum256(content), largeStatedBytes)
		if err != nil || layout.FileBytes != int64(len(expected)) || layout.StoredBytes != int64(len(stored)) {
			t.Fatalf("%d bytes: expected a file of %d from %d stored, actual %+v, error %v", sizeBytes, len(expected), len(stored), layout, err)
		}
		file := io.NewSectionReader(segment.NewArchiveReader(layout, bytes.NewReader(stored), 4), 0, layout.FileBytes)
		if actual, err := io.ReadAll(file); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%d bytes: the whole file differs; error %v", sizeBytes, err)
		}
		// Each range crosses the start or the end of the header, a block or the trailer, in descending order.
		boundaries := []int64{layout.FileBytes}
		for index := range layout.Blocks {
			boundaries = append(boundaries, layout.Blocks[len(layout.Blocks)-1-index].FileEnd)
		}
		for _, boundary := range append(boundaries, int64(len(layout.Header)), 0) {
			first, end := max(boundary-2, 0), min(boundary+2, layout.FileBytes)
			if actual, err := io.ReadAll(io.NewSectionReader(file, first, end-first)); err != nil || !bytes.Equal(actual, expected[first:end]) {
				t.Errorf("%d bytes: the range from %d to %d differs; error %v", sizeBytes, first, end, err)
			}
		}
	}
}

func TestLayoutOfASerialFileHasOnlyItsSize(t *testing.T) {
	const sizeBytes = 3 << 20
	content, stored, expected := newStoredContent(t, sizeBytes, sizeBytes)
	layout, err := segment.MeasureArchiveFile(t.Context(), bytes.NewReader(stored), sha256.Sum256(content), sizeBytes)
	if err != nil || layout.FileBytes != int64(len(expected)) || len(layout.Blocks) != 0 {
		t.Errorf("expected a file of %d bytes without blocks, actual %+v, error %v", len(expected), layout, err)
	}
}

func TestOnlyWrongContentOfALayoutIsCorruption(t *testing.T) {
	content, stored, _ := newStoredContent(t, 2<<20, largeStatedBytes)
	hash := sha256.Sum256(content)
	content[len(content)-1]++
	var other bytes.Buffer
	if err := segment.EncodeFile(&other, bytes.NewReader(content)); err != nil {
		t.Fatal(err)
	}
	for name, source := range map[string][]byte{"other content": other.Bytes(), "truncated stream": stored[:len(stored)/2]} {
		_, err := segment.MeasureArchiveFile(t.Context(), bytes.NewReader(source), hash, largeStatedBytes)
		if !errors.Is(err, segment.ErrCorrupt) {
			t.Errorf("%s: expected ErrCorrupt, actual %v", name, err)
		}
	}
	failing := io.MultiReader(bytes.NewReader(stored[:len(stored)/2]), iotest.ErrReader(iotest.ErrTimeout))
	if _, err := segment.MeasureArchiveFile(t.Context(), failing, hash, largeStatedBytes); !errors.Is(err, iotest.ErrTimeout) {
		t.Errorf("expected the error of the read, actual %v", err)
	}
	layout, err := segment.MeasureArchiveFile(t.Context(), bytes.NewReader(stored), hash, largeStatedBytes)
	if err != nil {
		t.Fatal(err)
	}
	other.Write(make([]byte, 100)) // Its last block may be shorter than the measured one.
	file := io.NewSectionReader(segment.NewArchiveReader(layout, bytes.NewReader(other.Bytes()), 4), 0, layout.FileBytes)
	if _, err := io.ReadAll(file); !errors.Is(err, segment.ErrCorrupt) {
		t.Errorf("expected ErrCorrupt for a replica with other content, actual %v", err)
	}
}
