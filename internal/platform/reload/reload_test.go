package reload

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"
)

func parseSum(contents [][]byte, _ *int) (*int, error) {
	sum := 0
	for _, content := range contents {
		number, err := strconv.Atoi(string(content))
		if err != nil {
			return nil, err
		}
		sum += number
	}
	return &sum, nil
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestPollAppliesOnlyStableValidContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "number")
	writeFile(t, path, "1")
	files, err := Open(parseSum, path)
	if err != nil {
		t.Fatal(err)
	}
	const absent = "absent"
	for index, step := range []struct {
		content              string
		expected             int
		hasChanged, hasError bool
	}{
		{"1", 1, false, false}, {"1", 1, false, false},
		{"2", 1, false, false}, {"23", 1, false, false}, {"23", 23, true, false}, {"23", 23, false, false},
		{"x", 23, false, false}, {"x", 23, true, true}, {"x", 23, false, false},
		{"23", 23, false, false}, {"23", 23, true, false},
		{absent, 23, false, false}, {absent, 23, true, true}, {absent, 23, false, false},
		{"23", 23, false, false}, {"23", 23, true, false},
	} {
		if writeFile(t, path, step.content); step.content == absent {
			_ = os.Remove(path)
		}
		hasChanged, err := files.Poll()
		if *files.Get() != step.expected || hasChanged != step.hasChanged || (err != nil) != step.hasError {
			t.Errorf("step %d: expected %+v, actual %d, %t, %v", index, step, *files.Get(), hasChanged, err)
		}
	}
}

func TestPipeIsReadOnce(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if _, err := writer.WriteString("40"); errors.Join(err, writer.Close()) != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "number")
	writeFile(t, path, "1")
	files, err := Open(parseSum, fmt.Sprint("/dev/fd/", reader.Fd()), path)
	if err != nil {
		t.Fatal(err)
	}
	writeFile(t, path, "2")
	if err := files.Reload(); err != nil || *files.Get() != 42 {
		t.Errorf("expected 42, actual %d, %v", *files.Get(), err)
	}
}

func TestReadFileRefusesAnEndlessFile(t *testing.T) {
	if _, err := ReadFile("/dev/zero"); err == nil {
		t.Error("expected an error")
	}
}
