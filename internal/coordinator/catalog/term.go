package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/platform/wait"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Limits of one Save.
const (
	MaxSaveEntries = 64
	MaxSaveBytes   = 8 << 20 // of keys and values
)

const (
	// termKey is rewritten by each term. Its revision is the fencing token.
	termKey = "term"
	// entryPrefix precedes the keys of entries.
	entryPrefix = "entry/"
	// checksumBytes follow each value, because etcd's database has no checksums.
	checksumBytes = 8
	// termRetryInterval separates a failed term from the next.
	termRetryInterval = 100 * time.Millisecond
)

// ErrTermEnded reports that a term no longer leads.
var ErrTermEnded = errors.New("the catalog term has ended")

// Entry is a key and its value.
type Entry struct {
	Key   string
	Value []byte
}

// Term is one leadership. It is safe for concurrent use.
type Term struct {
	member      *member
	server      *server
	revision    int64
	isColdStart bool
	ctx         context.Context
	end         context.CancelCauseFunc
}

// runTerms runs a term whenever this member leads, until ctx ends or s must stop.
func (m *member) runTerms(ctx context.Context, s *server) error {
	for ctx.Err() == nil {
		leaderChanged := s.etcd.LeaderChangedNotify()
		switch {
		case !s.isRaftLeader():
			select {
			case <-leaderChanged:
			case <-time.After(quorumInterval):
			case <-ctx.Done():
			}
		case s.countVoters() < m.getMajority() && !s.mayLeadAlone:
			// Any two catalogs with a majority of voters share a process, so only one can have a quorum.
			wait.Sleep(ctx, pollInterval)
		default:
			err := m.runTerm(ctx, s)
			if errors.Is(err, errLeadReturned) || errors.Is(err, errDamaged) {
				return err
			}
			if ctx.Err() == nil {
				slog.Warn("leadership term ended", "member", m.options.Name, "reason", err)
			}
			wait.Sleep(ctx, termRetryInterval)
		}
	}
	return nil
}

func (m *member) runTerm(ctx context.Context, s *server) error {
	// A voter that has resumed its directory may have been rolled back, and have elected a member that lacks entries.
	if m.sawLeadership.Load() && m.peers.hasResumedVoter(ctx) {
		m.sawLeadership.Store(false)
	}
	term := &Term{member: m, server: s, isColdStart: !m.sawLeadership.Load()}
	term.ctx, term.end = context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer term.end(ErrTermEnded)
	watcher.Go(func() {
		for s.isRaftLeader() && s.waitForNewLeader(term.ctx, settledInterval) {
		}
		term.end(ErrTermEnded)
	})
	reply, err := s.etcd.Put(term.ctx, &etcdserverpb.PutRequest{Key: []byte(termKey), Value: []byte(m.options.Name)})
	if err != nil {
		return fmt.Errorf("begin a term: %w", err)
	}
	term.revision = reply.Header.Revision
	err = m.lead(term.ctx, term)
	if cause := context.Cause(term.ctx); cause != nil {
		return cause
	}
	if err == nil {
		return errLeadReturned
	}
	return err
}

// IsColdStart is true unless this process has seen an earlier live leadership
// of this catalog: a term of its own that called MarkRecovered, or a leader that had seen one.
// After a cold start the content may be older than what was once saved.
func (t *Term) IsColdStart() bool { return t.isColdStart }

// HasReformOption reports whether this member, or a peer that answers, runs with Options.Reform.
func (t *Term) HasReformOption() bool {
	return t.member.options.Reform || slices.ContainsFunc(t.member.peers.getView(), func(peer observation) bool { return peer.HasReformOption })
}

// MarkRecovered records that the catalog holds the newest state, so that later terms are not cold starts.
func (t *Term) MarkRecovered() { t.member.sawLeadership.Store(true) }

// bindContext returns a context that ends with ctx or with the term.
func (t *Term) bindContext(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(t.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// Confirm returns nil only if no later term had begun at some moment during the
// call. Concurrent callers share the next round trip to a quorum.
func (t *Term) Confirm(ctx context.Context) error {
	ctx, release := t.bindContext(ctx)
	defer release()
	reply, err := t.server.etcd.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(termKey)})
	if err == nil && (len(reply.Kvs) == 0 || reply.Kvs[0].ModRevision != t.revision) {
		t.end(ErrTermEnded)
	}
	if t.ctx.Err() != nil {
		return ErrTermEnded
	}
	if err != nil {
		return fmt.Errorf("confirm the catalog term: %w", err)
	}
	return nil
}

