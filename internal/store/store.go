// Package store runs the store role. A store holds segments, reports them to
// the leading coordinator, is a member of the consensus,
// supplies snapshots to workers, and answers queries for the whole
// cluster through package reader. docs/format.md describes its directory.
package store

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"resenje.org/singleflight"

	"ledgersync/internal/consensus"
	"ledgersync/internal/migration"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/platform/admission"
	"ledgersync/internal/platform/coreslot"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/replication"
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

// joinTimeout is how long a starting store delays its clients, so that a running node can first
// refuse the directory of another node that was given the same node_id.
const joinTimeout = 4 * protocol.HeartbeatInterval

// preloadDivisor limits the index data that a start reads into the page cache to an eighth of the memory.
const preloadDivisor = 8

const defaultRequestMemoryBytes = 128 << 20

// Options configures a store. A zero limit means its default.
type Options struct {
	NodeID    string // node_id
	Name      string // unique among the stores
	Zone      string // may be empty
	Directory string // created if absent
	// Listener is the internal endpoint. Run closes it.
	Listener net.Listener
	// Address is the host:port at which other processes reach Listener. It defaults to Listener's own.
	Address      string
	Coordinators []string // host:port
	Credentials  *transport.Credentials
	// ListenForQueries, if not nil, opens the query port. Run calls it only once the store can answer, so that until then
	// clients are refused and use another store, instead of waiting in the accept queue. Run closes the listener.
	ListenForQueries func() (net.Listener, error)
	// ServeQueries, if not nil, runs beside the store until its context ends. An error stops the store. listener is
	// nil without ListenForQueries. cloneHandler serves clonesource.PathPrefix, and leaves authentication to the caller.
	ServeQueries func(ctx context.Context, listener net.Listener, source *reader.Reader, cloneHandler http.Handler) error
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

	// NewMember, if not nil, replaces consensus.New. It is for tests.
	NewMember func(consensus.Options) GroupMember
}

// server is a running store.
type server struct {
	options Options
	ctx     context.Context // ends when the store stops
	logger  *slog.Logger
	metrics *metrics

	directory   *nodestate.Directory
	initial     nodestate.Snapshot // of directory at the start
	member      GroupMember
	digests     *statefile.DigestLog
	reader      *reader.Reader
	client      *storeclient.Client
	bucketCache *bucketcache.Cache
	mirrors     mirrorSource
	credits     creditPool
	cores       *coreslot.Pool
	lookupCores *coreslot.Pool
	objectTasks objectTaskTable
	answers     singleflight.Group[string, []byte] // by bucket and query

	mergedReplies *lru.Cache[string, []byte]
	problems      problemList
	problemCount  atomic.Uint64
	replicaCount  atomic.Int32 // 0 until the first settings
	copies        *copyQueue
	mergeProver   atomic.Pointer[mergeProver] // set before segments
	converter     *segmentstore.Converter     // likewise
	// metaMemory is not the budget of peers, since a request for stitched meta reads from them.
	metaMemory *admission.Budget
	// relayedSources holds the clonesource.Source of each URL that a worker has asked for.
	relayedSources sync.Map
	// cloneSourceURLs is protocol.Settings.CloneSources, or nil before the first settings.
	cloneSourceURLs atomic.Pointer[[]string]
	cloneHandler    http.Handler
	queryPort       atomic.Int32 // the getPublicPort of the query listener, or 0 before it is open
	found           atomic.Pointer[clonesource.Directory]
	// hasSetAside is true if found lacks a file of its directory.
	hasSetAside atomic.Bool
	// replicatedLedger is the latest protocol.StoreState.Replicated of the session.
	replicatedLedger atomic.Uint32

	// epoch is the highest that the store has seen committed since its start.
	epoch atomic.Uint64
	// hasRecord is closed once the store has seen a committed record.
	hasRecord        chan struct{}
	hasRecordFailure atomic.Bool

	openMutex wait.Mutex // held by acceptIdentity
	// segments is nil until the store knows the identity of the node's data; hasIdentity is then closed.
	segments    atomic.Pointer[segmentstore.Store]
	hasIdentity chan struct{}
	// wakeSession makes the session send a report at once.
	wakeSession wait.Signal
	// background is the goroutines that commands start.
	background  sync.WaitGroup
	requestGate requestGate
}

