package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestMeasureDirectoryStopsAtTheLimit(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "segment"), make([]byte, 1<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		directory                 string
		limitBytes, expectedBytes int64
	}{{directory, 1000, 1000}, {directory, 1 << 30, 1 << 20}, {filepath.Join(directory, "absent"), 1000, 0}} {
		if actual := measureDirectory(test.directory, test.limitBytes); actual != test.expectedBytes {
			t.Errorf("%+v: actual %d bytes", test, actual)
		}
	}
}
