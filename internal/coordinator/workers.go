package coordinator

import (
	"context"
	"slices"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// How long a new leader waits for running workers to restate their leases. After
// a failover they may first have to notice that the old leader is silent.
const (
	warmWorkerWait = 1500 * time.Millisecond
	coldWorkerWait = 400 * time.Millisecond
)

type workerSession struct {
	session
	leader *leader
	name   string
	// pending collects the leases and cancellations for the next command.
	pending    protocol.WorkerCommand
	noWorkLeft bool
}

func (l *leader) runWorkerSession(ctx context.Context, stream transport.Stream[protocol.WorkerCommand, protocol.WorkerReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	w := &workerSession{session: newSession(ctx), leader: l, name: report.Hello.Name}
	defer w.end(nil)
	l.mutex.Lock()
	if err = l.checkHello(report.Hello); err == nil {
		if previous := l.workers[w.name]; previous != nil {
			previous.end(errReplaced)
		}
		l.workers[w.name] = w
		w.applyReport(time.Now(), report)
	}
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	return serveSession(l, &w.session, stream, w)
}

func (w *workerSession) applyReport(now time.Time, report *protocol.WorkerReport) {
	l := w.leader
	w.problems = report.Problems
	l.mirrorUse.applyReport(workerPrefix+w.name, report.Hello != nil, report.Mirrors)
	l.condition.verifiedCheckpoint = max(l.condition.verifiedCheckpoint, report.VerifiedCheckpoint)
	for i := range report.Results {
		w.logResult(now, &report.Results[i])
	}
	if err := l.scheduler.ApplyReport(now, w.name, report); err != nil {
		l.end(newRefusal("%v", err))
	}
	if report.Hello != nil || len(report.Results) > 0 {
		l.wakeStep.Notify()
	}
}

func (w *workerSession) logResult(now time.Time, result *protocol.LeaseResult) {
	l := w.leader
	l.logger.Debug("lease ended", "worker", w.name, "kind", result.Kind, "range", result.Range.String(), "outcome", result.Outcome, "message", result.Message)
	problem := protocol.Problem{Source: w.name, Message: result.Message}
	switch {
	case result.Outcome == protocol.OutcomeLocalError:
		problem.Party = protocol.PartyLocalDisk
	case result.Outcome == protocol.OutcomeBadSnapshot && result.File != nil && result.Range.First <= l.condition.verifiedCheckpoint:
		problem.Party, problem.Message = protocol.PartyMirror, "a start snapshot is unusable, so an earlier chunk replays through it: "+result.Message
	default:
		return
	}
	l.addProblem(now, problem)
}

func (w *workerSession) buildCommand() *protocol.WorkerCommand {
	command := w.pending
	w.pending = protocol.WorkerCommand{}
	command.Settings, command.Stores = w.takeUpdates(w.leader)
	command.NoWorkLeft = w.noWorkLeft && len(command.Leases) == 0
	return &command
}

func (w *workerSession) disconnect(now time.Time, cause error) {
	if l := w.leader; l.workers[w.name] == w {
		delete(l.workers, w.name)
		l.scheduler.DisconnectWorker(now, w.name)
		if l.ctx.Err() == nil && !w.noWorkLeft {
			l.logger.Info("worker disconnected", "worker", w.name, "cause", cause)
		}
	}
}

// scheduleWorkers runs the scheduler once it knows the chain and the running leases.
func (l *leader) scheduleWorkers(now time.Time) {
	if !l.isScheduling && !l.startScheduling(now) {
		return
	}
	if !slices.ContainsFunc(l.storeList, func(store protocol.StoreInfo) bool { return store.Connected }) {
		return // uploads would only queue
	}
	if l.table.HasUnknownStore() {
		l.scheduler.HoldThrough(l.metadata.Record.Watermark.Ledger)
	} else {
		l.scheduler.HoldThrough(0)
	}
	l.scheduler.SetVerifiedCheckpoint(l.condition.verifiedCheckpoint)
	for _, action := range l.scheduler.Schedule(now) {
		l.logger.Debug("lease", "worker", action.Worker, "id", action.Lease.ID, "kind", action.Lease.Kind, "range", action.Lease.Range.String(), "cancel", action.Cancel)
		w := l.workers[action.Worker]
		if w == nil {
			continue // its next session restates its leases
		}
		if action.Cancel {
			w.pending.Cancel = append(w.pending.Cancel, action.Lease.ID)
		} else {
			w.pending.Leases, w.noWorkLeft = append(w.pending.Leases, action.Lease), false
		}
		w.wake.Notify()
	}
}

func (l *leader) startScheduling(now time.Time) bool {
	wait := warmWorkerWait
	if l.term.IsColdStart() {
		wait = coldWorkerWait
	}
	isAdopting := l.metadata.Record.Epoch > 1 && now.Sub(l.startTime) < wait && (l.options.Workers == 0 || len(l.workers) < l.options.Workers)
	if isAdopting || !isClosed(l.survey.done) || (len(l.options.NetworkURLs) > 0 && !l.network.wasPolled) {
		return false
	}
	l.scheduler.SetEstimate(l.survey.estimate)
	l.condition.verifiedCheckpoint = max(l.condition.verifiedCheckpoint, l.survey.findVerifiedCheckpoint(l.anchors))
	l.isScheduling = true
	return true
}

// releaseWorkers tells the surplus workers whether they may exit.
func (l *leader) releaseWorkers(isIdle bool) {
	for _, w := range l.workers {
		w.noWorkLeft = false
	}
	if !isIdle {
		return
	}
	for _, name := range l.scheduler.ListSurplusWorkers() {
		if w := l.workers[name]; w != nil {
			w.noWorkLeft = true
		}
	}
}
