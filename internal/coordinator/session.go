package coordinator

import (
	"context"
	"errors"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// peerSilenceTimeout ends the session of a paused or cut-off worker or store.
const peerSilenceTimeout = 4 * time.Second

var (
	errPeerSilent = errors.New("no report within " + peerSilenceTimeout.String())
	errReplaced   = errors.New("replaced by a new session of the same name")
	errNoHello    = errors.New("the first report has no hello")
)

// session is what worker and store sessions share.
type session struct {
	ctx  context.Context
	end  context.CancelCauseFunc
	wake wait.Signal

	sentSettings  *protocol.Settings
	sentStoreList []protocol.StoreInfo
	problems      []protocol.Problem
}

func newSession(ctx context.Context) session {
	s := session{wake: wait.NewSignal()}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

// takeUpdates returns the settings and the store list if the session has not sent them yet.
func (s *session) takeUpdates(l *leader) (settings *protocol.Settings, storeList []protocol.StoreInfo) {
	if s.sentSettings != l.settings {
		settings, s.sentSettings = l.settings, l.settings
	}
	if len(l.storeList) > 0 && (len(s.sentStoreList) == 0 || &s.sentStoreList[0] != &l.storeList[0]) {
		storeList, s.sentStoreList = l.storeList, l.storeList
	}
	return settings, storeList
}

// checkHello refuses a process of another version, chain or engine.
func (l *leader) checkHello(hello *protocol.Hello) error {
	switch {
	case hello.Version != protocol.Version:
		return newRefusal("%s has protocol version %d, the coordinator %d", hello.Name, hello.Version, protocol.Version)
	case hello.FormatVersion != protocol.FormatVersion:
		return newRefusal("%s has format version %d, the coordinator %d", hello.Name, hello.FormatVersion, protocol.FormatVersion)
	case hello.Identity != nil:
		if err := l.metadata.Identity.CheckMatch(*hello.Identity); err != nil {
			return newRefusal("%s belongs to another node: %v", hello.Name, err)
		}
	}
	return nil
}

// sessionHandler is the part of a session that depends on the role. The leader's
// mutex is held during each call.
type sessionHandler[Report, Command any] interface {
	applyReport(now time.Time, report *Report)
	buildCommand() *Command
	// disconnect is called once, when the session has ended.
	disconnect(now time.Time, cause error)
}

// serveSession exchanges messages until the peer, the session or the leadership ends.
func serveSession[Report, Command any](l *leader, s *session, stream transport.Stream[Command, Report], handler sessionHandler[Report, Command]) error {
	defer context.AfterFunc(l.ctx, func() { s.end(errNotLeader) })()
	// Send blocks while a paused peer reads nothing, so the disconnection does not wait for it.
	context.AfterFunc(s.ctx, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		handler.disconnect(time.Now(), context.Cause(s.ctx))
		l.wakeStep.Notify()
	})
	go func() {
		silence := time.AfterFunc(peerSilenceTimeout, func() { s.end(errPeerSilent) })
		defer silence.Stop()
		for {
			report, err := stream.Receive()
			if err != nil {
				s.end(err)
				return
			}
			silence.Stop()
			l.mutex.Lock()
			if s.ctx.Err() == nil {
				handler.applyReport(time.Now(), report)
			}
			l.mutex.Unlock()
			silence.Reset(peerSilenceTimeout)
		}
	}()
	heartbeat := time.NewTicker(protocol.HeartbeatInterval)
	defer heartbeat.Stop()
	for {
		l.mutex.Lock()
		command := handler.buildCommand()
		l.mutex.Unlock()
		if err := stream.Send(command); err != nil {
			s.end(err)
		}
		select {
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-heartbeat.C:
		case <-s.wake:
		}
	}
}
