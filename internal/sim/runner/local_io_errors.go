package runner

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"ledgersync/internal/sim/scenario"
)

// injectChunkErrors makes the engine of process pid, a "sim worker", fail until stop is called.
func injectChunkErrors(pid int) (stop func(), err error) {
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil, err
	}
	return func() { _ = process.Signal(stopChunkErrorsSignal) }, process.Signal(
		startChunkErrorsSignal,
	) // stop fails only if the process has ended
}

// injectReadErrors makes each pread(2) of process pid fail with EIO until stop is called. Sockets and mapped files are not affected.
func injectReadErrors(pid int) (stop func(), err error) {
	command := exec.Command(
		"strace",
		"-f",
		"-p",
		strconv.Itoa(pid),
		"-o",
		"/dev/null",
		"-e",
		"trace=pread64",
		"-e",
		"inject=pread64:error=EIO",
	)
	diagnostics, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("%s needs strace: %w", scenario.ActionFailReads, err)
	}
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // strace detaches; it has already ended if pid has
		_, _ = io.Copy(io.Discard, diagnostics)
		_ = command.Wait()
	})
	if line, _ := bufio.NewReader(diagnostics).ReadString('\n'); !strings.Contains(line, " attached") {
		stop()
		return nil, fmt.Errorf("%s needs the permission to trace process %d: %s", scenario.ActionFailReads, pid, strings.TrimSpace(line))
	}
	return stop, nil
}
