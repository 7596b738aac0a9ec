package catalog

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3compactor"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/transport"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// electionTimeout is the lower bound of raft's randomized timeout; the upper bound is twice as long.
	electionTimeout = 700 * time.Millisecond
	// quorumInterval separates a leader's confirmations that a quorum answers.
	quorumInterval = 2 * heartbeatInterval
	// loneTickInterval and loneElectionTicks are the election timeout of a member without peers, which delays its start.
	// raft panics if that many ticks queue up while etcd replays and compacts the log, so a short stall must not suffice.
	loneTickInterval  = 20 * time.Millisecond
	loneElectionTicks = 8
	// noQuota leaves the disk as the only limit. An exceeded quota would raise a
	// persistent alarm that refuses every write, the start of a term included.
	noQuota = -1
	// retainedRevisions survive each periodic compaction. Nothing reads an old revision.
	retainedRevisions = 1000
)

// server is one run of etcd under one member ID.
type server struct {
	etcd        *etcdserver.EtcdServer
	peerHandler http.Handler
	crash       *crashHook
	startTime   time.Time
	// mayLeadAlone is true if the operator re-formed the catalog.
	mayLeadAlone bool
	// isCatchingUp is true from a join until the log is applied. Meanwhile etcd lists every member as a voter.
	isCatchingUp atomic.Bool
	// quorumTime is when this member last was a follower, or a leader that a
	// quorum answered, in nanoseconds since startTime.
	quorumTime atomic.Int64
}

// bootstrap is how etcd treats the directory.
type bootstrap struct {
	// peers is the membership for an empty directory. With isJoining false it is this member alone.
	peers     []Peer
	isJoining bool
	// isInterrupted reports whether a join is to be abandoned.
	isInterrupted func() bool
	// isReforming drops every other member from the stored membership.
	isReforming bool
}

var errJoinInterrupted = errors.New("a member has stopped answering during the join")

func makePeerURL(address string) url.URL { return url.URL{Scheme: "https", Host: address} }

func (m *member) newServerConfig(how bootstrap, hook *crashHook) config.ServerConfig {
	logger := newLogger(hook)
	peerURLs := types.URLsMap{}
	for _, peer := range how.peers {
		peerURLs[peer.Name] = types.URLs{makePeerURL(peer.Address)}
	}
	tickInterval, electionTicks := heartbeatInterval, int(electionTimeout/heartbeatInterval)
	if len(m.options.Peers) == 1 {
		tickInterval, electionTicks = loneTickInterval, loneElectionTicks
	}
	return config.ServerConfig{
		Name:                m.options.Name,
		DataDir:             m.directory.getDataPath(),
		PeerURLs:            types.URLs{makePeerURL(m.address)},
		InitialPeerURLsMap:  peerURLs,
		InitialClusterToken: rand.Text(),
		NewCluster:          !how.isJoining,
		ForceNewCluster:     how.isReforming,
		MaxLearners:         len(m.options.Peers) + 2,
		PeerTLSInfo: etcdtransport.TLSInfo{
			CertFile: m.directory.getCertificatePath(), KeyFile: m.directory.getKeyPath(),
			TrustedCAFile: m.directory.getCertificatePath(), ServerName: transport.ServerName,
			MinVersion: tls.VersionTLS13, Logger: logger,
		},
		TickMs:                      uint(tickInterval.Milliseconds()),
		ElectionTicks:               electionTicks,
		PreVote:                     true,
		SnapshotCount:               2048,
		SnapshotCatchUpEntries:      256,
		MaxSnapFiles:                2,
		MaxWALFiles:                 2,
		AutoCompactionMode:          v3compactor.ModeRevision,
		AutoCompactionRetention:     retainedRevisions,
		QuotaBackendBytes:           noQuota,
		BackendFreelistType:         bolt.FreelistMapType,
		MaxRequestBytes:             MaxSaveBytes + 1<<20,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		BcryptCost:                  10,
		Logger:                      logger,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(m.options.Name, logger),
	}
}

