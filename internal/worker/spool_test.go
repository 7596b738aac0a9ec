package worker

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"ledgersync/internal/storage/vfs/memfs"
)

// The budget changes between writes, so blocks in memory and on disk interleave.
func TestSpoolReturnsWhatWasWritten(t *testing.T) {
	content := make([]byte, 8*spoolBlockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	rapid.Check(t, func(r *rapid.T) {
		budget := newByteBudget(int64(len(content)))
		withheldBytes := budget.reserveBytes(t.Context(), budget.capacityBytes)
		s := (&spooler{fs: memfs.New(), directory: "/spool", budget: budget, problems: &problemSet{}}).newSpool(t.Context())
		defer s.release()
		sizeBytes := 0
		for _, pieceBytes := range rapid.SliceOfN(rapid.IntRange(0, 2*spoolBlockBytes), 0, 4).Draw(r, "pieces") {
			if rapid.Bool().Draw(r, "frees a block") && withheldBytes > 0 {
				budget.releaseBytes(spoolBlockBytes)
				withheldBytes -= spoolBlockBytes
			}
			if _, err := s.Write(content[sizeBytes:][:pieceBytes]); err != nil {
				r.Fatal(err)
			}
			sizeBytes += pieceBytes
		}
		if rapid.Bool().Draw(r, "replaces the end") {
			keptBytes, end := rapid.IntRange(0, sizeBytes).Draw(r, "kept bytes"), s.newSpool(t.Context())
			defer end.release()
			sizeBytes = rapid.IntRange(keptBytes, len(content)).Draw(r, "new size")
			if _, err := end.Write(content[keptBytes:sizeBytes]); err != nil || s.replaceEnd(int64(keptBytes), end) != nil {
				r.Fatal("the replacement failed")
			}
		}
		offset := rapid.IntRange(0, sizeBytes).Draw(r, "offset")
		actual, err := io.ReadAll(io.NewSectionReader(s, int64(offset), int64(len(content))))
		if err != nil || !bytes.Equal(actual, content[offset:sizeBytes]) {
			r.Fatalf("read %d bytes with error %v, expected the %d written from offset %d", len(actual), err, sizeBytes-offset, offset)
		}
	})
}
