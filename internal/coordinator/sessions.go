package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"ledgersync/internal/coordinator/replicaset"
	"ledgersync/internal/coordinator/session"
	"ledgersync/internal/coordinator/storeset"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/coordinator/workerset"
	"ledgersync/internal/replication"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

var (
	errPeerSilent    = errors.New("no report within " + timers.PeerSilenceTimeout.String())
	errOtherInstance = errors.New("the member belongs to another node with the same node_id")
	errNoHello       = errors.New("the first report has no hello")
)

const versionRemedy = "stop all processes and start them with one version of ledgersync"

// checkHello refuses a process of another version, chain or engine.
func (l *leader) checkHello(hello *protocol.Hello) error {
	switch {
	case hello.Version != protocol.Version:
		return newRefusal("%s has protocol version %d, the coordinator %d; %s", hello.Name, hello.Version, protocol.Version, versionRemedy)
	case hello.FormatVersion != protocol.FormatVersion:
		return newRefusal("%s has format version %d, the coordinator %d; %s", hello.Name, hello.FormatVersion, protocol.FormatVersion,
			versionRemedy)
	case hello.Identity != nil:
		identity := completeIdentity(l.identity, hello.Identity.Passphrase, hello.Identity.SegmentSize)
		if err := identity.CheckMatch(*hello.Identity); err != nil {
			return newRefusal("%s belongs to another node: %v", hello.Name, err)
		}
	}
	return nil
}

func (l *leader) runWorkerSession(ctx context.Context, stream transport.Stream[protocol.WorkerCommand, protocol.WorkerReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	current := l.workers.NewSession(ctx, report.Hello)
	defer current.End(nil)
	if err := l.connectWorker(current, report); err != nil {
		return err
	}
	return serveSession(l, &current.Session, stream, current)
}

func (l *leader) connectWorker(current *workerset.Session, report *protocol.WorkerReport) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkHello(report.Hello); err != nil {
		return err
	}
	l.workers.Connect(time.Now(), current, report)
	return nil
}

func (l *leader) runStoreSession(ctx context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	current := l.stores.NewSession(ctx, time.Now(), report.Hello)
	defer current.End(nil)
	if err := l.connectStore(current, report); err != nil {
		return err
	}
	return serveSession(l, &current.Session, stream, current)
}

func (l *leader) connectStore(current *storeset.Session, report *protocol.StoreReport) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hello := report.Hello
	if err := cmp.Or(l.checkHello(&hello.Hello), l.checkStoreNode(hello), l.stores.CheckNameIsFree(current)); err != nil {
		return err
	}
	if hello.Identity != nil && l.record.IsMember(hello.Name) {
		l.identity = completeIdentity(l.identity, hello.Identity.Passphrase, hello.Identity.SegmentSize)
	}
	l.stores.Connect(current, report)
	l.wakeStep.Notify()
	return nil
}

// checkStoreNode refuses a store of another node.
func (l *leader) checkStoreNode(hello *protocol.StoreHello) error {
	if hello.NodeID != l.options.NodeID {
		return newRefusal("%s belongs to another node: its node_id is %q, expected %q", hello.Name, hello.NodeID, l.options.NodeID)
	}
	if hello.InstanceID != "" && hello.InstanceID != l.record.InstanceID {
		return newRefusal("%s has the directory of another node with the same node_id; start it on its own or an empty directory", hello.Name)
	}
	return nil
}

func (l *leader) runReplicaSession(ctx context.Context, stream transport.Stream[replication.Command, replication.Report]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	current := l.replicas.NewSession(ctx, report.Hello)
	defer current.End(nil)
	if err := l.connectReplica(current, report); err != nil {
		return err
	}
	return serveSession(l, &current.Session, stream, current)
}

func (l *leader) connectReplica(current *replicaset.Session, report *replication.Report) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkHello(&report.Hello.Hello); err != nil {
		return err
	}
	if report.Hello.InstanceID != l.record.InstanceID {
		return errOtherInstance
	}
	l.replicas.Connect(time.Now(), current, report)
	l.wakeStep.Notify()
	return nil
}

// sessionHandler is the part of a session that depends on the role. The leader's
// mutex is held during each call.
type sessionHandler[Report, Command any] interface {
	ApplyReport(now time.Time, report *Report)
	BuildCommand() *Command
	// Disconnect is called once, when the session has ended. cause is nil if the leadership has ended too.
	Disconnect(now time.Time, cause error)
}

// serveSession exchanges messages until the peer, the session or the leadership ends.
func serveSession[Report, Command any](
	l *leader, s *session.Session, stream transport.Stream[Command, Report], handler sessionHandler[Report, Command],
) error {
	defer context.AfterFunc(l.ctx, func() { s.End(errNotLeader) })()
	// Send blocks while a paused peer reads nothing, so the disconnection does not wait for it.
	context.AfterFunc(s.Context, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		cause := context.Cause(s.Context)
		if l.ctx.Err() != nil {
			cause = nil
		}
		handler.Disconnect(time.Now(), cause)
		l.wakeStep.Notify()
	})
	go func() {
		silence := time.AfterFunc(timers.PeerSilenceTimeout, func() { s.End(errPeerSilent) })
		defer silence.Stop()
		for {
			report, err := stream.Receive()
			if err != nil {
				s.End(err)
				return
			}
			silence.Stop()
			l.mutex.Lock()
			if s.Context.Err() == nil {
				handler.ApplyReport(time.Now(), report)
			}
			l.mutex.Unlock()
			silence.Reset(timers.PeerSilenceTimeout)
		}
	}()
	heartbeat := time.NewTicker(protocol.HeartbeatInterval)
	defer heartbeat.Stop()
	for {
		if err := sendNextCommand(l, stream, handler, heartbeat.C); err != nil {
			s.End(err)
		}
		select {
		case <-s.Context.Done():
			return context.Cause(s.Context)
		case <-heartbeat.C:
		case <-s.Wake:
		}
	}
}

// sendNextCommand sends empty commands at each heartbeat while it waits for the mutex. Otherwise a long
// step would end the sessions, and their new inventories would make the next step as long.
func sendNextCommand[Report, Command any](
	l *leader, stream transport.Stream[Command, Report], handler sessionHandler[Report, Command], heartbeats <-chan time.Time,
) error {
	built := make(chan *Command, 1)
	buildAndUnlock := func() {
		defer l.mutex.Unlock()
		built <- handler.BuildCommand()
	}
	if l.mutex.TryLock() {
		buildAndUnlock()
	} else {
		go func() {
			l.mutex.Lock()
			buildAndUnlock()
		}()
	}
	for {
		select {
		case command := <-built:
			return stream.Send(command)
		case <-heartbeats:
			if err := stream.Send(new(Command)); err != nil {
				return err
			}
		}
	}
}
