package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgersync/internal/storage/segment/segmenttest"
)

// limitedFile fails each write after the first writeCount, and each write beyond capacityBytes.
type limitedFile struct {
	*os.File
	writeCount    int
	capacityBytes int64
}

func (f *limitedFile) WriteAt(content []byte, offset int64) (int, error) {
	if f.writeCount--; f.writeCount < 0 {
		return 0, syscall.EIO
	}
	if offset+int64(len(content)) > f.capacityBytes {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(content, offset)
}

func createOutputFile(t *testing.T, content string) *os.File {
	file, err := os.Create(filepath.Join(t.TempDir(), "report.csv"))
	segmenttest.RequireNoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	_, err = file.WriteString(content)
	segmenttest.RequireNoError(t, err)
	return file
}

func TestOverwriteOnAFullDiskKeepsTheEarlierOutput(t *testing.T) {
	file := createOutputFile(t, "previous")
	err := overwriteContent(&limitedFile{file, 100, 100_000}, strings.NewReader(strings.Repeat("new\n", 50_000)))
	if actual, _ := os.ReadFile(file.Name()); !errors.Is(err, syscall.ENOSPC) || string(actual) != "previous" {
		t.Fatalf("expected the earlier output and ENOSPC, actual %d bytes, error %v", len(actual), err)
	}
}

func TestInterruptedOverwriteNeverResemblesAnOutput(t *testing.T) {
	previous := strings.Repeat("old\n", 30_000)
	for _, rowCount := range []int{0, 1, 20_000, 50_000} {
		expected := strings.Repeat("new\n", rowCount)
		for writeCount, isComplete := 0, false; !isComplete; writeCount++ {
			file := createOutputFile(t, previous)
			err := overwriteContent(&limitedFile{file, writeCount, 1 << 20}, strings.NewReader(expected))
			content, _ := os.ReadFile(file.Name())
			actual := string(content)
			if isComplete = err == nil; isComplete && actual != expected || !isComplete && actual != previous && !strings.HasPrefix(actual, "\x00") {
				t.Fatalf("rowCount %d, writeCount %d: actual %d bytes that start with %.8q, error %v", rowCount, writeCount, len(actual), actual, err)
			}
		}
	}
}

func TestEarlierOutputBehindADescriptorIsOverwrittenOnlyOnSuccess(t *testing.T) {
	file := createOutputFile(t, "previous")
	path := fmt.Sprint("/proc/self/fd/", file.Fd())
	if _, err := os.Stat(path); err != nil {
		t.Skipf("no links to descriptors: %v", err)
	}
	for _, step := range []struct {
		result   error
		expected string
	}{{io.ErrClosedPipe, "previous"}, {nil, "rows"}} {
		err := writeOutputText(path, "rows", step.result)
		if actual, _ := os.ReadFile(file.Name()); !errors.Is(err, step.result) || string(actual) != step.expected {
			t.Fatalf("%+v: actual content %q, error %v", step, actual, err)
		}
	}
}

func TestOverwriteIgnoresTheFlockOfItsCaller(t *testing.T) {
	file := createOutputFile(t, "previous")
	segmenttest.RequireNoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
	err := overwriteFile(file.Name(), createOutputFile(t, "rows").Name())
	if actual, _ := os.ReadFile(file.Name()); err != nil || string(actual) != "rows" {
		t.Fatalf("expected the new output, actual %q, error %v", actual, err)
	}
}

func TestOverwriteRefusesAFileThatAnotherCommandWrites(t *testing.T) {
	file := createOutputFile(t, "previous")
	segmenttest.RequireNoError(t, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})) // conflicts within one process too
	err := overwriteFile(file.Name(), createOutputFile(t, "rows").Name())
	if actual, _ := os.ReadFile(file.Name()); !strings.Contains(fmt.Sprint(err), "another process has locked it") || string(actual) != "previous" {
		t.Fatalf("expected a refusal and the earlier output, actual %q, error %v", actual, err)
	}
}
