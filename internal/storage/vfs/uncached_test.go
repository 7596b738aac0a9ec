package vfs

import (
	"bytes"
	"crypto/rand"
	"path/filepath"
	"testing"
)

func TestUncachedWriterAcceptsAnyAlignment(t *testing.T) {
	content := make([]byte, 4*minUncachedBytes)
	rand.Read(content)
	for name, pieces := range map[string][][]byte{
		"aligned, then a tail": {content[:minUncachedBytes], content[minUncachedBytes:], content[:100]},
		"unaligned memory":     {content[1 : minUncachedBytes+1], content},
		"unaligned size":       {content[:minUncachedBytes+1], content},
		"unaligned offset":     {content[:100], content},
	} {
		path := filepath.Join(t.TempDir(), "file")
		file, err := OS{}.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		for _, piece := range pieces {
			if byteCount, err := NewUncachedWriter(file).Write(piece); err != nil || byteCount != len(piece) {
				t.Fatalf("%s: wrote %d of %d bytes, error %v", name, byteCount, len(piece), err)
			}
		}
		if _, err := file.ReadAt(make([]byte, 3), 1); err != nil {
			t.Errorf("%s: unaligned read: %v", name, err)
		}
		if actual, err := ReadFile(OS{}, path); err != nil || !bytes.Equal(bytes.Join(pieces, nil), actual) {
			t.Errorf("%s: the file of %d bytes differs from what was written, error %v", name, len(actual), err)
		}
	}
}
