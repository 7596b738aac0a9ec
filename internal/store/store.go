// Package store runs the store role. A store holds segments, reports them to
// the leading coordinator, persists the watermark as the backstop of the
// catalog, supplies snapshots to workers, and answers queries for the whole
// cluster through package reader. docs/format.md describes its directory.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/coreslot"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/statefile"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// Defaults of Options.
const (
	DefaultCacheBytes          = 512 << 20
	DefaultScrubBytesPerSecond = 32 << 20
	DefaultScrubInterval       = 20 * time.Second
)

const bucketCacheDirectoryName = "bucket-cache"

// admissionTimeout is how long a starting store delays its clients, so that a running leader can refuse its directory first.
const admissionTimeout = time.Second

// preloadDivisor limits the index data that a start reads into the page cache to an eighth of the memory.
const preloadDivisor = 8

const defaultRequestMemoryBytes = 128 << 20

// Options configures a store. A zero limit means its default.
type Options struct {
	Name      string // unique among the stores
	Directory string // created if absent
	// AdmissionDirectory, if not empty, is a directory outside Directory for a copy of the admission file. It is created if absent.
	AdmissionDirectory string
	// Listener is the internal endpoint. Run closes it.
	Listener net.Listener
	// Address is the host:port at which other processes reach Listener. It defaults to Listener's own.
	Address      string
	Coordinators []string // host:port
	Credentials  *transport.Credentials
	// ServeQueries, if not nil, runs beside the store until its context ends. An error stops the store.
	// cloneHandler serves clonesource.PathPrefix, and leaves authentication to the caller.
	ServeQueries func(ctx context.Context, source *reader.Reader, cloneHandler http.Handler) error
	// QueryPort is the port of the query endpoint if other machines reach it at the host of Address, and otherwise 0.
	QueryPort int
	// BackupLocations holds the directories and S3 prefixes that a client may have this store upload a backup to.
	BackupLocations []string
	// Registerer, if not nil, receives the store's metrics.
	Registerer prometheus.Registerer
	// FS defaults to vfs.OS.
	FS vfs.FS

	CacheBytes          int64 // of decompressed ledgers in memory
	RequestMemoryBytes  int64 // of the reads of other stores, and separately of deep checks and of workers' reads of meta
	BucketCacheBytes    int64 // of the buckets that workers query or load, on disk
	ScrubBytesPerSecond int64
	ScrubInterval       time.Duration // between two passes of the scrub
	DiskTimeout         time.Duration // of one write; the default is diskTimeout
	LocateTimeout       time.Duration // that of reader.Options
}

// DirectoryInfo is what a store's directory states about itself.
type DirectoryInfo struct {
	Identity *protocol.Identity // nil if the directory is new or absent
	Record   protocol.Record
}

// ReadDirectory reads the identity and the record of a store's directory, which
// may be in use. It modifies nothing. An unknown format version is an error.
func ReadDirectory(directory string) (DirectoryInfo, error) {
	identity, err := statefile.ReadIdentity(vfs.OS{}, directory)
	if err != nil {
		return DirectoryInfo{}, err
	}
	state, err := statefile.ReadState(vfs.OS{}, directory)
	if err != nil && !errors.Is(err, statefile.ErrRecordDamaged) { // the store treats it as empty too
		return DirectoryInfo{}, err
	}
	return DirectoryInfo{Identity: identity, Record: state.Record}, nil
}

