// Package store runs the store role. A store holds segments, reports them to
// the leading coordinator, is a member of the consensus,
// supplies snapshots to workers, and answers queries for the whole
// cluster through package reader. docs/format.md describes its directory.
package store

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/consensus"
	"ledgersync/internal/migration"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/replication"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Defaults of Options.
const (
	DefaultCacheBytes          = 512 << 20
	DefaultScrubBytesPerSecond = 32 << 20
	DefaultScrubInterval       = 20 * time.Second
)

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
	s, err := openServer(ctx, options, watchdog, directory, leader)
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
	s.background.Go(func() { s.member.followRecord(ctx, s.reader.ApplyRecord) })
	s.background.Go(func() {
		replica := replication.Open(replication.Options{
			FS: options.FS, Directory: options.Directory, NodeID: options.NodeID, Name: options.Name, Zone: options.Zone,
		})
		replica.Follow(ctx, leader, s.member.getCommittedRecord)
	})
	s.startMaintenance()
	<-ctx.Done()
	return group.Wait()
}
