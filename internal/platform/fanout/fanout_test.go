package fanout

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
)

func TestEveryConsumerReceivesTheWholeStream(t *testing.T) {
	for _, sizeBytes := range []int{0, 1, blockBytes, 3*blockCount*blockBytes + 1} {
		expected := make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		var outputs [2]bytes.Buffer
		err := CopyTo(iotest.HalfReader(bytes.NewReader(expected)), &outputs[0], &outputs[1])
		if err != nil || !bytes.Equal(outputs[0].Bytes(), expected) || !bytes.Equal(outputs[1].Bytes(), expected) {
			t.Errorf("expected %d equal bytes, actual %d and %d, error %v", sizeBytes, outputs[0].Len(), outputs[1].Len(), err)
		}
	}
}

func TestErrorOfAConsumerEndsAnEndlessStream(t *testing.T) {
	expected := errors.New("disk is full")
	err := Copy(rand.NewChaCha8([32]byte{}), func([]byte) error { return nil }, func([]byte) error { return expected })
	if !errors.Is(err, expected) {
		t.Errorf("expected %v, actual %v", expected, err)
	}
}

func TestWrappedEOFIsAnError(t *testing.T) {
	expected := fmt.Errorf("connection closed: %w", io.EOF)
	if err := Copy(iotest.ErrReader(expected), func([]byte) error { return nil }); !errors.Is(err, expected) {
		t.Errorf("expected %v, actual %v", expected, err)
	}
}
