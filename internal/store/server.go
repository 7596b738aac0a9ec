package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/bucketserver"
	"ledgersync/internal/store/cloneserver"
	"ledgersync/internal/store/credit"
	"ledgersync/internal/store/mergeproof"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// server is a running store. It connects the parts, which each have their own state.
type server struct {
	options  Options
	ctx      context.Context // ends when the store stops
	logger   *slog.Logger
	metrics  *metrics
	problems *problemList

	watchdog  *vfs.Watchdog // options.FS
	directory *nodestate.Directory
	initial   nodestate.Snapshot // of directory at the start
	digests   *statefile.DigestLog
	found     *foundFiles
	segments  *segmentstore.Future
	openMutex wait.Mutex // held by acceptIdentity
	// mergeProver and converter are set before segments has its store.
	mergeProver *mergeproof.Prover
	converter   *segmentstore.Converter

	member    *membership
	reader    *reader.Reader
	replicas  *replicaChecker
	client    *storeclient.Client
	credits   *credit.Pool
	copies    *copyQueue
	transfers *transferServer
	buckets   *bucketserver.Server
	clones    *cloneserver.Server
	relay     *sourceRelay

	// wakeSession makes the session send a report at once.
	wakeSession wait.Signal
	// minContentGeneration is that of protocol.StoreReport.
	minContentGeneration atomic.Uint64
	// background is the goroutines that commands start.
	background  sync.WaitGroup
	requestGate requestGate
}

func openServer(
	ctx context.Context, options Options, watchdog *vfs.Watchdog, directory *nodestate.Directory, leader *transport.LeaderClient,
) (*server, error) {
	s := &server{
		watchdog: watchdog,
		options:  options, ctx: ctx, logger: slog.With("store", options.Name), client: storeclient.New(options.Credentials),
		directory: directory, initial: directory.GetSnapshot(), segments: segmentstore.NewFuture(options.Name),
		wakeSession: wait.NewSignal(), copies: newCopyQueue(), credits: credit.NewPool(machine.GetCoreCount()),
	}
	s.problems = &problemList{storeName: options.Name, logger: s.logger, wakeSession: s.wakeSession}
	for _, err := range directory.ListDamage() {
		s.problems.reportDiskError(err)
	}
	if err := s.openFound(); err != nil {
		return nil, err
	}
	if err := s.openDigests(); err != nil {
		return nil, err
	}
	s.metrics = newMetrics()
	s.member = newMembership(&options, directory, s.logger, s.problems)
	s.reader = s.newReader(leader)
	s.replicas = &replicaChecker{reader: s.reader}
	s.createServers(leader)
	if err := registerMetrics(s); err != nil {
		s.close()
		return nil, err
	}
	if s.initial.Chain == nil { // acceptIdentity opens the segments.
		return s, nil
	}
	if err := s.openSegments(*s.initial.Chain); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *server) openFound() error {
	s.found = &foundFiles{
		fileSystem: s.options.FS, storeDirectory: s.options.Directory, segments: s.segments, logger: s.logger, problems: s.problems,
	}
	if s.directory.IsNew() {
		if err := s.found.setAsideSegments(); err != nil {
			return err
		}
	}
	s.found.listFiles(s.ctx)
	return nil
}

func (s *server) openDigests() (err error) {
	s.digests, err = statefile.OpenDigestLog(s.options.FS, s.options.Directory)
	if _, isUnreadable := vfs.FindUnreadablePath(err); isUnreadable {
		s.problems.reportDiskError(err)
		return nil
	}
	if s.directory.GetSnapshot().WriteCount == 0 {
		s.digests.Clear() // Without a record, nothing shows that they are this node's.
	}
	return err
}

func (s *server) newReader(leader *transport.LeaderClient) *reader.Reader {
	options := &s.options
	return reader.New(reader.Options{
		NodeID: options.NodeID, Name: options.Name, Credentials: options.Credentials, Leader: leader, Group: reportingGroup{s.member},
		FS: options.FS, Directory: options.Directory, State: s.directory, Digests: s.digests,
		PeerMemoryBytes: options.RequestMemoryBytes, CacheBytes: options.CacheBytes, TakeCredit: s.credits.TakePriorityCredit,
		CheckCache: func(ctx context.Context, sink io.Writer) error { return s.buckets.Cache.Scrub(ctx, sink) },
		ObserveWait: func(kind reader.Wait, duration time.Duration) {
			s.metrics.readWaits.WithLabelValues(string(kind)).Observe(duration.Seconds())
		},
	})
}

// createServers creates the parts that answer requests.
func (s *server) createServers(leader *transport.LeaderClient) {
	options := &s.options
	s.transfers = &transferServer{
		ctx: s.ctx, member: s.member, segments: s.segments, credits: s.credits,
		client: s.client, metrics: s.metrics, handlePutError: s.handlePutError,
	}
	s.buckets = bucketserver.New(bucketserver.Options{
		Context: s.ctx, Logger: s.logger, Address: options.Address,
		FS: options.FS, Directory: options.Directory, CacheBytes: options.BucketCacheBytes,
		Segments: s.segments, Reader: s.reader, Client: s.client, Credits: s.credits,
		GetBlockage:  s.watchdog.GetBlockage,
		ReportDamage: s.problems.reportDiskError, HandlePutError: s.handlePutError, CountQuery: s.metrics.bucketQueries.Inc,
	})
	s.clones = cloneserver.New(s.ctx, cloneserver.Options{
		Name: options.Name, Address: options.Address, Directory: options.Directory, Credentials: options.Credentials,
		BackupLocations: options.BackupLocations, Segments: s.segments, Reader: s.reader, Leader: leader,
	})
	s.relay = &sourceRelay{storeName: options.Name, found: s.found, history: &nodeHistory{reader: s.reader}}
}

// newHandler returns the handler of the internal port.
func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	s.member.RegisterHandler(mux)
	s.reader.RegisterHandlers(mux)
	s.transfers.registerHandlers(mux)
	s.buckets.RegisterHandlers(mux)
	s.clones.RegisterHandlers(mux)
	mux.Handle("POST "+clonesource.RelayPath, s.relay)
	history := &historyServer{reader: s.reader, metaMemory: admission.NewBudget(s.options.RequestMemoryBytes)}
	history.registerHandlers(mux)
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		hasEntered := s.requestGate.enter()
		if !hasEntered {
			storeclient.WriteError(response, fmt.Errorf("store %s is stopping", s.options.Name))
			return
		}
		defer s.requestGate.leave()
		mux.ServeHTTP(response, request)
	})
}

// handlePutError reports a conflict or a full disk, and returns err.
func (s *server) handlePutError(err error) error {
	if conflict, isConflict := errors.AsType[*segmentstore.ConflictError](err); isConflict {
		s.logger.Error("segment refused", "error", err)
		s.problems.addConflict(conflict.Range)
	} else if errors.Is(err, storeclient.ErrDiskFull) {
		s.buckets.Cache.EvictIdle(0)
		s.requestReport()
	}
	return err
}

// close requires that no session runs. Everything that writes a segment or an object ends before the segments close.
func (s *server) close() {
	s.reader.Close()
	s.buckets.Cache.Close()
	s.requestGate.close()
	s.background.Wait()
	s.buckets.Close()
	s.flushState()
	if segments := s.segments.GetStore(); segments != nil {
		s.problems.reportDiskError(segments.Close())
	}
	s.client.Close()
}

func (s *server) requestReport() { s.wakeSession.Notify() }
