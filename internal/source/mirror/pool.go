// Package mirror fetches archive files from untrusted mirrors. A [Pool]
// balances requests by measured speed, verifies each file, fails over, hedges
// stalled requests and resumes interrupted transfers.
//
// Only a 404 or a failed verification is a definite answer. Every other failure
// is transient and is retried until the transient timeout. Credentials in
// mirror URLs appear in no error or statistic.
package mirror

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// Defaults for zero values in the configuration.
const (
	DefaultTransientTimeout = 5 * time.Minute
	DefaultMaxConcurrency   = 64
	// DefaultMaxBucketMiB is over twice the largest bucket in docs/sizing.md.
	DefaultMaxBucketMiB = 32 << 10
)

// Config is the part of a pool that can change while it runs.
type Config struct {
	// Mirrors are http, https or file URLs, or directory paths. Of several
	// with the same URL apart from credentials, the first is used.
	Mirrors []protocol.MirrorConfig
	// TransientTimeout is how long a file may fail without a definite answer.
	TransientTimeout time.Duration
	// ReadAheadBytes bounds the pieces of buckets that wait for their consumers. It is read only by NewPool, and is at least 16 MiB.
	ReadAheadBytes int64
	// GetFreeBytes, if not nil, returns the free space of the disk on which consumers store buckets. It is read only by NewPool.
	GetFreeBytes func() (uint64, error)
	// SpoolDirectory is on that disk, and holds the second transfer of a race. The default is os.TempDir. It is read only by NewPool.
	SpoolDirectory string
	// OnRejection, if not nil, is called for each of the first protocol.MaxRejectedFiles
	// rejected files of a mirror. It must not block or call the pool.
	OnRejection func()
}

// Pool fetches files from a set of mirrors. It is safe for concurrent use and
// implements engine.Source. Callers provide the concurrency; requests beyond
// the mirrors' caps wait in arrival order.
type Pool struct {
	client         *http.Client
	readAheadSlots *semaphore.Weighted
	// urgentStripeCount is the number of urgent files that are being read in pieces.
	urgentStripeCount atomic.Int32
	// largeRecords bounds the bytes of the large records that are not verified yet.
	largeRecords   *semaphore.Weighted
	getFreeBytes   func() (uint64, error)
	spoolDirectory string

	// lifetime bounds the background reads of root state files.
	lifetime context.Context
	cancel   context.CancelFunc

	// mutex guards the fields below, every mirror, and the answers of every fetch.
	mutex            sync.Mutex
	mirrors          []*mirror
	hasCloneSource   bool
	transientTimeout time.Duration
	queue            []*fetch // waiting for a connection slot
	typicalBytes     map[archive.Category]float64
	highestVerified  chain.Sequence // checkpoint, from any mirror
	hedging          hedgePolicy
}

// NewPool returns a pool. It sends no request.
func NewPool(config Config) (*Pool, error) {
	pool := &Pool{client: newHTTPClient(), readAheadSlots: semaphore.NewWeighted(max(config.ReadAheadBytes/pieceBytes, minReadAheadPieces)), typicalBytes: make(map[archive.Category]float64)}
	pool.largeRecords, pool.getFreeBytes = semaphore.NewWeighted(archive.LargeLedgerBytes), config.GetFreeBytes
	pool.spoolDirectory = config.SpoolDirectory
	if err := pool.Configure(config); err != nil {
		return nil, err
	}
	pool.lifetime, pool.cancel = context.WithCancel(context.Background())
	return pool, nil
}

// Configure replaces the configuration, for waiting fetches too. Mirrors that
// remain keep their statistics. On error nothing changes.
func (p *Pool) Configure(config Config) error {
	locations := make([]*location, len(config.Mirrors))
	for index, mirrorConfig := range config.Mirrors {
		location, err := parseLocation(mirrorConfig.URL)
		if err != nil {
			return err
		}
		if mirrorConfig.MaxConcurrency < 0 || !(mirrorConfig.MaxMbitPerSecond >= 0) {
			return fmt.Errorf("mirror %s: max_concurrency=%d and max_mbit_s=%g must not be negative",
				location.name, mirrorConfig.MaxConcurrency, mirrorConfig.MaxMbitPerSecond)
		}
		if mirrorConfig.MaxBucketMiB < 0 || int64(mirrorConfig.MaxBucketMiB) > archive.MaxBucketBytes>>20 {
			return fmt.Errorf("mirror %s: max_bucket_mb is %d, expected at most %d",
				location.name, mirrorConfig.MaxBucketMiB, archive.MaxBucketBytes>>20)
		}
		locations[index] = location
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var mirrors []*mirror
	largestBucketMiB := DefaultMaxBucketMiB
	for _, mirrorConfig := range config.Mirrors {
		largestBucketMiB = max(largestBucketMiB, mirrorConfig.MaxBucketMiB)
	}
	for index, location := range locations {
		hasName := func(m *mirror) bool { return m.name == location.name }
		if slices.ContainsFunc(mirrors, hasName) {
			continue
		}
		if existing := slices.IndexFunc(p.mirrors, hasName); existing >= 0 {
			mirrors = append(mirrors, p.mirrors[existing])
		} else {
			mirrors = append(mirrors, newMirror(location.name))
		}
		mirrorConfig := config.Mirrors[index]
		if mirrorConfig.IsCloneSource { // Its URL takes no options.
			mirrorConfig.MaxBucketMiB = largestBucketMiB
		}
		mirrors[len(mirrors)-1].configure(location, mirrorConfig)
		mirrors[len(mirrors)-1].onRejection = config.OnRejection
	}
	p.mirrors, p.hasCloneSource = mirrors, slices.ContainsFunc(mirrors, func(m *mirror) bool { return m.isCloneSource })
	if p.transientTimeout = config.TransientTimeout; p.transientTimeout <= 0 {
		p.transientTimeout = DefaultTransientTimeout
	}
	p.dispatchQueue()
	return nil
}

// GetTransientTimeout returns how long a file may fail without a definite answer.
func (p *Pool) GetTransientTimeout() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.transientTimeout
}

// Close closes idle connections and ends background requests. Fetches end with their own contexts.
func (p *Pool) Close() {
	p.cancel()
	p.client.CloseIdleConnections()
}

// GetStats returns the cumulative statistics of the configured mirrors, in configuration order.
func (p *Pool) GetStats() []protocol.MirrorStats {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stats := make([]protocol.MirrorStats, len(p.mirrors))
	for index, m := range p.mirrors {
		stats[index] = m.stats
		stats[index].Requests, stats[index].BytesFetched = m.requestCount.Load(), m.bytesFetched.Load()
		stats[index].DemandMbitPerSecond = m.bandwidth.getDemand()
		stats[index].RequestUse = p.getRequestUse(m, time.Now())
		stats[index].RejectedFiles = slices.Clone(m.stats.RejectedFiles)
	}
	return stats
}
