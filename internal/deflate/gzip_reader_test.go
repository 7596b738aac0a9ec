package deflate

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"
)

func compressWithLibrary(content []byte, level int, header gzip.Header) []byte {
	var stream bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&stream, level)
	writer.Header = header
	_, _ = writer.Write(content)
	_ = writer.Close()
	return stream.Bytes()
}

// sharedReader is reused, as a pool does, so that stale state is noticed.
var sharedReader GzipReader

func decompress(source io.Reader) ([]byte, error) {
	sharedReader.Reset(source)
	return io.ReadAll(&sharedReader)
}

// compareWithLibrary requires the standard library's verdict and content.
func compareWithLibrary(t rapid.TB, stream []byte) {
	var expected []byte
	library, expectedErr := gzip.NewReader(bytes.NewReader(stream))
	if expectedErr == nil {
		expected, expectedErr = io.ReadAll(library)
	}
	actual, err := decompress(bytes.NewReader(stream))
	if (err == nil) != (expectedErr == nil) || err == nil && !bytes.Equal(expected, actual) {
		t.Fatalf("expected %d bytes and error %v, actual %d bytes and error %v", len(expected), expectedErr, len(actual), err)
	}
	if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("error %v has no documented class", err)
	}
}

// newSkewedBytes returns content whose optimal code has lengths of up to 15 bits.
func newSkewedBytes(sizeBytes int) []byte {
	content := newRandomBytes(3, sizeBytes+1)
	for index := range sizeBytes {
		content[index] >>= content[index+1] % 32 / 4
		if index%997 > 0 {
			content[index] /= 8
		}
	}
	return content[:sizeBytes]
}

func listSmallStreams() [][]byte {
	withChecksum := []byte("\x1f\x8b\x08\x02\x00\x00\x00\x00\x00\xff")
	withChecksum = binary.LittleEndian.AppendUint16(withChecksum, uint16(crc32.ChecksumIEEE(withChecksum)))
	return [][]byte{
		compressWithLibrary(nil, 6, gzip.Header{}),
		compressWithLibrary([]byte("abcabcabcabc"), 6, gzip.Header{Name: "name", Comment: "comment", Extra: []byte("extra")}),
		append(withChecksum, compressWithLibrary(newRecords(1), gzip.NoCompression, gzip.Header{})[10:]...),
		append(compressWithLibrary(newRecords(6), 9, gzip.Header{}), compressWithLibrary(newSkewedBytes(900), 1, gzip.Header{})...),
	}
}

func TestGzipReaderReadsEveryLevel(t *testing.T) {
	content := slices.Concat(newRecords(1500), newSkewedBytes(200_000), newRandomBytes(4, 150_000), make([]byte, 300_000))
	for period := 1; period < 40; period++ {
		content = append(content, bytes.Repeat(newRandomBytes(uint64(period), period), 30)...)
	}
	for level := gzip.HuffmanOnly; level <= gzip.BestCompression; level++ {
		stream := bytes.Repeat(compressWithLibrary(content, level, gzip.Header{Extra: make([]byte, 65535)}), 2)
		for _, wrap := range []func(io.Reader) io.Reader{iotest.HalfReader, iotest.OneByteReader, iotest.DataErrReader} {
			if actual, err := decompress(wrap(bytes.NewReader(stream))); err != nil || !bytes.Equal(bytes.Repeat(content, 2), actual) {
				t.Fatalf("level %d: expected %d bytes, actual %d and error %v", level, 2*len(content), len(actual), err)
			}
		}
	}
}

func TestGzipReaderMatchesLibraryOnEveryTruncationAndBitFlip(t *testing.T) {
	for _, stream := range listSmallStreams() {
		compareWithLibrary(t, stream)
		compareWithLibrary(t, append(slices.Clone(stream), 0))
		for index := range stream {
			compareWithLibrary(t, stream[:index])
			for bit := range 8 {
				stream[index] ^= 1 << bit
				compareWithLibrary(t, stream)
				stream[index] ^= 1 << bit
			}
		}
	}
}

func TestGzipReaderReturnsSourceErrorAndNoInventedBytes(t *testing.T) {
	content, expectedErr := newRecords(3000), errors.New("connection reset")
	for _, level := range []int{gzip.NoCompression, gzip.BestSpeed} {
		stream := compressWithLibrary(content, level, gzip.Header{})
		for size := len(stream); size >= 0; size -= 1 + (len(stream)-size)/8 {
			actual, err := decompress(io.MultiReader(bytes.NewReader(stream[:size]), iotest.ErrReader(expectedErr)))
			if !errors.Is(err, expectedErr) || !bytes.HasPrefix(content, actual) {
				t.Fatalf("level %d, source fails after %d bytes: %d bytes and error %v", level, size, len(actual), err)
			}
		}
	}
}

func FuzzGzipReader(f *testing.F) {
	for _, stream := range listSmallStreams() {
		f.Add(stream)
	}
	f.Fuzz(func(t *testing.T, stream []byte) { compareWithLibrary(t, stream) })
}

func BenchmarkGzipReader(b *testing.B) {
	content := newRecords(20_000)
	stream := compressWithLibrary(content, gzip.BestSpeed, gzip.Header{})
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		sharedReader.Reset(bytes.NewReader(stream))
		if _, err := io.Copy(io.Discard, &sharedReader); err != nil {
			b.Fatal(err)
		}
	}
}
