// Package bucketserver supplies the deep buckets of snapshots to workers. It loads a bucket into the store's cache
// from a segment, a peer, a merge or a mirror, answers lookups in it, and encodes it as an object.
package bucketserver

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"resenje.org/singleflight"

	"ledgersync/internal/platform/coreslot"
	"ledgersync/internal/platform/machine"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/credit"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	cacheDirectoryName = "bucket-cache"
	// IdleTimeout is when a cached bucket should be evicted. By then segments usually have it.
	IdleTimeout = 30 * time.Minute
)

// Options configures a Server.
type Options struct {
	Context   context.Context // ends when the store stops
	Logger    *slog.Logger
	Address   string // of the store's internal endpoint
	FS        vfs.FS
	Directory string // the store's directory
	// CacheBytes is the capacity of the cache on disk, or 0 for a share of the free space.
	CacheBytes int64

	Segments *segmentstore.Future
	Reader   *reader.Reader
	Client   *storeclient.Client
	Credits  *credit.Pool

	// GetBlockage is that of the store's vfs.Watchdog.
	GetBlockage func() (since time.Time, err error)
	// ReportDamage receives the errors of damaged files of the cache.
	ReportDamage func(error)
	// HandlePutError receives the result of each write of an object, and returns it.
	HandlePutError func(error) error
	// CountQuery is called for each batch of lookups.
	CountQuery func()
}

// Server is the bucket routes of one store. It is safe for concurrent use.
type Server struct {
	Cache *bucketcache.Cache

	options       Options
	mirrors       mirrorSource
	cores         *coreslot.Pool
	lookupCores   *coreslot.Pool
	objectTasks   objectTaskTable
	answers       singleflight.Group[string, []byte] // by bucket and query
	mergedReplies *lru.Cache[string, []byte]
}

// New returns a server that asks no mirror before ApplySettings.
func New(options Options) *Server {
	coreCount := machine.GetCoreCount()
	s := &Server{
		options: options, cores: coreslot.NewPool(coreCount), lookupCores: coreslot.NewPool(coreCount),
		objectTasks: objectTaskTable{tasks: map[objectTaskKey]*objectTask{}},
	}
	s.mergedReplies, _ = lru.New[string, []byte](mergedReplyCount) // fails only for a size below 1
	s.Cache = bucketcache.New(bucketcache.Options{
		Directory: filepath.Join(options.Directory, cacheDirectoryName), CapacityBytes: getCacheBytes(&options),
		Context: options.Context, Cores: s.cores, StreamCount: coreCount, ReportDamage: options.ReportDamage,
	})
	return s
}

// getCacheBytes returns the capacity of the cache. The buckets that running chunks query grow with the node, as the disk must.
func getCacheBytes(options *Options) int64 {
	const minDefaultBytes, diskDivisor = 32 << 30, 8
	freeBytes, _ := options.FS.GetFreeBytes(options.Directory) // The minimum applies if it is unknown.
	return cmp.Or(options.CacheBytes, max(minDefaultBytes, int64(freeBytes/diskDivisor)))
}

// RegisterHandlers adds the routes of buckets, and of the production of their objects, to mux.
func (s *Server) RegisterHandlers(mux *http.ServeMux) {
	const bucketPath, objectPath = storeclient.BucketsPath + "/{hash}", storeclient.ObjectsPath + "/{id}"
	storehttp.Register(mux, map[string]storehttp.Handler{
		"GET " + bucketPath:                              s.handleBucket,
		"POST " + bucketPath:                             s.handleBucketQuery,
		"POST " + bucketPath + storeclient.RaceSuffix:    s.handleBucketRace,
		"POST " + bucketPath + storeclient.CheckSuffix:   s.handleBucketCheck,
		"POST " + storeclient.MergedQueryPath:            s.handleMergedQuery,
		"POST " + objectPath:                             s.handleObjectProduction,
		"POST " + objectPath + storeclient.RaceSuffix:    s.handleObjectRace,
		"POST " + objectPath + storeclient.ReleaseSuffix: s.handleObjectRelease,
		"GET " + objectPath + storeclient.ProducedSuffix: s.handleProducedObject,
		"GET " + objectPath + storeclient.ProgressSuffix: s.handleObjectProgress,
	})
}

// ApplySettings configures the mirrors. After an error none is asked. It is not safe for concurrent use with itself.
func (s *Server) ApplySettings(settings *protocol.Settings) error {
	return s.mirrors.configure(settings, &s.options)
}

// SetStores supplies protocol.StoreState.Stores, which locates the inputs of a merge.
func (s *Server) SetStores(stores []protocol.StoreInfo) { s.mirrors.stores.Store(&stores) }

// GetMirrorStats returns the statistics of the read-through fetches, or nil if there were none.
func (s *Server) GetMirrorStats() []protocol.MirrorStats { return s.mirrors.getStats() }

// Close waits for the objects that are being written. Options.Context must have ended, Cache be closed, and every request have returned.
func (s *Server) Close() {
	s.objectTasks.running.Wait()
	s.mirrors.close()
}
