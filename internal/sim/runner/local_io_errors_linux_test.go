package runner

import (
	"bufio"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestWritesFailUntilTheInjectionStops(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sh", "-c",
		`trap '' XFSZ; while read line; do (echo x >> "$0") && echo written || echo failed; done`, filepath.Join(t.TempDir(), "file"))
	input, _ := command.StdinPipe()
	output, _ := command.StdoutPipe()
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() })
	results := bufio.NewScanner(output)
	requireResult := func(expected string) {
		t.Helper()
		if fmt.Fprintln(input); !results.Scan() || results.Text() != expected {
			t.Fatalf("result of the write: expected %q, actual %q", expected, results.Text())
		}
	}
	requireResult("written")
	stop, err := injectWriteErrors(command.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	requireResult("failed")
	stop()
	requireResult("written")
}
