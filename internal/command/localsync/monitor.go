package localsync

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/progress"
	"ledgersync/internal/command/statustext"
	"ledgersync/internal/wire/protocol"
)

const (
	// retainedWorkers is how many workers stay for following and repair.
	retainedWorkers = 2
	// releaseDelay is how long the node has no backlog before the other workers are released.
	releaseDelay       = 4 * protocol.HeartbeatInterval
	releaseGracePeriod = 5 * releaseDelay
	// backlogSegments is the amount of unfinished work above which the released workers return.
	backlogSegments = 16
	// leaderWarningInterval is how often the absence of a leading coordinator is reported.
	leaderWarningInterval = 12 * protocol.FailureTimeout
)

// HaltError reports that the sync halted and ExitWhenSynced was set.
type HaltError struct {
	Cause   protocol.Outcome
	message string
}

func (e *HaltError) Error() string { return e.message }

// monitor shows the progress of a cluster and adapts its number of workers.
type monitor struct {
	*Options
	cluster      *cluster.Cluster
	logDirectory string
	start        time.Time
	warnings     <-chan string

	reporter *progress.Reporter // nil while there is no work to show
	latest   *protocol.Status
	// printed holds the problems and halts that are listed in latest and were shown.
	printed   map[string]bool
	wasSynced bool
	idleSince time.Time // zero while there is a backlog
	released  []*cluster.Process
}

// run returns when ctx ends, a process fails permanently, or ExitWhenSynced applies.
func (m *monitor) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer m.hideProgress()
	observations := m.cluster.WatchStatus(ctx)
	silence := time.NewTicker(leaderWarningInterval)
	defer silence.Stop()
	var waitCause string
	var waitTime time.Time // when waitCause was printed
	for {
		select {
		case <-ctx.Done():
			m.printSummary("Stopped; run the same command to resume.")
			if m.ExitWhenSynced {
				return ctx.Err()
			}
			return nil
		case warning := <-m.warnings:
			m.printf("warning: %s", statustext.Sanitize(warning))
		case <-silence.C:
			m.printf("warning: no coordinator has answered for %v; see the logs in %s", leaderWarningInterval, m.logDirectory)
		case refusal := <-m.cluster.Waits():
			silence.Reset(leaderWarningInterval)
			reason := refusal.Reason
			if isHalted := refusal.Halt != nil && refusal.Halt.Settled; isHalted && m.ExitWhenSynced {
				return &HaltError{refusal.Halt.Cause, statustext.Sanitize(reason)}
			}
			if cause, _, _ := strings.Cut(reason, protocol.ProgressSeparator); cause != waitCause || time.Since(waitTime) > leaderWarningInterval {
				waitCause, waitTime = cause, time.Now()
				m.printf("warning: %s", statustext.Sanitize(reason))
			}
		case exit := <-m.cluster.Exits:
			if exit.Permanent {
				err := fmt.Errorf("%s failed: %w", exit.Name, exit.Err)
				if exit.HasInvalidFlags {
					return &InputError{err}
				}
				return err
			}
			m.printf("warning: %s ended (%s); restarting it", exit.Name, statustext.Sanitize(exit.Err.Error()))
		case observation := <-observations:
			silence.Reset(leaderWarningInterval)
			m.cluster.ShareQueryPort(observation.Status)
			if finished, err := m.applyStatus(observation.Status); finished {
				return err
			}
		}
	}
}

func (m *monitor) applyStatus(status *protocol.Status) (finished bool, err error) {
	m.latest = status
	isSynced, isHalted := status.State == protocol.StateSynced, status.Halt != nil && status.Halt.Settled
	elapsed := time.Since(m.start).Round(10 * time.Millisecond)
	m.printProblems(status)
	if isHalted && m.ExitWhenSynced {
		m.printSummary(fmt.Sprintf("Halted at ledger %d after %v.", status.Watermark, elapsed))
		return true, &HaltError{status.Halt.Cause, statustext.FormatHalt(status.Halt)}
	}
	if isSynced && !m.wasSynced {
		m.wasSynced = true
		m.printSummary(fmt.Sprintf("Synced to ledger %d in %v.", status.Watermark, elapsed))
		if m.ExitWhenSynced {
			return true, nil
		}
		m.printf("Serving queries until interrupted.")
	}
	hasBacklog := !isSynced && countUnfinishedLedgers(status) > backlogSegments*int(status.Identity.SegmentSize)
	if isSynced || isHalted {
		m.hideProgress()
	} else if !m.wasSynced || hasBacklog {
		m.showProgress(status)
	}
	m.scaleWorkers(status, hasBacklog, isSynced || isHalted)
	return false, nil
}

func countUnfinishedLedgers(status *protocol.Status) (count int) {
	for _, ledgers := range status.Ranges {
		if ledgers.State == protocol.RangeWaiting || ledgers.State == protocol.RangeRunning {
			count += ledgers.Count()
		}
	}
	for _, ledgers := range status.UnavailableRanges {
		count += ledgers.Count()
	}
	return count
}

func (m *monitor) scaleWorkers(status *protocol.Status, hasBacklog, isFinished bool) {
	switch {
	case hasBacklog:
		for _, process := range m.released {
			process.Start()
		}
		m.released, m.idleSince = nil, time.Time{}
	case !isFinished:
		m.idleSince = time.Time{}
	case m.idleSince.IsZero():
		m.idleSince = time.Now()
	case m.released == nil && time.Since(m.idleSince) > releaseDelay:
		leaseCounts := map[string]int{}
		for _, worker := range status.Workers {
			leaseCounts[worker.Name] = len(worker.Leases)
		}
		workers := m.cluster.ListProcesses(cluster.RoleWorker)
		slices.SortStableFunc(workers, func(a, b *cluster.Process) int { return cmp.Compare(leaseCounts[b.Name], leaseCounts[a.Name]) })
		m.released = workers[min(retainedWorkers, len(workers)):]
		cluster.StopProcesses(m.released, releaseGracePeriod)
	}
}

// printProblems prints each problem and halt that the previous status did not list.
func (m *monitor) printProblems(status *protocol.Status) {
	var lines []string
	for _, problem := range status.Errors {
		if status.Halt == nil || problem.Message != status.Halt.Message {
			lines = append(lines, statustext.FormatProblem(problem))
		}
	}
	if status.Halt != nil && status.Halt.Settled && !m.ExitWhenSynced { // otherwise Run returns it
		lines = append(lines, statustext.FormatHalt(status.Halt))
	}
	listed := map[string]bool{}
	for _, line := range lines {
		if !m.printed[line] && !listed[line] {
			m.printf("error: %s", line)
		}
		listed[line] = true
	}
	m.printed = listed
}

func (m *monitor) showProgress(status *protocol.Status) {
	if m.reporter == nil {
		m.reporter = progress.Start(m.Diagnostics, "sync", "ledgers")
	}
	m.reporter.Update(statustext.GetProgress(status))
}

func (m *monitor) hideProgress() {
	if m.reporter != nil {
		m.reporter.Finish()
		m.reporter = nil
	}
}

func (m *monitor) printf(format string, arguments ...any) {
	if m.reporter != nil {
		m.reporter.Printf(format, arguments...)
	} else {
		fmt.Fprintf(m.Diagnostics, format+"\n", arguments...)
	}
}

func (m *monitor) printSummary(headline string) {
	m.hideProgress()
	fmt.Fprintln(m.Output, headline)
	if m.latest != nil {
		_ = statustext.WriteSummary(m.Output, m.latest) // a closed output must not stop the node
	}
}
