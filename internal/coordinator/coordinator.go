// Package coordinator is the role that schedules workers, stitches receipts and
// reports the watermark. It carries no bulk data. The decisions are made by the
// pure packages trust, scheduler, inventory, stitcher and recovery; this package
// connects them to sessions and to the catalog.
package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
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
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Defaults of Options.
const (
	DefaultTransientTimeout = 5 * time.Minute
	DefaultPublishGrace     = 5 * time.Minute
)

// Options configures one coordinator. The values that protocol.NodeSettings holds create a new
// node. For an existing one they only add mirrors and network endpoints, unless ReplacesSettings is set.
type Options struct {
	// NodeID is node_id.
	NodeID string
	Name   string
	// Address is the host:port at which other processes reach Listener. It should be an element of Coordinators.
	Address string
	// Coordinators holds the address of every coordinator.
	Coordinators []string
	// StoreNames holds the stores of a new node.
	StoreNames []string
	// Directory holds the coordinator's files on FS, which defaults to the operating system's. Run creates and migrates it.
	Directory string
	FS        vfs.FS

	Listener    net.Listener
	Credentials *transport.Credentials
	// Registerer receives the metrics. It may be nil.
	Registerer prometheus.Registerer

	Engine string
	// Passphrase is found from the network or the mirrors if it is empty.
	Passphrase string
	// SegmentSize, if 0, is that of the stored node, or else SourceSegmentSize, that of the clone sources, or else the default.
	SegmentSize, SourceSegmentSize chain.SegmentSize
	Replicas                       int
	// Workers is the number of workers expected at the start, or 0 if unknown.
	Workers int

	Mirrors       []protocol.MirrorConfig
	MetaSources   []protocol.MirrorConfig
	TrustedHashes []chain.Anchor // in ascending order
	NetworkURLs   []string
	ReadThrough   bool
	// RemoteLevel is as in config.Node. It has no effect without ReadThrough.
	RemoteLevel int

	// CloneSources holds the URLs of nodes and backups. ContentDigest, unless it is zero, must prove their meta.
	CloneSources  []string
	ContentDigest chain.Anchor

	// TransientTimeout is how long a file may fail without a definite answer.
	TransientTimeout time.Duration
	// PublishGrace is how long the newest checkpoint may be missing before the sync halts.
	PublishGrace time.Duration
	// StoreTimeout is how long a store may be away before its segments are replaced. With 0 it depends on their size.
	StoreTimeout time.Duration
	// ReplacesSettings makes the sources and each value other than zero replace the node's settings.
	ReplacesSettings bool
	// RunID is equal for the coordinators of one run of sync, and across their restarts. The default is random.
	RunID string
}

// ConfigurationError reports that the node cannot start without a change of its configuration.
type ConfigurationError struct{ error }

// FlagError wraps a ConfigurationError or a transport.RefusedError that is due to the values of the flags, and not to the content of a source.
type FlagError struct{ error }

func (e *FlagError) Unwrap() error { return e.error }

// server hands requests to the present leadership, if this coordinator has one.
type server struct {
	options Options
	survey  *surveyor
	relays  *networkRelays
	metrics metrics
	// stop ends Run with an error that a new leadership cannot fix.
	stop context.CancelCauseFunc
	// resetsAnchors makes the next leadership discard the anchors above the watermark. Only leaderships use it.
	resetsAnchors bool
	// anchorLimit, unless it is 0, makes the next leadership discard the anchors above it.
	anchorLimit chain.Sequence
	// storedSegmentSize is that of the latest segmentSizeError. Only leaderships use it.
	storedSegmentSize chain.SegmentSize
	// workerHandovers counts the handovers for workers since this coordinator last led one. Only leaderships use it.
	workerHandovers handoverTimer

	polling     pollingStores
	membersFile membersFile

	leaderMutex sync.Mutex
	leader      *leader
	elected     chan struct{} // closed when leader is set
}

var errNotLeader = errors.New("this coordinator does not lead")