// Run runs a store until ctx ends, and then returns nil. It fails with vfs.ErrLocked if the directory is in use,
// nodestate.ErrUnknownVersion if it has a later format, and an error for which migration.IsRefusal is true if it is another node's.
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
	watchdog := vfs.NewWatchdog(options.FS)
	options.FS = watchdog
	owner := nodestate.Owner{NodeID: options.NodeID, Role: consensus.RoleStore}
	directory, lock, err := migration.OpenDirectory(options.FS, options.Directory, owner)
	if err != nil {
		return err
	}
	defer lock.Close()
	leader := transport.NewLeaderClient(options.Credentials, options.Coordinators)
	defer leader.Close()

	group, ctx := errgroup.WithContext(ctx)
	s, err := openServer(ctx, options, directory, leader)
	if err != nil {
		return err
	}
	watchdog.SetTimeout(diskTimeout, s.reader.HasPeers) // The only store has none that could take its uploads.
	defer s.close()
	group.Go(func() error { return s.serveInternalPort(ctx) })
	group.Go(func() error { return s.member.Run(ctx) })
	group.Go(func() error { return s.openOnCommit(ctx) })
	group.Go(func() error { return transport.RunSessions(ctx, leader, protocol.StoreSessionProcedure, s.newSession) })
	if options.ServeQueries != nil {
		group.Go(func() error { return s.serveQueries(ctx) })
	}
	s.background.Go(func() { s.followRecord(ctx) })
	s.background.Go(func() {
		replica := replication.Open(replication.Options{
			FS: options.FS, Directory: options.Directory, NodeID: options.NodeID, Name: options.Name, Zone: options.Zone,
		})
		replica.Follow(ctx, leader, s.getCommittedRecord)
	})
	s.startMaintenance()
	<-ctx.Done()
	return group.Wait()
}

func openServer(ctx context.Context, options Options, directory *nodestate.Directory, leader *transport.LeaderClient) (*server, error) {
	stored, coreCount := directory.GetSnapshot(), machine.GetCoreCount()
	s := &server{
		options: options, ctx: ctx, logger: slog.With("store", options.Name), client: storeclient.New(options.Credentials),
		directory: directory, initial: stored,
		hasRecord: make(chan struct{}), hasIdentity: make(chan struct{}), wakeSession: wait.NewSignal(), copies: newCopyQueue(),
		metaMemory: admission.NewBudget(options.RequestMemoryBytes),
		cores:      coreslot.NewPool(coreCount), lookupCores: coreslot.NewPool(coreCount),
		credits: creditPool{capacityBytes: creditBytesPerCore * int64(coreCount)},
	}
	for _, err := range directory.ListDamage() {
		s.reportDiskError(err)
	}
	s.cloneHandler = s.newCloneHandler(leader)
	if err := s.openFound(directory.IsNew()); err != nil {
		return nil, err
	}
	if err := s.openDigests(); err != nil {
		return nil, err
	}
	s.member = s.newMember()
	s.mergedReplies, _ = lru.New[string, []byte](mergedReplyCount) // fails only for a size below 1
	s.bucketCache = bucketcache.New(bucketcache.Options{
		Directory: filepath.Join(options.Directory, bucketCacheDirectoryName), CapacityBytes: getBucketCacheBytes(&options),
		Context: ctx, Cores: s.cores, StreamCount: coreCount, ReportDamage: s.reportDiskError,
	})
	s.reader = reader.New(reader.Options{
		NodeID: options.NodeID, Name: options.Name, Credentials: options.Credentials, Leader: leader, Group: s.member,
		FS: options.FS, Directory: options.Directory, State: directory, Digests: s.digests, CheckCache: s.bucketCache.Scrub,
		PeerMemoryBytes: options.RequestMemoryBytes, CacheBytes: options.CacheBytes, TakeCredit: s.credits.takePriorityCredit,
		ObserveWait: func(kind reader.Wait, duration time.Duration) {
			s.metrics.readWaits.WithLabelValues(string(kind)).Observe(duration.Seconds())
		},
	})
	var err error
	s.metrics, err = registerMetrics(s)
	if err == nil && stored.Chain != nil {
		err = s.openSegments(*stored.Chain)
	}
	if err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *server) openDigests() (err error) {
	s.digests, err = statefile.OpenDigestLog(s.options.FS, s.options.Directory)
	if _, isUnreadable := vfs.FindUnreadablePath(err); isUnreadable {
		s.reportDiskError(err)
		return nil
	}
	if s.directory.GetSnapshot().WriteCount == 0 {
		s.digests.Clear() // Without a record, nothing shows that they are this node's.
	}
	return err
}

// close requires that no session runs.
func (s *server) close() {
	s.reader.Close()
	s.bucketCache.Close()
	s.requestGate.close()
	s.background.Wait()
	s.flushState()
	if segments := s.segments.Load(); segments != nil {
		s.reportDiskError(segments.Close())
	}
	s.client.Close()
	s.mirrors.close()
}

func (s *server) requestReport() { s.wakeSession.Notify() }
