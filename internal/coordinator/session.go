package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"sync"
	"time"

	"ledgersync/internal/coordinator/problemlog"
	"ledgersync/internal/coordinator/progress"
	"ledgersync/internal/coordinator/sourceuse"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// peerSilenceTimeout ends the session of a paused or cut-off worker or store.
const peerSilenceTimeout = 4 * timers.ReplyTimeout

var (
	errPeerSilent = errors.New("no report within " + peerSilenceTimeout.String())
	errReplaced   = errors.New("replaced by a new session of the same name")
	errNoHello    = errors.New("the first report has no hello")
)

// hub is what the parts of a leadership and their sessions share.
type hub struct {
	ctx       context.Context
	end       context.CancelCauseFunc
	logger    *slog.Logger
	startTime time.Time
	wakeStep  wait.Signal

	mutex sync.Mutex
	// record is the last committed one that the leadership has adopted.
	record *protocol.Record
	// identity has no passphrase or no segment size until a store or the search has given it.
	identity protocol.Identity
	// settings and storeList are replaced when they change, never modified. They are nil without a passphrase,
	// and storeList also until the leader works.
	settings  *protocol.Settings
	storeList []protocol.StoreInfo
	problems  problemlog.Log
	sourceUse sourceuse.Meter
	waits     progress.WaitMeter
}

func newHub(identity protocol.Identity, record *protocol.Record) *hub {
	return &hub{logger: slog.Default(), wakeStep: wait.NewSignal(), identity: identity, record: record}
}

// hasIdentity reports whether the identity is committed.
func (h *hub) hasIdentity() bool { return h.record.Identity != protocol.Identity{} }

// distribute sets what every session sends, and reports whether that has changed.
func (h *hub) distribute(settings *protocol.Settings, storeList []protocol.StoreInfo) (hasChanged bool) {
	if !reflect.DeepEqual(settings, h.settings) {
		h.settings, hasChanged = settings, true
	}
	if !reflect.DeepEqual(storeList, h.storeList) {
		h.storeList, hasChanged = storeList, true
	}
	return hasChanged
}

// session is what worker and store sessions share.
type session struct {
	ctx  context.Context
	end  context.CancelCauseFunc
	wake wait.Signal
	// build is the version of the peer's binary.
	build string
	zone  string

	fetcher sourceuse.Fetcher

	sentSettings  *protocol.Settings
	sentStoreList []protocol.StoreInfo
	problems      []protocol.Problem
}

func newSession(ctx context.Context, hello *protocol.Hello) session {
	s := session{wake: wait.NewSignal(), build: hello.Build, zone: hello.Zone}
	s.fetcher.Wake = s.wake
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s
}

// takeUpdates returns the settings and the store list if the session has not sent them yet.
func (s *session) takeUpdates(h *hub) (settings *protocol.Settings, storeList []protocol.StoreInfo) {
	if s.sentSettings != h.settings || s.fetcher.HasNewShares {
		settings, s.sentSettings = s.fetcher.ApplyShares(*h.settings), h.settings
	}
	if len(h.storeList) > 0 && (len(s.sentStoreList) == 0 || &s.sentStoreList[0] != &h.storeList[0]) {
		storeList, s.sentStoreList = h.storeList, h.storeList
	}
	return settings, storeList
}

const versionRemedy = "stop all processes and start them with one version of ledgersync"

// checkHello refuses a process of another version, chain or engine.
func (h *hub) checkHello(hello *protocol.Hello) error {
	switch {
	case hello.Version != protocol.Version:
		return newRefusal("%s has protocol version %d, the coordinator %d; %s", hello.Name, hello.Version, protocol.Version, versionRemedy)
	case hello.FormatVersion != protocol.FormatVersion:
		return newRefusal("%s has format version %d, the coordinator %d; %s", hello.Name, hello.FormatVersion, protocol.FormatVersion, versionRemedy)
	case hello.Identity != nil:
		identity := completeIdentity(h.identity, hello.Identity.Passphrase, hello.Identity.SegmentSize)
		if err := identity.CheckMatch(*hello.Identity); err != nil {
			return newRefusal("%s belongs to another node: %v", hello.Name, err)
		}
	}
	return nil
}

// sessionHandler is the part of a session that depends on the role. The hub's
// mutex is held during each call.
type sessionHandler[Report, Command any] interface {
	applyReport(now time.Time, report *Report)
	buildCommand() *Command
	// disconnect is called once, when the session has ended.
	disconnect(now time.Time, cause error)
}

// serveSession exchanges messages until the peer, the session or the leadership ends.
func serveSession[Report, Command any](h *hub, s *session, stream transport.Stream[Command, Report], handler sessionHandler[Report, Command]) error {
	defer context.AfterFunc(h.ctx, func() { s.end(errNotLeader) })()
	// Send blocks while a paused peer reads nothing, so the disconnection does not wait for it.
	context.AfterFunc(s.ctx, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		handler.disconnect(time.Now(), context.Cause(s.ctx))
		h.wakeStep.Notify()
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
			h.mutex.Lock()
			if s.ctx.Err() == nil {
				handler.applyReport(time.Now(), report)
			}
			h.mutex.Unlock()
			silence.Reset(peerSilenceTimeout)
		}
	}()
	heartbeat := time.NewTicker(protocol.HeartbeatInterval)
	defer heartbeat.Stop()
	for {
		if err := sendNextCommand(h, stream, handler, heartbeat.C); err != nil {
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

// sendNextCommand sends empty commands at each heartbeat while it waits for the mutex. Otherwise a long
// step would end the sessions, and their new inventories would make the next step as long.
func sendNextCommand[Report, Command any](
	h *hub, stream transport.Stream[Command, Report], handler sessionHandler[Report, Command], heartbeats <-chan time.Time,
) error {
	built := make(chan *Command, 1)
	buildAndUnlock := func() {
		defer h.mutex.Unlock()
		built <- handler.buildCommand()
	}
	if h.mutex.TryLock() {
		buildAndUnlock()
	} else {
		go func() {
			h.mutex.Lock()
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
