// Package catalog is the coordinators' replicated key-value store and leader
// election, on embedded etcd without a client port.
//
// etcd cannot tell an old directory from a current one, so a member trusts its
// directory only when no other member leads. Otherwise it discards the
// directory, joins as a learner under a new member ID, and is promoted once it
// has caught up. The content may still be lost or rolled back together with a
// majority of the disks; the caller rebuilds it from the stores.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/wire/transport"
)

const (
	// pollInterval is the period at which a member examines its local state.
	pollInterval = 5 * time.Millisecond
	// retryInterval separates the attempts of a failed step.
	retryInterval = 20 * time.Millisecond
	// warningInterval is how often a member that cannot start logs why.
	warningInterval = 10 * time.Second
)

// Peer is a member of the catalog.
type Peer struct {
	Name    string
	Address string // host:port of its peer endpoint, as the others reach it
}

// Options configures one member.
type Options struct {
	Name string
	// Directory belongs to the catalog alone. The caller prevents concurrent use.
	Directory string
	// ListenAddress is the host:port of the peer endpoint. A lone member opens none.
	ListenAddress string
	// Peers lists every member, including this one. It may be empty for a lone member.
	Peers       []Peer
	Credentials *transport.Credentials
	// Reform makes this member the only voter, with whatever its directory
	// holds, unless another member leads. The others join when they return.
	Reform bool
	// ListClients, if not nil, returns the processes that wait for this member to lead. The leader sees them in PeerStatus.
	ListClients func() []string
	// ListStoreNames, if not nil, returns the stores that this member knows without the catalog. The leader sees them in PeerStatus.
	ListStoreNames func() []string
	Watch          Watch
	// RegisterHandlers, if not nil, adds the caller's procedures to the peer endpoint.
	RegisterHandlers func(*http.ServeMux)

	// deadlockTimeout replaces the constant of that name, unless it is 0.
	deadlockTimeout time.Duration
}

// member is this process's part of the catalog. It outlives the etcd servers that it starts.
type member struct {
	options   Options
	address   string
	directory directory
	peers     *peerMonitor
	lead      func(context.Context, *Term) error

	server atomic.Pointer[server]
	// storedIndex is the applied index of the directory while no server runs; 0 if it is empty.
	storedIndex atomic.Uint64
	// isLearner is directory.isLearner, once the directory has a log.
	isLearner atomic.Bool
	// sawLeadership is the negation of Term.IsColdStart.
	sawLeadership atomic.Bool
	// settled is nil outside a settled period.
	settled atomic.Pointer[settledPeriod]
	// joinMutex serializes membership changes.
	joinMutex sync.Mutex
}

// Run runs one member until ctx ends, and then returns nil. It calls lead each
// time the member becomes the leader, never concurrently; the context of lead
// ends when the term does. If lead returns an error, a new term starts as soon
// as the member leads. If lead returns nil while its term lasts, so does Run.
func Run(ctx context.Context, options Options, lead func(ctx context.Context, term *Term) error) error {
	if len(options.Peers) == 0 {
		options.Peers = []Peer{{Name: options.Name, Address: "127.0.0.1:0"}}
	}
	selfIndex := slices.IndexFunc(options.Peers, func(peer Peer) bool { return peer.Name == options.Name })
	if selfIndex < 0 {
		return fmt.Errorf("catalog member %q is not among the peers %v", options.Name, options.Peers)
	}
	if err := validatePeers(options.Peers); err != nil {
		return err
	}
	m := &member{options: options, address: options.Peers[selfIndex].Address, directory: directory(options.Directory), lead: lead}
	if err := m.directory.prepare(options.Credentials); err != nil {
		return err
	}
	defer m.directory.removeCredentials()
	defer m.directory.captureCrashes()()
	if err := m.inspectDirectory(); err != nil {
		return err
	}

	var background sync.WaitGroup
	defer background.Wait()
	runContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m.peers = newPeerMonitor(options.Credentials, slices.Delete(slices.Clone(options.Peers), selfIndex, selfIndex+1))
	if len(options.Peers) > 1 {
		listener, err := listenForPeers(runContext, options.ListenAddress)
		if err != nil {
			return fmt.Errorf("listen for catalog peers: %w", err)
		}
		background.Go(func() { cancel(transport.Serve(runContext, listener, options.Credentials, m.newHandler())) })
		background.Go(func() { m.peers.pollPeers(runContext) })
	}
	err := m.runServers(runContext)
	if ctx.Err() != nil || errors.Is(err, errLeadReturned) {
		return nil
	}
	return err
}

