package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

const (
	// A process that exits by itself sooner than stableDuration is restarted with a growing delay.
	stableDuration  = 4 * protocol.FailureTimeout
	minRestartDelay = 20 * time.Millisecond
	maxRestartDelay = stableDuration
	// maxStartFailures is how often a process may fail before it was ever stable.
	maxStartFailures = 5
	// exitUsage is the exit code of a role that refuses its configuration.
	exitUsage   = 2
	maxLogBytes = 64 << 20
)

// ExitInvalidFlags is the exit code of a supervised role that refuses the supervisor's own flags. It is
// EX_USAGE of sysexits.h. exitUsage cannot identify this case, since it also reports a fault of a source or a directory.
const ExitInvalidFlags = 64

// Exit reports that a process ended although the supervisor did not stop it.
type Exit struct {
	Name string
	// Err gives the exit status and the error that the process printed.
	Err error
	// Permanent is true if a restart cannot help. Otherwise the process is restarted.
	Permanent bool
	// HasInvalidFlags is true if the exit code was ExitInvalidFlags. It implies Permanent.
	HasInvalidFlags bool
}

// Process is one supervised child. Its methods are safe for concurrent use.
type Process struct {
	Zone       string // empty without Spec.Zones
	Name, Role string
	Directory  string
	LogPath    string
	// QueryAddress is the query endpoint of a store. AdminAddress serves metrics and pprof.
	QueryAddress, AdminAddress string

	// arguments starts with the executable.
	arguments, environment []string
	reportExit             func(Exit)

	mutex             sync.Mutex
	files             []*os.File    // inherited from descriptor 3 on
	listenVariable    string        // if not empty, a pair that overrides environment
	enabled           bool          // the process should be running
	running           *os.Process   // nil between runs
	exited            chan struct{} // closed when running has been reaped
	cpuTime           time.Duration // of the finished runs
	failureCount      int           // consecutive short runs that ended by themselves
	startFailureCount int           // those among them on a disk that was not full
	wasStable         bool
}

// Start runs the process and restarts it whenever it ends, until Stop.
func (p *Process) Start() {
	p.mutex.Lock()
	p.enabled = true
	p.mutex.Unlock()
	p.spawn()
}

// Stop sends SIGTERM, and SIGKILL after gracePeriod or at once if that is zero.
// It returns when the process has ended. Only Start runs it again.
func (p *Process) Stop(gracePeriod time.Duration) {
	p.mutex.Lock()
	p.enabled = false
	running, exited := p.running, p.exited
	p.mutex.Unlock()
	if running == nil {
		return
	}
	if gracePeriod > 0 {
		_ = running.Signal(syscall.SIGTERM) // fails only if the process has ended
		_ = running.Signal(syscall.SIGCONT)
		select {
		case <-exited:
		case <-time.After(gracePeriod):
		}
	}
	_ = running.Kill()
	<-exited
}

// SendSignal sends signal to the running process.
func (p *Process) SendSignal(signal os.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running == nil {
		return fmt.Errorf("send %v to %s: %w", signal, p.Name, os.ErrProcessDone)
	}
	return p.running.Signal(signal)
}

// GetUsage returns the ID of the running process, or 0, and the CPU time of the runs that have ended.
func (p *Process) GetUsage() (pid int, finishedCPUTime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.running != nil {
		pid = p.running.Pid
	}
	return pid, p.cpuTime
}

func (p *Process) spawn() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.enabled || p.running != nil {
		return
	}
	command := exec.Command(p.arguments[0], p.arguments[1:]...)
	if command.Env = p.environment; p.listenVariable != "" {
		command.Env = append(slices.Clone(p.environment), p.listenVariable)
	}
	command.ExtraFiles = p.files
	// A separate process group keeps Ctrl-C from the child, so that the supervisor orders the stop.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// Without a log, as on a full disk, the process still runs.
	if log, err := openLog(p.LogPath); err == nil {
		defer log.Close()
		command.Stdout, command.Stderr = log, log
	}
	if err := command.Start(); err != nil {
		go p.reportExit(p.scheduleRestart(err, true))
		return
	}
	p.running, p.exited = command.Process, make(chan struct{})
	go p.reap(command)
}

