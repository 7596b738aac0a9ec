// Package coordinator is the role that schedules workers, stitches receipts and
// reports the watermark. It carries no bulk data. Its subpackages make the decisions
// and hold no lock of the leader. This package owns that lock, passes values between
// them, and connects them to the network, to package consensus and to package replication.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/consensus"
	"ledgersync/internal/coordinator/networktip"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/migration"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// server is the coordinator's process. It hands requests to the present leadership, if it has one.
type server struct {
	options Options
	member  *consensus.Member
	replica *replication.Replica
	survey  *survey.Survey
	relays  *networktip.Relays
	metrics metrics
	// stop ends Run with an error that a new leadership cannot fix.
	stop context.CancelCauseFunc

	// Only one leadership at a time uses these fields.
	restart restartState
	hasLed  bool
	// resignationCount is the number of resignations since this coordinator last led with enough stores and workers.
	resignationCount int

	stateMutex sync.Mutex
	leader     *leader
	elected    chan struct{} // closed when leader is set
	// quorumLossTime is zero while the member has a quorum.
	quorumLossTime time.Time
	// hasSeenOtherLeader is true once another coordinator has led during this process's life.
	hasSeenOtherLeader bool
}

// restartState is what a leadership that ends with errRestart passes to the next one of the same term.
type restartState struct {
	// resetsAnchors discards the anchors above the watermark.
	resetsAnchors bool
	// anchorLimit, unless it is 0, discards the anchors above it.
	anchorLimit chain.Sequence
	// identity is that of a new node, if the leadership had assumed another segment size.
	identity protocol.Identity
}

var (
	errNotLeader = errors.New("this coordinator does not lead")
	// errRestart ends a leadership whose state must be built again. The coordinator keeps its term.
	errRestart = errors.New("the leadership starts again")
)

// Run runs the coordinator until ctx ends, and then returns nil. It returns a
// transport.RefusedError if the stored node contradicts options, or a ConfigurationError.
func Run(ctx context.Context, options Options) error {
	options.FS = cmp.Or[vfs.FS](options.FS, vfs.OS{})
	err := runServer(ctx, options)
	if migration.IsRefusal(err) {
		return &FlagError{newRefusal("%v", err)}
	}
	return err
}

func runServer(parent context.Context, options Options) error {
	defer options.Listener.Close()
	chainSurvey, err := survey.New(options.getSurveyOptions())
	if err != nil {
		return err
	}
	owner := nodestate.Owner{NodeID: options.NodeID, Role: consensus.RoleCoordinator}
	directory, lock, err := migration.OpenDirectory(options.FS, options.Directory, owner)
	if err != nil {
		return fmt.Errorf("open the directory %s: %w", options.Directory, err)
	}
	defer lock.Close()
	for _, damage := range directory.ListDamage() {
		slog.Warn("a state file is damaged", "error", damage)
	}

	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	s := &server{options: options, survey: chainSurvey, stop: stop, elected: make(chan struct{}), quorumLossTime: time.Now()}
	s.member = consensus.New(consensus.Options{
		NodeID: options.NodeID, Role: consensus.RoleCoordinator, Name: options.Name, Address: options.Address, Zone: options.Zone,
		Coordinators: options.Coordinators, StoreNames: options.StoreNames,
		State: directory.GetSnapshot().Consensus, Continuity: directory.GetContinuity(), Save: directory.SaveState,
		IsSupervised: options.isRunBySync(), Credentials: options.Credentials, Logger: slog.Default(),
	})
	s.replica = replication.Open(replication.Options{
		FS: options.FS, Directory: options.Directory, NodeID: options.NodeID, Name: options.Name, Address: options.Address, IsCoordinator: true,
		Zone: options.Zone,
	})
	s.metrics = newMetrics(s)
	s.relays = networktip.NewRelays(options.Credentials, options.listOtherCoordinators())
	defer s.relays.CloseConnections()

	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { chainSurvey.Run(groupContext); return nil })
	group.Go(func() error {
		return transport.Serve(groupContext, options.Listener, options.Credentials, s.newHandler(), workerProcedures...)
	})
	group.Go(func() error { return s.member.Run(groupContext) })
	group.Go(func() error { s.watchMember(groupContext); return nil })
	group.Go(func() error { s.runLeaderships(groupContext); return nil })
	if err := group.Wait(); err != nil || parent.Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

// runLeaderships leads whenever this coordinator has the term, and is a standby otherwise.
func (s *server) runLeaderships(ctx context.Context) {
	stopStandby := s.startStandby(ctx)
	s.member.Lead(ctx, func(termContext context.Context, term *consensus.Term) {
		stopStandby()
		s.leadTerm(termContext, term)
		stopStandby = s.startStandby(ctx)
	})
	stopStandby()
}