// Transfer makes the voter name the leader, which ends the term.
func (t *Term) Transfer(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*electionTimeout)
	defer cancel()
	etcd := t.server.etcd
	for _, other := range etcd.Cluster().Members() {
		if other.Name == name {
			return etcd.MoveLeader(ctx, uint64(etcd.MemberID()), uint64(other.ID))
		}
	}
	return fmt.Errorf("transfer the leadership: %s is not a member of the catalog", name)
}

// Load returns the entries whose keys start with prefix, in key order.
func (t *Term) Load(ctx context.Context, prefix string) ([]Entry, error) {
	start := entryPrefix + prefix
	end := []byte(start)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	// The local copy is current: it has applied the start of this term, and Confirm below excludes a later one.
	// It is read at once, since etcd counts every remaining key for each page of a limited range.
	reply, err := t.server.etcd.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(start), RangeEnd: end, Serializable: true})
	if err != nil {
		return nil, fmt.Errorf("load catalog entries with prefix %q: %w", prefix, err)
	}
	entries := make([]Entry, len(reply.Kvs))
	for index, stored := range reply.Kvs {
		key := strings.TrimPrefix(string(stored.Key), entryPrefix)
		value, isIntact := stripChecksum(key, stored.Value)
		if !isIntact {
			err := fmt.Errorf("%w: wrong checksum of entry %q", errDamaged, key)
			t.end(err)
			return nil, err
		}
		entries[index] = Entry{Key: key, Value: value}
	}
	if err := t.Confirm(ctx); err != nil {
		return nil, err
	}
	return entries, nil
}

// Save durably writes entries in one transaction that succeeds only while no
// later term has begun. A nil Value deletes its key. The limits are
// MaxSaveEntries and MaxSaveBytes. Any other failure has an unknown outcome,
// and therefore ends the term.
func (t *Term) Save(ctx context.Context, entries ...Entry) error {
	operations, err := makeOperations(entries)
	if err != nil {
		return err
	}
	if t.ctx.Err() != nil {
		return ErrTermEnded
	}
	ctx, release := t.bindContext(ctx)
	defer release()
	reply, err := t.server.etcd.Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: []byte(termKey), Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: t.revision},
		}},
		Success: operations,
	})
	switch {
	case err != nil:
		err = fmt.Errorf("%w: save %d entries: %w", ErrTermEnded, len(entries), err)
	case !reply.Succeeded:
		err = ErrTermEnded
	default:
		return nil
	}
	t.end(err)
	return err
}

// makeOperations converts entries. Of two with the same key, the later one counts.
func makeOperations(entries []Entry) ([]*etcdserverpb.RequestOp, error) {
	sizeBytes := 0
	lastIndexes := make(map[string]int, len(entries))
	for index, entry := range entries {
		sizeBytes += len(entry.Key) + len(entry.Value)
		lastIndexes[entry.Key] = index
	}
	if len(entries) > MaxSaveEntries || sizeBytes > MaxSaveBytes {
		return nil, fmt.Errorf("save %d catalog entries of %d bytes: the limits are %d entries and %d bytes", len(entries), sizeBytes, MaxSaveEntries, MaxSaveBytes)
	}
	var operations []*etcdserverpb.RequestOp
	for index, entry := range entries {
		key := []byte(entryPrefix + entry.Key)
		switch {
		case lastIndexes[entry.Key] != index:
		case entry.Value == nil:
			operations = append(operations, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestDeleteRange{
				RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: key},
			}})
		default:
			value := append(make([]byte, 0, len(entry.Value)+checksumBytes), entry.Value...)
			operations = append(operations, &etcdserverpb.RequestOp{Request: &etcdserverpb.RequestOp_RequestPut{
				RequestPut: &etcdserverpb.PutRequest{Key: key, Value: binary.BigEndian.AppendUint64(value, computeChecksum(entry.Key, entry.Value))},
			}})
		}
	}
	return operations, nil
}

func stripChecksum(key string, stored []byte) (value []byte, isIntact bool) {
	size := len(stored) - checksumBytes
	if size < 0 || binary.BigEndian.Uint64(stored[size:]) != computeChecksum(key, stored[:size]) {
		return nil, false
	}
	return stored[:size:size], true
}

func computeChecksum(key string, value []byte) uint64 {
	return xxhash.Sum64String(key) + 3*xxhash.Sum64(value)
}
