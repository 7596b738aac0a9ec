package archive

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
)

// newMixedContent returns blocks that compress and, as the second, one that is stored with markerCount flush markers in it.
func newMixedContent(blockCount, markerCount int) []byte {
	content := make([]byte, blockCount*parallelBlockBytes+77)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for offset := 0; offset+64 <= len(content); offset += 64 {
		if offset/parallelBlockBytes != 1 {
			copy(content[offset:], "the same 36 bytes in every 64 bytes.")
		}
	}
	for index := range markerCount {
		copy(content[parallelBlockBytes+100_000+index*30_000:], flushMarker)
	}
	return content
}

func compressInBlocks(content []byte) []byte {
	var file bytes.Buffer
	compressor := newParallelCompressor(&file)
	_, _ = compressor.Write(content)
	_ = compressor.Close()
	return file.Bytes()
}

// compressWithFlushes returns a stream with flush markers whose blocks refer to earlier ones.
func compressWithFlushes(content []byte, level int) []byte {
	var file bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&file, level)
	for part := range slices.Chunk(content, 50_000) {
		_, _ = compressor.Write(part)
		_ = compressor.Flush()
	}
	_ = compressor.Close()
	return file.Bytes()
}

func requireSameAsSerial(t *testing.T, name string, file []byte) {
	t.Helper()
	serial, parallel := NewDecompressor(bytes.NewReader(file)), NewParallelDecompressor(iotest.HalfReader(bytes.NewReader(file)))
	defer serial.Close()
	defer parallel.Close()
	expected, expectedErr := io.ReadAll(serial)
	actual, actualErr := io.ReadAll(parallel)
	if (expectedErr == nil) != (actualErr == nil) || expectedErr == nil && !bytes.Equal(expected, actual) {
		t.Errorf("%s: expected %d bytes and error %v, actual %d and %v", name, len(expected), expectedErr, len(actual), actualErr)
	}
}

func TestParallelInflateSplitsOwnBlocks(t *testing.T) {
	for _, markerCount := range []int{0, 3} {
		content := newMixedContent(3, markerCount)
		decompressor := NewParallelDecompressor(bytes.NewReader(compressInBlocks(content))).(*parallelDecompressor)
		actual := make([]byte, 3*parallelBlockBytes)
		if _, err := io.ReadFull(decompressor, actual); err != nil || !bytes.HasPrefix(content, actual) || decompressor.serial != nil {
			t.Errorf("%d false markers: expected the content without a serial inflate, actual error %v, serial %t", markerCount, err, decompressor.serial != nil)
		}
		decompressor.Close()
	}
}

func TestParallelInflateEqualsSerialInflate(t *testing.T) {
	own, small := compressInBlocks(newMixedContent(2, 1)), newMixedContent(1, 0)[:200_000]
	flipByte := func(offset int) []byte {
		damaged := slices.Clone(own)
		damaged[offset]++
		return damaged
	}
	for name, file := range map[string][]byte{
		"own": own, "empty content": compressInBlocks(nil), "no bytes": nil, "header only": own[:len(gzipHeader)],
		"many false markers": compressInBlocks(newMixedContent(2, 2*maxJoinCount)),
		"dependent blocks":   compressWithFlushes(small, gzip.BestSpeed), "another header": compressWithFlushes(small, gzip.DefaultCompression),
		"two members": slices.Concat(compressInBlocks(small), compressInBlocks(small)), "trailing bytes": append(compressInBlocks(small), 1, 2),
		"no trailer": own[:len(own)-8], "no final block": own[:len(own)-8-len(finalDeflateBlock)], "cut in a block": own[:len(own)/2],
		"wrong checksum": flipByte(len(own) - 8), "wrong size": flipByte(len(own) - 4), "wrong byte": flipByte(len(own) / 2),
	} {
		requireSameAsSerial(t, name, file)
	}
	failure := errors.New("connection reset")
	decompressor := NewParallelDecompressor(io.MultiReader(bytes.NewReader(own[:len(own)/2]), iotest.ErrReader(failure)))
	defer decompressor.Close()
	if _, err := io.Copy(io.Discard, decompressor); !errors.Is(err, failure) {
		t.Errorf("expected the error of the source, actual %v", err)
	}
}

func FuzzParallelInflate(f *testing.F) {
	f.Add(compressInBlocks([]byte("some content"))[len(gzipHeader):])
	f.Add(compressWithFlushes([]byte("some content, some content"), gzip.BestSpeed)[len(gzipHeader):])
	f.Fuzz(func(t *testing.T, stream []byte) {
		requireSameAsSerial(t, "stream", append([]byte(gzipHeader), stream...))
	})
}
