package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgersync/internal/testutil"
)

// childVariable makes the test binary run as ledgersync. It lacks the prefix of the configuration variables, so children inherit it.
const childVariable = "RUN_AS_LEDGERSYNC"

// subprocessVariable is set in a process that runInSubprocess has started.
const subprocessVariable = "RUN_AS_TEST_SUBPROCESS"

// testTimeout only bounds a test that has already failed.
const testTimeout = 3 * testutil.WaitTimeout

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		main()
	}
	os.Setenv(childVariable, "1")
	if err := runAndCheckChildren(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(exitFailure)
	}
}

// runAndCheckChildren runs the tests, and returns the data races of their child processes.
// Those are reported to files, because a supervisor restarts a child that a race has ended.
func runAndCheckChildren(m *testing.M) error {
	directory, err := os.MkdirTemp("", "race-reports")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	// By default each process sleeps for a second before it exits.
	os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0 log_path="+filepath.Join(directory, "report"))
	m.Run()
	reports, err := os.ReadDir(directory)
	for _, report := range reports {
		content, readErr := os.ReadFile(filepath.Join(directory, report.Name()))
		err = errors.Join(err, readErr, fmt.Errorf("FAIL: the race detector stopped a child process:\n%s", content))
	}
	return err
}

// runInSubprocess makes a test parallel that changes the environment or the working directory, by running
// it in a process of its own. It returns false in that process. Otherwise the test has finished.
func runInSubprocess(t *testing.T) bool {
	t.Helper()
	if os.Getenv(subprocessVariable) != "" {
		return false
	}
	t.Parallel()
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", "-test.timeout="+(3*testTimeout).String())
	command.Env = append(os.Environ(), childVariable+"=", subprocessVariable+"=1")
	switch output, err := command.CombinedOutput(); {
	case err == nil && bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("%s", output)
	case err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")):
		t.Fatalf("the process of the test ended with %v:\n%s", command.ProcessState, output)
	}
	return true
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(content []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(content)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// commandProcess is a running ledgersync command, which ends with the test.
type commandProcess struct {
	*exec.Cmd
	output    lockedBuffer // standard output and standard error
	exited    chan struct{}
	interrupt context.CancelFunc
	isAwaited bool // waitForExit was called
}

func startCommand(t *testing.T, arguments ...string) *commandProcess {
	t.Helper()
	return startCommandWithFile(t, nil, arguments...)
}

// startCommandWithFile gives the command file, unless it is nil, as descriptor 3.
func startCommandWithFile(t *testing.T, file *os.File, arguments ...string) *commandProcess {
	t.Helper()
	return startProgram(t, file, nil, os.Args[0], arguments...)
}

// startProgram is startCommandWithFile for any program. configure may be nil.
func startProgram(t *testing.T, file *os.File, configure func(*exec.Cmd), program string, arguments ...string) *commandProcess {
	t.Helper()
	// The process has no deadline: a node may serve parallel subtests, which wait for other tests for any time.
	ctx, cancel := context.WithCancel(context.Background())
	process := &commandProcess{Cmd: exec.CommandContext(ctx, program, arguments...), exited: make(chan struct{}), interrupt: cancel}
	process.Stdout, process.Stderr, process.WaitDelay = &process.output, &process.output, 20*time.Second
	process.ExtraFiles = []*os.File{file}
	process.Cancel = func() error { return process.Process.Signal(os.Interrupt) }
	if configure != nil {
		configure(process.Cmd)
	}
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = process.Wait()
		close(process.exited)
	}()
	t.Cleanup(func() {
		if t.Failed() && process.hasExited() && !process.isAwaited {
			t.Logf("%v ended with %v; output:\n%s", arguments, process.ProcessState, process.output.String())
		}
		cancel()
		<-process.exited
	})
	return process
}

// waitForExit waits for the end of the command, and interrupts it after testTimeout.
func (p *commandProcess) waitForExit() (wasInterrupted bool) {
	timer := time.AfterFunc(testTimeout, p.interrupt)
	<-p.exited
	p.isAwaited = true
	return !timer.Stop()
}

// requireExit waits for the end of the command and checks its exit code and output.
func (p *commandProcess) requireExit(t *testing.T, expectedCode int, expectedTexts ...string) string {
	t.Helper()
	wasInterrupted := p.waitForExit()
	output := p.output.String()
	if wasInterrupted { // An interrupted command may exit with the expected code.
		t.Fatalf("%v did not end within %v; output:\n%s", p.Args[1:], testTimeout, output)
	}
	if actual := p.ProcessState.ExitCode(); actual != expectedCode {
		t.Fatalf("%v: exit code: expected %d, actual %d; output:\n%s", p.Args[1:], expectedCode, actual, output)
	}
	for _, expected := range expectedTexts {
		if !strings.Contains(output, expected) {
			t.Fatalf("%v: expected %q in the output:\n%s", p.Args[1:], expected, output)
		}
	}
	return output
}

// waitForOutput returns the rest of the first line that contains marker.
func (p *commandProcess) waitForOutput(t *testing.T, marker string) (rest string) {
	t.Helper()
	testutil.WaitUntilWithin(t, testTimeout, "output "+marker, func() bool {
		select {
		case <-p.exited:
			t.Fatalf("%v ended before it printed %q:\n%s", p.Args[1:], marker, p.output.String())
		default:
		}
		_, after, _ := strings.Cut(p.output.String(), marker)
		var isComplete bool
		rest, _, isComplete = strings.Cut(after, "\n")
		return isComplete
	})
	return rest
}

func writeTestFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestBadInputGetsOneMessageWithCauseAndValue(t *testing.T) {
	data, hash := filepath.Join(t.TempDir(), "node"), "63:"+strings.Repeat("ab", 32)
	sync := "sync --data " + data + " --mirror " + t.TempDir()
	trusted := sync + " --trusted-hash " + hash
	for arguments, expected := range map[string]string{
		"synk":                               `unknown command "synk"; did you mean`,
		"sim nothing":                        `unknown command "nothing"`,
		"sync --nothing":                     "unknown flag: --nothing",
		"sync":                               "--data is required",
		"version --log-format xml":           `--log-format is "xml"`,
		"sync --data " + data:                "--mirror is required",
		sync:                                 "no source of trust",
		sync + " --trusted-hash 63:xyz":      "xyz",
		sync + " --trusted-hashes /absent":   "/absent",
		sync + " --network ftp://u:key@host": `--network "host"`,
		sync + " --network host/path:key":    `--network "host"`,
		trusted + " --mirror ftp://u:key@h":  `"ftp://***@h"`,
		trusted + " --mirror /absent":        "--mirror /absent",
		trusted + " --engine fast":           `--engine is "fast"`,
		trusted + " --workers 0":             "--workers is 0",
		trusted + " --workers -1":            "--workers is -1",
		trusted + " --coordinators 2":        "--coordinators is 2",
		trusted + " --replicas 2":            "--replicas is 2",
		trusted + " --segment-ledgers 100":   "--segment-ledgers is 100",
		trusted + " --worker-memory-mb 1":    "--worker-memory-mb is 1",
		trusted + " --listen 8000":           `--listen: invalid address "8000"`,
		trusted + " --tls-key key.pem":       "expected both or neither",
		"worker":                             "--coordinator-addresses is required",
		"worker --coordinator-addresses a":   `invalid address "a"`,
		"store --coordinator-addresses a:1":  "--secret-file is required",
		"sim run --scenario /absent":         "/absent",

		"init --coordinator-addresses a:1,b:1 --output " + data:                "is 2, expected 1 or 3",
		"worker --config " + writeTestFile(t, "c.toml", "[worker]\nlabel = 1"): `unknown keys: "worker.label"`,
	} {
		var stdout, stderr strings.Builder
		code := runCommandLine(t.Context(), strings.Fields(arguments), &stdout, &stderr)
		if actual := stderr.String(); code != exitUsage || !strings.Contains(actual, expected) || strings.Count(actual, "\n") != 1 || strings.Contains(actual, ":key") {
			t.Errorf("%s: expected exit code 2 and one line with %q, actual %d and %q", arguments, expected, code, actual)
		}
		if _, err := os.Stat(data); err == nil {
			t.Fatalf("%s created %s", arguments, data)
		}
	}
}
