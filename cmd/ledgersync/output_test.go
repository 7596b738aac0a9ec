package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeOutputText(path, text string, result error) error {
	return writeOutput(nil, path, func(output io.Writer) error {
		_, err := io.WriteString(output, text)
		return errors.Join(err, result)
	})
}

func TestOutputBehindSymbolicLinksIsReplacedOnlyOnSuccess(t *testing.T) {
	directory := t.TempDir()
	linkPath, targetPath := filepath.Join(directory, "latest.csv"), filepath.Join(directory, "reports", "2024.csv")
	require.NoError(t, errors.Join(
		os.MkdirAll(filepath.Join(directory, "reports", "links"), 0o755), os.Symlink("reports/links", filepath.Join(directory, "links")),
		os.Symlink("../2024.csv", filepath.Join(directory, "links", "year.csv")), os.Symlink("links/year.csv", linkPath),
	))
	for _, step := range []struct {
		text     string
		result   error
		expected string
	}{{"partial", io.ErrClosedPipe, ""}, {"first", nil, "first"}, {"partial", io.ErrClosedPipe, "first"}, {"second", nil, "second"}} {
		err := writeOutputText(linkPath, step.text, step.result)
		actual, readError := os.ReadFile(targetPath)
		if !errors.Is(err, step.result) || string(actual) != step.expected || (readError == nil) != (step.expected != "") {
			t.Fatalf("%+v: actual content %q (%v), error %v", step, actual, readError, err)
		}
	}
}

func TestOutputToADescriptorKeepsItsFile(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "redirected.csv"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, writeOutputText(fmt.Sprint("/dev/fd/", file.Fd()), "rows", nil))
	if actual, err := io.ReadAll(file); string(actual) != "rows" {
		t.Fatalf("expected the rows in the descriptor's file, actual %q, error %v", actual, err)
	}
}

func TestOutputKeepsItsModeAndIsWholeAfterOverlappingCommands(t *testing.T) {
	path := filepath.Join(t.TempDir(), "2024.csv")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	err := writeOutput(nil, path, func(output io.Writer) error {
		otherErr := writeOutputText(path, "the longer rows of another command", nil)
		_, err := io.WriteString(output, "rows")
		return errors.Join(otherErr, err)
	})
	if actual, readErr := os.ReadFile(path); err != nil || string(actual) != "rows" {
		t.Errorf("expected the rows of the command that ended last, actual %q, error %v", actual, errors.Join(err, readErr))
	}
	info, err := os.Stat(path)
	if require.NoError(t, err); info.Mode() != 0o600 {
		t.Errorf("expected mode 0600, actual %s", info.Mode())
	}
}

func TestOutputMayHaveTheLongestFileName(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, strings.Repeat("a", 255))
	for _, expected := range []string{"first", "second"} {
		err := writeOutputText(path, expected, nil)
		entries, _ := os.ReadDir(directory)
		if actual, _ := os.ReadFile(path); err != nil || string(actual) != expected || len(entries) != 1 {
			t.Fatalf("expected one file with %q, actual %q among %d files, error %v", expected, actual, len(entries), err)
		}
	}
}

// requireRefusedOutput requires a usage error for the output at path before any work, and the unchanged content "previous" at contentPath.
func requireRefusedOutput(t *testing.T, path, contentPath string) {
	t.Helper()
	err := writeOutput(nil, path, func(io.Writer) error { return errors.New("the work has started") })
	if exit, isExit := errors.AsType[*exitError](err); !isExit || exit.code != exitUsage {
		t.Errorf("%s: expected a usage error, actual %v", path, err)
	} else if !strings.Contains(err.Error(), path) {
		t.Errorf("%s: expected the path in the error, actual %v", path, err)
	}
	if actual, err := os.ReadFile(contentPath); string(actual) != "previous" {
		t.Errorf("%s: expected the previous content, actual %q, error %v", path, actual, err)
	}
}

func TestUnusableOutputIsRefusedBeforeTheWork(t *testing.T) {
	path := writeTestFile(t, "report.csv", "previous")
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX)) // The refusal must not wait for the caller's lock.
	directory := filepath.Dir(path)
	for _, output := range []string{
		fmt.Sprint("/dev/fd/", file.Fd()), "/dev/fd/99999", directory,
		directory + "/absent/report.csv", directory + "/" + strings.Repeat("a", 300),
	} {
		requireRefusedOutput(t, output, path)
	}
}

func TestOutputIsAppendedToADescriptorInAppendMode(t *testing.T) {
	path := writeTestFile(t, "report.csv", "previous\n")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, writeOutputText(fmt.Sprint("/dev/fd/", file.Fd()), "rows", nil))
	if actual := readTextFile(t, path); actual != "previous\nrows" {
		t.Errorf("expected the rows after the previous content, actual %q", actual)
	}
}

func TestUnusableReportOfASimulationIsRefusedBeforeTheWork(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"run", "--scenario", writeTestFile(t, "scenario.json", `{"chain": {"ledgers": 63}}`)},
		{"check", "--chain", directory, "--node", "http://127.0.0.1:1"},
		{"bench", "--chain", directory, "--node", "http://127.0.0.1:1"},
	} {
		startCommand(t, slices.Concat([]string{"sim"}, arguments, []string{"--report", directory})...).
			requireExit(t, exitUsage, "--report", "is a directory")
	}
}