// server is a running store.
type server struct {
	options Options
	ctx     context.Context // ends when the store stops
	logger  *slog.Logger
	metrics *metrics

	record       *statefile.RecordFile
	digests      *statefile.DigestLog
	reader       *reader.Reader
	client       *storeclient.Client
	bucketCache  *bucketcache.Cache
	mirrors      mirrorSource
	credits      creditPool
	cores        *coreslot.Pool
	productions  singleflight.Group // of objects, by ID
	answers      singleflight.Group // by bucket and query
	problems     problemList
	problemCount atomic.Uint64
	replicaCount atomic.Int32 // 0 until the first settings
	copies       *copyQueue
	mergeProver  atomic.Pointer[mergeProver] // set before segments
	// metaMemory is not the budget of peers, since a request for stitched meta reads from them.
	metaMemory *admission.Budget
	// relayedSources holds the clonesource.Source of each URL that a worker has asked for.
	relayedSources sync.Map
	cloneHandler   http.Handler
	found          atomic.Pointer[clonesource.Directory]
	// hasSetAside is true if found lacks a file of its directory.
	hasSetAside atomic.Bool
	// replicatedLedger is the latest protocol.StoreCommand.Replicated of the session.
	replicatedLedger atomic.Uint32

	admissionWrite retriedWrite
	admission      *statefile.AdmissionFile          // used only through admissionWrite once segments is set
	isRefused      bool                              // used only by applyCommand; true from a refusal until an admission
	identity       atomic.Pointer[protocol.Identity] // nil while the directory has none
	// wasAdmitted is protocol.StoreHello.WasAdmitted.
	wasAdmitted atomic.Bool
	// segments is nil until this or an earlier run has been admitted to the node; hasIdentity is then closed.
	segments    atomic.Pointer[segmentstore.Store]
	hasIdentity chan struct{}
	// wakeSession makes the session send a report at once.
	wakeSession wait.Signal
	// receivedCommand is notified once a leader has said whether the directory is of its node.
	receivedCommand wait.Signal
	// background is the goroutines that commands start.
	background sync.WaitGroup
	// requestGate is read-locked by each request, so that none outlives Run.
	requestGate sync.RWMutex
}

// Run runs a store until ctx ends, and then returns nil. It fails with
// vfs.ErrLocked if the directory is in use, statefile.ErrUnknownVersion if it has
// another format, and a transport.RefusedError if its identity is not the cluster's.
func Run(ctx context.Context, options Options) error {
	defer options.Listener.Close()
	options.Address = cmp.Or(options.Address, options.Listener.Addr().String())
	options.CacheBytes = cmp.Or(options.CacheBytes, DefaultCacheBytes)
	options.ScrubBytesPerSecond = cmp.Or(options.ScrubBytesPerSecond, DefaultScrubBytesPerSecond)
	options.RequestMemoryBytes = cmp.Or(options.RequestMemoryBytes, defaultRequestMemoryBytes)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, DefaultScrubInterval)
	if options.FS == nil {
		options.FS = vfs.OS{}
	}
	if err := run(ctx, options); err != nil {
		return fmt.Errorf("store %s in %s: %w", options.Name, options.Directory, err)
	}
	return nil
}

