package archive

import (
	"bytes"
	"compress/gzip"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestParallelGzipIsValidAndIndependentOfWrites(t *testing.T) {
	for _, sizeBytes := range []int{0, 100, parallelBlockBytes, 5*parallelBlockBytes + 7} {
		content := make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content[:sizeBytes/2])
		var files [2]bytes.Buffer
		for index, pieceBytes := range []int{1000, 3 * parallelBlockBytes} {
			compressor := NewBucketCompressor(&files[index], MaxSerialBucketBytes+1)
			for piece := range slices.Chunk(content, pieceBytes) {
				_, _ = compressor.Write(piece)
			}
			if err := compressor.Close(); err != nil {
				t.Fatal(err)
			}
		}
		inflater, err := gzip.NewReader(bytes.NewReader(files[0].Bytes()))
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(inflater); err != nil || !bytes.Equal(actual, content) || !bytes.Equal(files[0].Bytes(), files[1].Bytes()) {
			t.Errorf("%d bytes: expected equal files of the content, actual %d and %d bytes, error %v", sizeBytes, files[0].Len(), files[1].Len(), err)
		}
	}
}
