// Package coordinator is the role that schedules workers, stitches receipts and
// reports the watermark. It carries no bulk data. The decisions are made by the
// pure packages trust, scheduler, inventory and stitcher; this package connects
// them to sessions and to the catalog.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Defaults of Options.
const (
	DefaultTransientTimeout = 5 * time.Minute
	DefaultPublishGrace     = 5 * time.Minute
	DefaultStoreTimeout     = time.Minute
)

// Options configures one coordinator. All coordinators of a cluster need the
// same values, apart from Name, Listener and Catalog.
type Options struct {
	Name        string
	Listener    net.Listener
	Catalog     catalog.Options
	Credentials *transport.Credentials
	// Registerer receives the metrics. It may be nil.
	Registerer prometheus.Registerer

	Engine string
	// Passphrase is found from the network or the mirrors if it is empty.
	Passphrase  string
	SegmentSize chain.SegmentSize
	Replicas    int
	// Stores is the number of stores that the node is created with.
	Stores int
	// Workers is the number of workers expected at the start, or 0 if unknown.
	Workers int

	Mirrors       []protocol.MirrorConfig
	TrustedHashes []chain.Anchor // in ascending order
	NetworkURLs   []string
	ReadThrough   bool

	// TransientTimeout is how long a file may fail without a definite answer.
	TransientTimeout time.Duration
	// PublishGrace is how long the newest checkpoint may be missing before the sync halts.
	PublishGrace time.Duration
	// StoreTimeout is how long a store may be away before its segments are replaced.
	StoreTimeout time.Duration
}

// server hands requests to the present leadership, if this coordinator has one.
type server struct {
	options Options
	logger  *slog.Logger
	survey  *surveyor
	metrics metrics
	// stop ends Run with an error that a new leadership cannot fix.
	stop context.CancelCauseFunc

	mutex   sync.Mutex
	leader  *leader
	elected chan struct{} // closed when leader is set
}

var errNotLeader = errors.New("this coordinator does not lead")

// Run runs the coordinator until ctx ends, and then returns nil. It returns a
// transport.RefusedError if the stored node contradicts options.
func Run(parent context.Context, options Options) error {
	options.SegmentSize = cmp.Or(options.SegmentSize, chain.DefaultSegmentSize)
	options.Stores = max(options.Stores, 1)
	options.Replicas = cmp.Or(options.Replicas, min(2, options.Stores))
	options.TransientTimeout = cmp.Or(options.TransientTimeout, DefaultTransientTimeout)
	options.PublishGrace = cmp.Or(options.PublishGrace, DefaultPublishGrace)
	options.StoreTimeout = cmp.Or(options.StoreTimeout, DefaultStoreTimeout)
	survey, err := newSurveyor(options)
	if err != nil {
		return err
	}

	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	s := &server{options: options, logger: slog.Default(), survey: survey, stop: stop, elected: make(chan struct{})}
	s.metrics = newMetrics(s)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { survey.run(groupContext); return nil })
	group.Go(func() error {
		return transport.Serve(groupContext, options.Listener, options.Credentials, s.newHandler())
	})
	group.Go(func() error { return catalog.Run(groupContext, options.Catalog, s.lead) })
	if err := group.Wait(); err != nil || parent.Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

func (s *server) lead(ctx context.Context, term *catalog.Term) error {
	l, err := newLeader(ctx, s, term)
	if err == nil {
		s.metrics.leaderships.Inc()
		s.setLeader(l)
		err = l.run()
		s.setLeader(nil)
	}
	if _, refused := errors.AsType[*transport.RefusedError](err); refused {
		s.stop(err)
	} else if ctx.Err() == nil {
		s.logger.Warn("leadership ended", "error", err)
	}
	return err
}

func (s *server) setLeader(l *leader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leader = l; l != nil {
		close(s.elected)
	} else {
		s.elected = make(chan struct{})
	}
}

func (s *server) getLeader() (*leader, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leader, s.elected
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	transport.HandleAwaitLeadership(mux, func(ctx context.Context) error {
		_, elected := s.getLeader()
		select {
		case <-elected:
			return nil
		case <-ctx.Done():
			return errNotLeader
		}
	})
	handleSession(s, mux, protocol.WorkerSessionProcedure, (*leader).runWorkerSession)
	handleSession(s, mux, protocol.StoreSessionProcedure, (*leader).runStoreSession)
	handleCall(s, mux, protocol.GetWatermarkProcedure, (*leader).getWatermark)
	handleCall(s, mux, protocol.GetStatusProcedure, (*leader).getStatus)
	handleCall(s, mux, protocol.AdministerProcedure, (*leader).administer)
	handleCall(s, mux, protocol.GetAuditProcedure, (*leader).getAudit)
	handleCall(s, mux, protocol.ListTrustedHashesProcedure, (*leader).listTrustedHashes)
	handleCall(s, mux, protocol.ListBoundariesProcedure, (*leader).listBoundaries)
	handleCall(s, mux, protocol.GetTimelineProcedure, (*leader).getTimeline)
	return mux
}

func handleSession[Report, Command any](s *server, mux *http.ServeMux, procedure string, run func(*leader, context.Context, transport.Stream[Command, Report]) error) {
	transport.HandleSession(mux, procedure, func(ctx context.Context, stream transport.Stream[Command, Report]) error {
		l, _ := s.getLeader()
		if l == nil {
			return errNotLeader
		}
		return run(l, ctx, stream)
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

func newRefusal(format string, arguments ...any) error {
	return &transport.RefusedError{Reason: fmt.Sprintf(format, arguments...)}
}
