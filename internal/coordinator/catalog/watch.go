package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"ledgersync/internal/platform/wait"
)

// Watch passes an entry to a member that follows a recovered leader.
type Watch struct {
	Key string
	// Apply, if not nil, receives the latest value soon after each change. Intermediate values may be skipped.
	Apply func(value []byte)
}

// runWatch serves Options.Watch until ctx ends.
func (m *member) runWatch(ctx context.Context, s *server) {
	watch := m.options.Watch
	var appliedRevision int64
	readEntry := func(isLocal bool) (value []byte, revision int64) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		reply, err := s.etcd.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(entryPrefix + watch.Key), Serializable: isLocal})
		if err != nil || len(reply.Kvs) == 0 {
			return nil, appliedRevision
		}
		return reply.Kvs[0].Value, reply.Kvs[0].ModRevision
	}
	for watch.Apply != nil && wait.Sleep(ctx, settledInterval) {
		if leader := m.peers.getView().findLeader(); leader == nil || !leader.IsWarm || !m.sawLeadership.Load() {
			continue
		}
		if _, revision := readEntry(true); revision == appliedRevision {
			continue
		}
		// The local copy may be that of an old directory, so only a linearizable read is applied.
		stored, revision := readEntry(false)
		if value, isIntact := stripChecksum(watch.Key, stored); isIntact {
			watch.Apply(value)
			appliedRevision = revision
		}
	}
}
