package deflate

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func encodeAll(encoder *Encoder, content []byte, pieceBytes int) (stream []byte) {
	output := new([MaxOutputBytes]byte)
	for piece := range slices.Chunk(content, pieceBytes) {
		stream = append(stream, encoder.EncodePiece(output, piece)...)
	}
	return encoder.AppendEnd(stream)
}

func requireRoundTrip(t rapid.TB, encoder *Encoder, content []byte, pieceBytes int) {
	stream := bytes.NewReader(encodeAll(encoder, content, pieceBytes))
	actual, err := io.ReadAll(flate.NewReader(stream))
	if err != nil || !bytes.Equal(content, actual) || stream.Len() > 0 {
		t.Fatalf("round trip of %d bytes in pieces of %d: %d bytes, %d unread, error %v", len(content), pieceBytes, len(actual), stream.Len(), err)
	}
}

func newRandomBytes(seed uint64, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(content)
	return content
}

// newRecords imitates a bucket: records of 148 bytes with a random key and small integers.
func newRecords(count int) (content []byte) {
	for key := range slices.Chunk(newRandomBytes(1, 40*count), 40) {
		content = append(binary.BigEndian.AppendUint64(content, 0x80000090<<32), 0, 0x1c, key[32], key[33])
		content = append(append(content, make([]byte, 8)...), key[:32]...)
		content = append(append(content, 0, 0), key[34:]...)
		content = append(content, make([]byte, 88)...)
	}
	return content
}

func TestEveryMatchLengthAndDistance(t *testing.T) {
	var encoder Encoder
	for distance := 4; distance <= maxDistance+8; distance += 4 {
		content := make([]byte, distance, distance+600)
		copy(content, newRandomBytes(uint64(distance), 300))
		for index := range 8 + distance/4%290 {
			content = append(content, content[index])
		}
		requireRoundTrip(t, &encoder, append(content, newRandomBytes(0, distance/4%19)...), PieceBytes)
	}
}

func TestLongestCodesFitOutput(t *testing.T) {
	content := newRandomBytes(2, 2*PieceBytes)
	for index := range content {
		content[index] |= 0xc0
	}
	requireRoundTrip(t, new(Encoder), content, PieceBytes)
}

func TestRoundTripOfRepeatedFragments(t *testing.T) {
	var encoder Encoder
	rapid.Check(t, func(t *rapid.T) {
		fragments := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 64), 1, 6).Draw(t, "fragments")
		content := bytes.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 200).Draw(t, "order"), nil)
		requireRoundTrip(t, &encoder, content, rapid.IntRange(1, 5000).Draw(t, "pieceBytes"))
	})
}

func TestOutputIgnoresEarlierStreams(t *testing.T) {
	var encoder Encoder
	content := newRecords(3000)
	expected := encodeAll(&encoder, content, PieceBytes)
	encodeAll(&encoder, content[148:], 1000)
	if actual := encodeAll(&encoder, content, PieceBytes); !bytes.Equal(expected, actual) {
		t.Fatal("a reused encoder gives a different stream")
	}
	if len(expected) > len(content)*2/5 {
		t.Fatalf("%d bytes of records compress to %d, expected at most two fifths", len(content), len(expected))
	}
}

func FuzzEncoder(f *testing.F) {
	f.Add([]byte{}, uint16(0))
	f.Add(newRecords(5), uint16(200))
	f.Fuzz(func(t *testing.T, content []byte, pieceBytes uint16) {
		requireRoundTrip(t, new(Encoder), content, int(pieceBytes)+1)
	})
}

func BenchmarkEncodePiece(b *testing.B) {
	content, output := newRecords(PieceBytes/148), new([MaxOutputBytes]byte)
	var encoder Encoder
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		encoder.EncodePiece(output, content)
	}
}
