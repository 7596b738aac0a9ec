package cluster

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"ledgersync/internal/command/config"
)

const (
	// supervisedVariable is set in a child that has inherited livenessDescriptor.
	supervisedVariable = "LEDGERSYNC_SUPERVISED"
	// livenessDescriptor reads a pipe whose only writer is the supervisor.
	livenessDescriptor = 3
	// queryDescriptor is the listening socket that the stores share.
	queryDescriptor = 4

	// ReloadSignal is a supervisor's SIGHUP. Its default action is none, so it cannot end a child that has no handler yet.
	ReloadSignal = syscall.SIGWINCH
)

// IsSupervised reports whether a supervisor has started this process.
func IsSupervised() bool { return os.Getenv(supervisedVariable) != "" }

// ExitWithSupervisor makes this process exit as soon as the supervisor that
// started it has ended, even by SIGKILL. It has no effect on any other process.
func ExitWithSupervisor() {
	if !IsSupervised() {
		return
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(livenessDescriptor, "supervisor"))
		os.Exit(1)
	}()
}

// listChildVariables returns this process's environment for a child. The
// configuration variables are left out, because the supervisor passes their values itself.
func listChildVariables() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, config.EnvironmentPrefix) })
	return append(inherited, supervisedVariable+"=1")
}

// StartServer runs a command of this executable that prints one line when it is
// ready, and returns that line. The child is not restarted, and ends with stop or with this process.
func StartServer(arguments ...string) (line string, stop func(), err error) {
	executable, err := os.Executable()
	if err != nil {
		return "", nil, err
	}
	livenessReader, livenessWriter, err := os.Pipe()
	if err != nil {
		return "", nil, err
	}
	defer livenessReader.Close()
	var diagnostics bytes.Buffer
	command := exec.Command(executable, arguments...)
	command.Env, command.ExtraFiles, command.Stderr = listChildVariables(), []*os.File{livenessReader}, &diagnostics
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	stop = func() {
		_, _ = livenessWriter.Close(), command.Wait()
	}
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		line, err = bufio.NewReader(output).ReadString('\n')
	}
	if err != nil {
		stop()
		return "", nil, fmt.Errorf("start %v: %w: %s", arguments, err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	return strings.TrimSpace(line), stop, nil
}