// newServer loads the directory and starts etcd. It returns etcd's panics and
// fatal errors during the load as errors.
func (m *member) newServer(how bootstrap) (*server, error) {
	s := &server{crash: &crashHook{done: make(chan struct{})}, startTime: time.Now()}
	if s.isCatchingUp.Store(how.isJoining); how.isJoining {
		m.directory.markLearner()
	}
	loaded, gate := make(chan struct{}), &joinGate{Core: debugCore{}}
	go func() {
		defer func() {
			if value := recover(); value != nil {
				s.crash.recordCrash(fmt.Errorf("etcd panicked: %v", value))
			}
		}()
		configuration := m.newServerConfig(how, s.crash)
		if how.isJoining {
			configuration.Logger = configuration.Logger.WithOptions(zap.WrapCore(func(zapcore.Core) zapcore.Core { return gate }))
		}
		if how.isReforming {
			if err := commitLog(&configuration); err != nil { // etcd repairs a torn log, and reports any other failure.
				slog.Warn("the re-formed catalog omits the entries without a known commit", "error", err)
			}
		}
		var err error
		if s.etcd, err = etcdserver.NewServer(configuration); err != nil {
			s.crash.recordCrash(err)
			return
		}
		close(loaded)
	}()
	for isLoaded := false; !isLoaded; {
		select {
		case <-s.crash.done:
			return nil, s.crash.err
		case <-loaded:
			isLoaded = true
		case <-time.After(probeInterval):
			if how.isJoining && how.isInterrupted() && gate.abandonLoad() {
				return nil, errJoinInterrupted
			}
		}
	}
	if len(m.options.Peers) > 1 || len(s.etcd.Cluster().Members()) > 1 {
		// An old directory can elect any member with a stale log. That leader answers a follower that is ahead
		// with a snapshot, and panics if it has none. The call sets an unsynchronized flag, so it precedes Start.
		s.etcd.ForceSnapshot()
	}
	s.etcd.Start()
	s.peerHandler = etcdhttp.NewPeerHandler(s.etcd.Logger(), s.etcd)
	return s, nil
}

// commitLog marks every entry of the log as committed. etcd re-forms from those alone, and a
// follower hears of a commit only after the leader has confirmed the write.
func commitLog(configuration *config.ServerConfig) (err error) {
	snapshots, err := wal.ValidSnapshotEntries(configuration.Logger, configuration.WALDir())
	if err != nil || len(snapshots) == 0 {
		return err
	}
	log, err := wal.Open(configuration.Logger, configuration.WALDir(), snapshots[len(snapshots)-1])
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	_, state, entries, err := log.ReadAll()
	if err != nil || state == nil || len(entries) == 0 {
		return err
	}
	state.Commit = new(entries[len(entries)-1].GetIndex())
	return log.Save(state, nil)
}

// stop stops etcd, or returns the fatal error that prevents that.
func (s *server) stop() error {
	go s.etcd.HardStop()
	select {
	case <-s.etcd.StopNotify():
		return nil
	case <-s.crash.done:
		return s.crash.err
	}
}

// cutPeers ends the traffic of a server that cannot be stopped.
func (s *server) cutPeers() {
	for _, other := range s.etcd.Cluster().Members() {
		s.etcd.CutPeer(other.ID)
	}
}

func (s *server) isRaftLeader() bool { return s.etcd.Leader() == s.etcd.MemberID() }

// waitForNewLeader waits for an election or for timeout, and reports whether ctx is still active.
// The loss of a leader without a successor does not end the wait.
func (s *server) waitForNewLeader(ctx context.Context, timeout time.Duration) bool {
	select {
	case <-s.etcd.LeaderChangedNotify():
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// isLeading reports whether this member leads and a quorum has answered it recently.
func (s *server) isLeading() bool {
	return s.isRaftLeader() && time.Since(s.startTime)-time.Duration(s.quorumTime.Load()) < probeTimeout
}

// isVoter is false for a learner, and for a member that has not yet applied its own addition.
func (s *server) isVoter() bool {
	self := s.etcd.Cluster().Member(s.etcd.MemberID())
	return self != nil && !self.IsLearner && !s.isCatchingUp.Load()
}

func (s *server) countVoters() int {
	count := 0
	for _, other := range s.etcd.Cluster().Members() {
		if !other.IsLearner {
			count++
		}
	}
	return count
}

// confirmQuorumPeriodically maintains quorumTime until ctx ends.
func (s *server) confirmQuorumPeriodically(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, quorumInterval) {
		if !s.isRaftLeader() || s.etcd.LinearizableReadNotify(ctx) == nil {
			s.quorumTime.Store(int64(time.Since(s.startTime)))
		}
	}
}

// promoteWhenCaughtUp makes a learner a voter. A linearizable read proves that
// it has applied everything that was committed before it joined.
func (s *server) promoteWhenCaughtUp(ctx context.Context) {
	for !s.isVoter() && wait.Sleep(ctx, pollInterval) {
		if s.etcd.Leader() == 0 {
			continue
		}
		attemptContext, cancel := context.WithTimeout(ctx, probeTimeout)
		if s.etcd.LinearizableReadNotify(attemptContext) == nil {
			s.isCatchingUp.Store(false)
			_, _ = s.etcd.PromoteMember(attemptContext, uint64(s.etcd.MemberID())) // repeated until it has taken effect
		}
		cancel()
	}
}