// Run runs the coordinator until ctx ends, and then returns nil. It returns a
// transport.RefusedError if the stored node contradicts options, or a ConfigurationError.
func Run(parent context.Context, options Options) error {
	options.Stores = max(options.Stores, 1)
	survey, err := newSurveyor(options)
	if err != nil {
		return err
	}

	ctx, stop := context.WithCancelCause(parent)
	defer stop(nil)
	options.RunID = cmp.Or(options.RunID, rand.Text())
	s := &server{options: options, survey: survey, stop: stop, workerHandovers: newWorkerHandoverTimer(), elected: make(chan struct{})}
	s.metrics, s.relays = newMetrics(s), newNetworkRelays(options.Catalog)
	defer s.relays.closeConnections()
	options.Catalog.RegisterHandlers = s.relays.registerHandler
	s.polling.counts, options.Catalog.ListClients = map[string]int{}, s.polling.listNames
	s.membersFile.path, options.Catalog.Watch = options.MembersPath, catalog.Watch{Key: metadataKey, Apply: s.membersFile.applyMetadata}
	s.membersFile.names.Store(new(s.membersFile.readNames()))
	options.Catalog.ListStoreNames = s.membersFile.getNames
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { s.membersFile.pollNames(groupContext); return nil })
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
	if mismatch, isMismatch := errors.AsType[*segmentSizeError](err); isMismatch {
		s.storedSegmentSize = mismatch.stored
	}
	_, isMisconfigured := errors.AsType[*ConfigurationError](err)
	if _, isRefused := errors.AsType[*transport.RefusedError](err); isRefused || isMisconfigured {
		s.stop(err)
	} else if ctx.Err() == nil {
		slog.Warn("leadership ended", "error", err)
	}
	return err
}

func (s *server) setLeader(l *leader) {
	s.leaderMutex.Lock()
	defer s.leaderMutex.Unlock()
	if s.leader = l; l != nil {
		close(s.elected)
	} else {
		s.elected = make(chan struct{})
	}
}

func (s *server) getLeader() (*leader, <-chan struct{}) {
	s.leaderMutex.Lock()
	defer s.leaderMutex.Unlock()
	return s.leader, s.elected
}

func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	transport.HandleAwaitLeadership(mux, func(ctx context.Context, clientName string) error {
		l, elected := s.getLeader()
		if l == nil && clientName != "" {
			s.polling.addRequests(clientName, 1)
			defer time.AfterFunc(pollGap, func() { s.polling.addRequests(clientName, -1) })
		}
		select {
		case <-elected:
			return nil
		case <-ctx.Done():
			return errNotLeader
		}
	})
	handleSession(s, mux, protocol.WorkerSessionProcedure, func(l *leader) workerSessionFunc { return l.workers.runSession })
	handleSession(s, mux, protocol.StoreSessionProcedure, func(l *leader) storeSessionFunc { return l.runStoreSession })
	handleSession(s, mux, protocol.ConfirmSessionProcedure, func(l *leader) confirmSessionFunc { return l.fence.runSession })
	handleCall(s, mux, protocol.GetWatermarkProcedure, (*leader).getWatermark)
	handleCall(s, mux, protocol.GetStatusProcedure, (*leader).getStatus)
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
	confirmSessionFunc               = sessionFunc[protocol.ConfirmReport, protocol.ConfirmCommand]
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

// listCoordinators returns recovery.Config.Coordinators. Each run of sync has new addresses, and locks out the previous one.
func (o *Options) listCoordinators() (addresses []string) {
	if !o.IsSupervised {
		for _, peer := range o.Catalog.Peers {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

// defaultRemoteLevel balances the workers' starts against the stores' cores; see journal/deep-levels.md.
const defaultRemoteLevel = 7

// getRemoteLevel returns protocol.Settings.RemoteLevel. Only an engine that executes knows ahead which entries a ledger reads.
func (o *Options) getRemoteLevel() int {
	if !o.ReadThrough || !engine.Executes(o.Engine) || o.RemoteLevel == bucketlist.LevelCount {
		return 0
	}
	return cmp.Or(o.RemoteLevel, defaultRemoteLevel)
}