func (p *Process) reap(command *exec.Cmd) {
	start := time.Now()
	_ = command.Wait() // ProcessState has the result
	state := command.ProcessState
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.running = nil
	p.cpuTime += state.UserTime() + state.SystemTime()
	close(p.exited)
	stable := time.Since(start) >= stableDuration
	p.wasStable = p.wasStable || stable
	if !p.enabled {
		return
	}
	err, panicked := errors.New(state.String()), false
	status, _ := state.Sys().(syscall.WaitStatus)
	hasFailed := state.ExitCode() > 0 || status.Signaled() && status.Signal() == syscall.SIGABRT // a crash of the Go runtime
	if hasFailed {
		var message string
		message, panicked = readExitMessage(p.LogPath)
		err = fmt.Errorf("%w: %s", err, message)
	}
	hasInvalidFlags := state.ExitCode() == ExitInvalidFlags
	if hasInvalidFlags || state.ExitCode() == exitUsage && !panicked { // the Go runtime exits with 2 if it fails before main
		p.enabled = false
		go p.reportExit(Exit{Name: p.Name, Err: err, Permanent: true, HasInvalidFlags: hasInvalidFlags})
		return
	}
	go p.reportExit(p.scheduleRestart(err, hasFailed && !stable))
}

// scheduleRestart decides what follows the end of a run. The caller holds p.mutex.
func (p *Process) scheduleRestart(err error, failedEarly bool) Exit {
	p.failureCount++
	switch message := err.Error(); {
	case !failedEarly:
		p.failureCount, p.startFailureCount = 0, 0
	case strings.Contains(message, syscall.ENOSPC.Error()), strings.Contains(message, syscall.EDQUOT.Error()), isLogDiskFull(p.LogPath):
		// A restart succeeds once space is freed.
	default:
		p.startFailureCount++
	}
	if p.startFailureCount >= maxStartFailures && !p.wasStable {
		p.enabled = false
		return Exit{Name: p.Name, Err: err, Permanent: true}
	}
	time.AfterFunc(min(minRestartDelay<<min(p.failureCount, 16), maxRestartDelay), p.spawn)
	return Exit{Name: p.Name, Err: err}
}

// isLogDiskFull reports whether the log at path, of a process that has ended, has no space for another block, and so may lack its last error.
func isLogDiskFull(path string) bool {
	const probeBytes = 64 << 10
	log, err := openLog(path)
	if err != nil {
		return vfs.IsDiskFull(err)
	}
	defer log.Close()
	info, err := log.Stat()
	if err == nil {
		_, err = log.Write(bytes.Repeat([]byte{'\n'}, probeBytes))
		_ = log.Truncate(info.Size())
	}
	return vfs.IsDiskFull(err)
}

// openLog opens path for appending. A log above maxLogBytes first replaces path.1.
func openLog(path string) (*os.File, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > maxLogBytes {
		_ = os.Rename(path, path+".1") // on failure the log keeps growing
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// readExitMessage returns the last error that a command or the Go runtime printed to a log.
func readExitMessage(path string) (message string, panicked bool) {
	const tailBytes = 1 << 20
	message = "see " + path
	file, err := os.Open(path)
	if err != nil {
		return message, false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return message, false
	}
	tail := make([]byte, min(info.Size(), tailBytes))
	count, _ := file.ReadAt(tail, info.Size()-int64(len(tail)))
	for line := range bytes.Lines(tail[:count]) {
		isPanic := bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: "))
		if isPanic || bytes.HasPrefix(line, []byte("ledgersync ")) {
			message, panicked = string(bytes.TrimSpace(line)), isPanic
		}
	}
	return message, panicked
}

// StopProcesses calls Stop on all processes at once.
func StopProcesses(processes []*Process, gracePeriod time.Duration) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() { process.Stop(gracePeriod) })
	}
	group.Wait()
}