func run(ctx context.Context, options Options) error {
	if err := options.FS.MkdirAll(options.Directory); err != nil {
		return err
	}
	lock, err := options.FS.Lock(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	leader := transport.NewLeaderClient(options.Credentials, options.Coordinators)
	defer leader.Close()
	leader.ClientName = options.Name

	watchdog, admissionWatchdog := vfs.NewWatchdog(options.FS), vfs.NewWatchdog(options.FS) // AdmissionDirectory is on another volume.
	admissionWatchdog.SetTimeout(cmp.Or(options.DiskTimeout, diskTimeout), func() bool { return true })
	options.FS = watchdog
	group, ctx := errgroup.WithContext(ctx)
	s, err := openServer(ctx, options, leader, admissionWatchdog)
	if err != nil {
		return err
	}
	watchdog.SetTimeout(cmp.Or(options.DiskTimeout, diskTimeout), s.reader.HasPeers) // The only store has none that could take its uploads.
	defer s.close()
	group.Go(func() error { return transport.Serve(ctx, options.Listener, options.Credentials, s.newHandler()) })
	group.Go(func() error { return transport.RunSessions(ctx, leader, protocol.StoreSessionProcedure, s.newSession) })
	group.Go(func() error {
		return transport.RunSessions(ctx, leader, protocol.ConfirmSessionProcedure, s.newConfirmSession)
	})
	if options.ServeQueries != nil {
		group.Go(func() error {
			select {
			case <-s.receivedCommand:
			case <-ctx.Done():
			case <-time.After(admissionTimeout):
			}
			return options.ServeQueries(ctx, s.reader, s.cloneHandler)
		})
	}
	s.startMaintenance()
	<-ctx.Done()
	return group.Wait()
}

func openServer(ctx context.Context, options Options, leader *transport.LeaderClient, admissionFS vfs.FS) (*server, error) {
	s := &server{
		options: options, ctx: ctx, logger: slog.With("store", options.Name), client: storeclient.New(options.Credentials),
		hasIdentity: make(chan struct{}), wakeSession: wait.NewSignal(), receivedCommand: wait.NewSignal(), copies: newCopyQueue(),
		metaMemory: admission.NewBudget(options.RequestMemoryBytes),
		cores:      coreslot.NewPool(machine.GetCoreCount()), credits: creditPool{capacityBytes: creditBytesPerCore * int64(machine.GetCoreCount())},
	}
	identity, err := statefile.ReadIdentity(options.FS, options.Directory)
	if err != nil {
		return nil, err
	}
	if s.record, err = statefile.OpenRecordFile(options.FS, options.Directory); errors.Is(err, statefile.ErrRecordDamaged) {
		s.reportDiskError(err)
	} else if err != nil {
		return nil, err
	}
	s.cloneHandler = s.newCloneHandler(leader)
	if err := s.openFound(identity == nil && err == nil && s.record.GetState().Record.Epoch == 0); err != nil {
		return nil, err
	}
	s.digests, err = statefile.OpenDigestLog(options.FS, options.Directory)
	if _, isUnreadable := vfs.FindUnreadablePath(err); isUnreadable {
		s.reportDiskError(err)
	} else if err != nil {
		return nil, err
	}
	s.bucketCache = bucketcache.New(bucketcache.Options{
		Directory: filepath.Join(options.Directory, bucketCacheDirectoryName), CapacityBytes: getBucketCacheBytes(&options), Cores: s.cores, ReportDamage: s.reportDiskError,
	})
	s.reader = reader.New(reader.Options{
		Name: options.Name, Credentials: options.Credentials, Leader: leader, Digests: s.digests, Record: s.record, PeerMemoryBytes: options.RequestMemoryBytes,
		CacheBytes: options.CacheBytes, CheckCache: s.bucketCache.Scrub, FS: options.FS, Directory: options.Directory, LocateTimeout: options.LocateTimeout,
	})
	// These let the store serve stitched data before it reaches a leader.
	state := s.record.GetState()
	s.reader.RaiseReportedLedger(state.Reported)
	var members []protocol.StoreInfo
	for _, member := range state.Record.Members {
		members = append(members, protocol.StoreInfo{Member: member, Connected: true})
	}
	s.reader.SetStores(members)

	s.identity.Store(identity)
	s.admission = statefile.OpenAdmissionFile(options.FS, options.Directory, options.Credentials.KeyPEM, options.Coordinators)
	if options.AdmissionDirectory != "" {
		s.admission.AddCopyDirectory(admissionFS, options.AdmissionDirectory)
	}
	if s.metrics, err = registerMetrics(s); err == nil {
		err = s.openAdmittedDirectory()
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// close requires that no session runs.
func (s *server) close() {
	s.reader.Close()
	s.bucketCache.Close()
	s.requestGate.Lock()
	defer s.requestGate.Unlock()
	s.background.Wait()
	s.flushState()
	if segments := s.segments.Load(); segments != nil {
		s.reportDiskError(segments.Close())
	}
	s.client.Close()
	s.mirrors.close()
}

func (s *server) requestReport() { s.wakeSession.Notify() }