// startStandby copies the receipts of the leader. It returns a function that does not wait, since the replica's disk may block.
func (s *server) startStandby(ctx context.Context) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	if others := s.options.listOtherCoordinators(); len(others) > 0 {
		go func() {
			client := transport.NewLeaderClient(s.options.Credentials, others)
			defer client.Close()
			s.replica.Follow(ctx, client, s.getRecord)
		}()
	}
	return stop
}

// getRecord returns the last record that this process has seen committed, or nil.
func (s *server) getRecord() *protocol.Record {
	status, _ := s.member.GetStatus()
	return status.Record
}

// leadTerm runs leaderships until the term ends or this coordinator resigns.
func (s *server) leadTerm(ctx context.Context, term *consensus.Term) {
	for ctx.Err() == nil {
		err := s.runLeadership(ctx, term)
		_, isMisconfigured := errors.AsType[*ConfigurationError](err)
		_, isRefused := errors.AsType[*transport.RefusedError](err)
		if isMisconfigured || isRefused {
			s.stop(err)
			return
		}
		if ctx.Err() == nil {
			slog.Warn("leadership ended", "error", err)
		}
		if !errors.Is(err, errRestart) {
			return
		}
	}
}

func (s *server) runLeadership(ctx context.Context, term *consensus.Term) error {
	l, err := newLeader(ctx, s, term)
	if err != nil {
		return err
	}
	s.hasLed = true
	s.metrics.leaderships.Inc()
	s.setLeader(l)
	err = l.run()
	s.setLeader(nil)
	return err
}

func (s *server) setLeader(l *leader) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.leader = l
	if l != nil {
		close(s.elected)
	} else {
		s.elected = make(chan struct{})
	}
}

func (s *server) getLeader() (*leader, <-chan struct{}) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return s.leader, s.elected
}

// workerProcedures is what a worker's secret permits. Every other procedure is for members and operators.
var workerProcedures = []string{transport.AwaitLeadershipProcedure, protocol.WorkerSessionProcedure}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	s.member.RegisterHandler(mux)
	s.relays.RegisterHandler(mux)
	transport.HandleAwaitLeadership(mux, s.awaitLeadership)
	transport.HandleCall(mux, protocol.RemoveLostProcedure, s.removeLostMember)
	handleSession(s, mux, protocol.WorkerSessionProcedure, func(l *leader) workerSessionFunc { return l.runWorkerSession })
	handleSession(s, mux, protocol.StoreSessionProcedure, func(l *leader) storeSessionFunc { return l.runStoreSession })
	handleSession(s, mux, replication.SessionProcedure, func(l *leader) replicaSessionFunc { return l.runReplicaSession })
	handleCall(s, mux, protocol.GetWatermarkProcedure, (*leader).getWatermark)
	handleCall(s, mux, protocol.GetStatusProcedure, (*leader).getStatus)
	handleCall(s, mux, protocol.GetAdminStatusProcedure, (*leader).getAdminStatus)
	handleCall(s, mux, protocol.ListMembersProcedure, (*leader).listMembers)
	handleCall(s, mux, protocol.AdministerProcedure, (*leader).administer)
	handleCall(s, mux, protocol.GetAuditProcedure, (*leader).getAudit)
	handleCall(s, mux, protocol.ListTrustedHashesProcedure, (*leader).listTrustedHashes)
	handleCall(s, mux, protocol.ListBoundariesProcedure, (*leader).listBoundaries)
	handleCall(s, mux, protocol.GetTimelineProcedure, (*leader).getTimeline)
	return mux
}

type (
	sessionFunc[Report, Command any] func(context.Context, transport.Stream[Command, Report]) error
	workerSessionFunc                = sessionFunc[protocol.WorkerReport, protocol.WorkerCommand]
	storeSessionFunc                 = sessionFunc[protocol.StoreReport, protocol.StoreCommand]
	replicaSessionFunc               = sessionFunc[replication.Report, replication.Command]
)

func handleSession[Report, Command any](s *server, mux *http.ServeMux, procedure string, getRunner func(*leader) sessionFunc[Report, Command]) {
	transport.HandleSession(mux, procedure, func(ctx context.Context, stream transport.Stream[Command, Report]) error {
		l, _ := s.getLeader()
		if l == nil {
			return errNotLeader
		}
		return getRunner(l)(ctx, stream)
	})
}

func handleCall[Request, Reply any](s *server, mux *http.ServeMux, procedure string, call func(*leader, context.Context, *Request) (*Reply, error)) {
	transport.HandleCall(mux, procedure, func(ctx context.Context, request *Request) (*Reply, error) {
		l, _ := s.getLeader()
		if l == nil {
			return nil, errNotLeader
		}
		return call(l, ctx, request)
	})
}

// getProcessName names this coordinator's own use of the mirrors.
func (s *server) getProcessName() string { return "coordinator " + s.options.Name }

func newRefusal(format string, arguments ...any) error {
	return &transport.RefusedError{Reason: fmt.Sprintf(format, arguments...)}
}