func validatePeers(peers []Peer) error {
	for index, peer := range peers {
		if _, _, err := net.SplitHostPort(peer.Address); err != nil {
			return fmt.Errorf("catalog peer %q: %w", peer.Name, err)
		}
		for _, other := range peers[:index] {
			if other.Name == peer.Name || other.Address == peer.Address {
				return fmt.Errorf("catalog peers %v and %v have the same name or address", other, peer)
			}
		}
	}
	return nil
}

// Reasons for which a server stops while the member continues.
var (
	errMustRejoin = errors.New("the catalog continues without this member")
	errMustReform = errors.New("no quorum of the stored membership can form")
	errDamaged    = errors.New("the catalog directory is damaged")
)

var errLeadReturned = errors.New("the leader's function returned")

// runServers starts etcd servers, one after another, until ctx ends or one fails permanently.
func (m *member) runServers(ctx context.Context) error {
	mode := modeResume
	if m.options.Reform {
		mode = modeReformByOperator
	}
	for {
		s, err := m.startServer(ctx, mode)
		if err != nil {
			return err
		}
		m.server.Store(s)
		err = m.runServer(ctx, s)
		m.storedIndex.Store(max(s.etcd.AppliedIndex(), 1))
		m.server.Store(nil)
		crash := s.stop()
		if mode = modeResume; crash != nil && isLogRolledBack(crash) {
			s.cutPeers()
			crash, err = nil, fmt.Errorf("%w: %w", errMustRejoin, crash)
		}
		switch {
		case crash != nil:
			return m.handleCrash(crash)
		case errors.Is(err, errMustReform):
			slog.Warn("re-forming the catalog from this member's directory", "reason", err)
			mode = modeReform
		case errors.Is(err, errMustRejoin), errors.Is(err, errDamaged):
			slog.Warn("discarding the catalog directory", "directory", m.directory, "reason", err)
			if err := m.discardDirectory(); err != nil {
				return err
			}
		default:
			m.directory.resetStartCount()
			return err
		}
	}
}

// runServer leads and supervises until s must stop, and returns why.
func (m *member) runServer(ctx context.Context, s *server) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	group.Go(func() { cancel(m.runTerms(ctx, s)) })
	group.Go(func() { cancel(m.superviseServer(ctx, s)) })
	group.Go(func() { s.confirmQuorumPeriodically(ctx) })
	group.Go(func() { m.runWatch(ctx, s) })
	group.Go(func() {
		if s.promoteWhenCaughtUp(ctx); s.isVoter() {
			m.markVoter()
		}
	})
	select {
	case <-ctx.Done():
	case <-s.crash.done:
	case <-s.etcd.StopNotify(): // etcd stops by itself only after its removal from the membership
		cancel(errMustRejoin)
	}
	cancel(nil)
	group.Wait()
	return context.Cause(ctx)
}

func (m *member) newHandler() http.Handler {
	mux := http.NewServeMux()
	transport.HandleCall(mux, getStatusProcedure, m.serveStatus)
	transport.HandleCall(mux, joinProcedure, m.admitPeer)
	if m.options.RegisterHandlers != nil {
		m.options.RegisterHandlers(mux)
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		// Without a stream, etcd posts up to four messages at a time, with no timeout. On pooled connections a partition would block all four.
		writer.Header().Set("Connection", "close")
		switch s := m.server.Load(); {
		case s == nil:
			http.Error(writer, "the catalog member has not started", http.StatusServiceUnavailable)
		case request.URL.Path == "/members" && (!s.isLeading() || s.etcd.LinearizableReadNotify(request.Context()) != nil):
			// A joining member takes its ID from this reply. A stale one would give it its former, voting ID.
			http.Error(writer, "only the leader lists the members", http.StatusServiceUnavailable)
		default:
			s.peerHandler.ServeHTTP(writer, request)
		}
	})
	return mux
}

// getMajority returns the smallest majority of the configured members.
func (m *member) getMajority() int { return len(m.options.Peers)/2 + 1 }
