package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// mirrorSource fetches buckets for the read-through cache.
type mirrorSource struct {
	pool        atomic.Pointer[mirror.Pool] // nil until read-through is first enabled
	readThrough atomic.Bool
}

// configure is not safe for concurrent use with itself.
func (m *mirrorSource) configure(settings *protocol.Settings) (err error) {
	config := mirror.Config{Mirrors: settings.Mirrors, TransientTimeout: settings.TransientTimeout}
	switch pool := m.pool.Load(); {
	case pool != nil:
		err = pool.Configure(config)
	case settings.ReadThrough || len(settings.Mirrors) > 1:
		if pool, err = mirror.NewPool(config); err == nil {
			m.pool.Store(pool)
		}
	}
	m.readThrough.Store(settings.ReadThrough && err == nil)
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

// fetchBucket has the contract of bucketcache.Options.Fetch. It is called only
// after isEnabled has reported true. It replaces the mirror's gzip, which
// every worker would have to inflate, by an encoding that is faster to read.
func (m *mirrorSource) fetchBucket(ctx context.Context, hash chain.Hash, restart func() io.Writer) error {
	request := mirror.Request{File: archive.File{Category: archive.CategoryBucket, Bucket: hash}}
	_, err := m.pool.Load().Fetch(ctx, request, func(content io.Reader) error {
		return segment.EncodeFile(restart(), archive.NewBucketReader(yieldingReader{content}, hash))
	})
	return err
}

// shouldSearchSegments is false before the first watermark, when asking every store for every bucket of every worker finds nothing.
func (s *server) shouldSearchSegments() bool {
	return !s.mirrors.isEnabled() || s.reader.GetReportedLedger() > 0
}

// fetchBucket implements bucketcache.Options.Fetch. It prefers any store's segment to the mirrors.
func (s *server) fetchBucket(ctx context.Context, hash chain.Hash, restart func() io.Writer) error {
	defer s.credits.takePriorityCredit()() // many workers may wait for it
	if s.shouldSearchSegments() {
		if location, isFound := s.reader.LocateBucket(ctx, hash); isFound {
			err := s.client.FetchSegmentBucket(ctx, cmp.Or(location.Address, s.options.Address), hash, location.Checkpoint, func(compressed io.Reader) error {
				_, err := transport.CopyBulk(restart(), compressed)
				return err
			})
			if err == nil {
				return nil
			}
			s.logger.Debug("a segment did not supply a bucket", "hash", hash, "error", err)
		}
	}
	if !s.mirrors.isEnabled() {
		return fmt.Errorf("fetch bucket %s: read-through is disabled", hash)
	}
	return s.mirrors.fetchBucket(ctx, hash, restart)
}
