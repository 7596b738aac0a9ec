package bucketserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"ledgersync/internal/platform/machine"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/wire/protocol"
)

// errNoSettings says nothing about a bucket, so the worker asks another store or waits.
var errNoSettings = errors.New("no coordinator has sent the mirrors yet")

// The pieces of buckets that are fetched ahead of their inflation take this share of the memory, up to a limit.
const (
	readAheadDivisor  = 32
	maxReadAheadBytes = 1 << 30
)

// mirrorSource fetches buckets for the read-through cache.
type mirrorSource struct {
	pool         atomic.Pointer[mirror.Pool] // nil until read-through is first enabled
	readThrough  atomic.Bool
	isConfigured atomic.Bool
	// remoteLevel is that of the settings, and stores the last list of a leader. They locate the inputs of a deep bucket.
	remoteLevel atomic.Int32
	stores      atomic.Pointer[[]protocol.StoreInfo]
}

// configure is not safe for concurrent use with itself.
func (m *mirrorSource) configure(settings *protocol.Settings, options *Options) (err error) {
	config := mirror.Config{Mirrors: settings.Mirrors, TransientTimeout: settings.TransientTimeout}
	config.ReadAheadBytes = min(machine.GetMemoryBytes()/readAheadDivisor, maxReadAheadBytes)
	config.SpoolDirectory = options.Directory
	config.GetFreeBytes = func() (uint64, error) { return options.FS.GetFreeBytes(options.Directory) }
	switch pool := m.pool.Load(); {
	case pool != nil:
		err = pool.Configure(config)
	case settings.ReadThrough:
		if pool, err = mirror.NewPool(config); err == nil {
			m.pool.Store(pool)
		}
	}
	m.readThrough.Store(settings.ReadThrough && err == nil)
	m.remoteLevel.Store(int32(settings.RemoteLevel))
	m.isConfigured.Store(true)
	return err
}

func (m *mirrorSource) isEnabled() bool { return m.readThrough.Load() }

func (m *mirrorSource) getStats() []protocol.MirrorStats {
	if pool := m.pool.Load(); pool != nil {
		return pool.GetStats()
	}
	return nil
}

func (m *mirrorSource) close() {
	if pool := m.pool.Load(); pool != nil {
		pool.Close()
	}
}

// fetchUnprovenState is a deeplevels.StateFunc.
func (m *mirrorSource) fetchUnprovenState(ctx context.Context, checkpoint chain.Sequence) (*archive.State, error) {
	if !m.isEnabled() {
		return nil, errNoSettings
	}
	return m.pool.Load().GetUnprovenState(ctx, checkpoint)
}

// fetchBucket calls consume with the content of one mirror's copy after another, until it has verified the hash.
func (m *mirrorSource) fetchBucket(ctx context.Context, hash chain.Hash, isUnproven bool, consume func(content io.Reader) error) error {
	if !m.isConfigured.Load() {
		return fmt.Errorf("fetch bucket %s: %w", hash, errNoSettings)
	}
	if !m.isEnabled() {
		return fmt.Errorf("fetch bucket %s: read-through is disabled", hash)
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	request := mirror.Request{File: archive.File{Category: archive.CategoryBucket, Bucket: hash}, IsUnproven: isUnproven}
	request.WrapBody = func(body io.Reader) io.Reader { return bucketcache.MeterSource(ctx, body) }
	request.IsUrgent = func() bool { return bucketcache.IsUrgent(ctx) }
	_, err := m.pool.Load().Fetch(ctx, request, func(content io.Reader) error {
		err := consume(content)
		if _, isDiskError := errors.AsType[*bucketlist.DiskError](err); isDiskError {
			abort(err) // so that the mirror is not blamed
		}
		return err
	})
	return err
}
