package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

const (
	// maxUploadBytes bounds the segments of one lease that wait for a store.
	// Each counts as between 1/32 and 1/2 of it.
	maxUploadBytes = 128 << 20
)

var errNoWritableStore = errors.New("no store is writable")

// uploadQueue uploads the segments of one lease concurrently, and advances
// the lease's Uploaded in order. Its methods belong to one goroutine.
type uploadQueue struct {
	lease  *lease
	budget *byteBudget
	// isReplacement is true if the segments replace uploaded ones, and so do not advance the lease.
	isReplacement bool
	// previousDone is closed once every segment started so far has succeeded or failed.
	previousDone chan struct{}
}

func newUploadQueue(l *lease) *uploadQueue {
	q := &uploadQueue{lease: l, budget: newByteBudget(maxUploadBytes), previousDone: make(chan struct{})}
	close(q.previousDone)
	return q
}

// startUpload takes ownership of content. It waits while too many uploads are
// unfinished. A failure that no retry can fix aborts the lease.
func (q *uploadQueue) startUpload(ledgers chain.Range, content *spool) {
	l := q.lease
	reservedBytes := q.budget.reserveBytes(l.ctx, min(max(content.sizeBytes, maxUploadBytes/32), maxUploadBytes/2))
	previousDone, done := q.previousDone, make(chan struct{})
	q.previousDone = done
	l.uploadCount.Add(1)
	ctx := activity.WithObserver(l.ctx, func() {
		if !l.Kind.IsOpenEnded() || l.uploaded.Load()+1 >= uint32(ledgers.First) {
			l.activity.Add(1)
		}
	})
	go func() {
		defer close(done)
		defer l.uploadCount.Add(-1)
		content.objectWriters.Wait() // A failure has aborted the lease, so nothing is sent.
		if err := l.uploadSegment(ctx, ledgers, content); err != nil {
			l.abort(fmt.Errorf("upload segment %s: %w", ledgers, err))
		}
		content.release()
		q.budget.releaseBytes(reservedBytes) // before the wait, so that one slow upload does not stop the replay
		<-previousDone
		if l.ctx.Err() == nil && !q.isReplacement {
			l.uploaded.Store(uint32(ledgers.Last))
		}
	}()
}

func (q *uploadQueue) waitForUploads() { <-q.previousDone }

// uploadSegment returns nil once at least one store has the segment.
func (l *lease) uploadSegment(ctx context.Context, ledgers chain.Range, content *spool) error {
	w := l.worker
	// A live ledger must not queue behind the segments of a sync. The node has only two followers.
	if l.Kind == protocol.LeaseFollow && !l.node.identity.SegmentSize.IsFull(ledgers) {
		ctx = storeclient.WithUrgency(ctx)
	}
	for retries := w.startRetries(problemUpload); ; {
		_, _, storesChanged := w.getStores()
		isStored, err := l.uploadReplicas(ctx, l.getPlacementKey(ledgers.First), content)
		switch {
		case isStored:
			retries.clearProblem()
			w.metrics.segments.Inc()
			w.metrics.segmentBytes.Add(float64(content.sizeBytes))
			return nil
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, storeclient.ErrInvalidSegment):
			w.problems.raiseProblem(problemDamage, fmt.Errorf("spooled segment %s: %w", ledgers, err))
			return err
		case errors.Is(err, storeclient.ErrConflict) || needsWholeSnapshot(err):
			return err
		case err == nil:
			err = errNoWritableStore
		default:
			ctx = ignoreActivity(ctx) // a repeated attempt is not progress
		}
		retries.waitAfter(ctx, storesChanged, fmt.Errorf("segment %s: %w", ledgers, err))
	}
}

// sendFunc makes one attempt to store a replica at address. isRival means that it races another, and is canceled if it loses.
// onGranted is idempotent, and is called once the store has granted credit.
type sendFunc func(ctx context.Context, address string, isRival bool, onGranted func()) error

// replicaUpload is one attempt to store the replicas of a segment, or of one of its objects ahead of it.
type replicaUpload struct {
	*lease
	key         uint64 // for protocol.RankGroups
	send        sendFunc
	needsCredit bool
	// object is the largest that send transfers, or nil.
	object *racedObject
	// preferred are the stores that have object already.
	preferred []protocol.Member

	// mutex guards the fields below. It is held while a substitute is chosen, so that two are not in one zone.
	mutex wait.Mutex
	// holders are the stores that have the segment or are receiving it, and failed those that have refused it.
	holders, failed []protocol.Member
	failures        []error
}

// uploadReplicas uploads to the stores of one replica group at once, and to another store for each that fails.
// It returns the errors of the failed stores.
func (l *lease) uploadReplicas(ctx context.Context, key uint64, content *spool) (isStored bool, _ error) {
	// The first group has made the remote objects, so no other is preferred for being free.
	needsCredit := storeclient.NeedsCredit(ctx, content.sizeBytes) && len(content.remoteObjects) == 0
	u := &replicaUpload{lease: l, key: key, needsCredit: needsCredit, preferred: waitForObjects(ctx, content.remoteObjects)}
	u.object = content.findLargestObject(l)
	u.send = func(ctx context.Context, address string, isRival bool, onGranted func()) error {
		return l.sendSegment(ctx, address, content, isRival, onGranted)
	}
	stores := u.chooseStores(ctx, u.listGroups)
	u.holders = slices.Clone(stores)
	var group sync.WaitGroup
	for _, store := range stores {
		group.Go(func() { u.uploadReplica(ctx, store) })
	}
	group.Wait()
	return len(u.holders) > 0, errors.Join(u.failures...)
}

// chooseStores returns one element of the result of listCandidates for the current stores, or nil if there is none or ctx ends.
func (u *replicaUpload) chooseStores(
	ctx context.Context, listCandidates func(_ []protocol.StoreInfo, replicaCount int) [][]protocol.Member,
) []protocol.Member {
	for ctx.Err() == nil {
		stores, replicaCount, storesChanged := u.worker.getStores()
		candidates := listCandidates(stores, max(replicaCount, 1))
		if len(candidates) == 0 {
			return nil
		}
		if !u.needsCredit {
			return candidates[0]
		}
		if chosen := u.worker.creditRequests.takeGroup(candidates, ctx.Done(), storesChanged); chosen != nil {
			return u.worker.avoidBacklog(ctx, chosen, candidates)
		}
	}
	return nil
}

func (u *replicaUpload) listGroups(stores []protocol.StoreInfo, replicaCount int) [][]protocol.Member {
	ranked := protocol.RankStores(stores, u.key)
	isUnwritable := func(store protocol.Member) bool { return !slices.Contains(ranked, store) }
	if len(u.preferred) == replicaCount && !slices.ContainsFunc(u.preferred, isUnwritable) {
		return [][]protocol.Member{u.preferred}
	}
	if groups := protocol.RankGroups(stores, u.key); len(groups) > 0 {
		return groups
	}
	// Too few stores are writable. The leader adds the other copies later.
	if len(ranked) == 0 {
		return nil
	}
	return [][]protocol.Member{ranked[:min(len(ranked), replicaCount)]}
}

// listSubstitutes returns, each by itself, the stores that have not been tried: one of each zone without a holder, or else all.
func (u *replicaUpload) listSubstitutes(stores []protocol.StoreInfo, _ int) [][]protocol.Member {
	candidates, others := protocol.SplitByZone(stores, u.listUntried(stores, nil), u.holders)
	if len(candidates) == 0 {
		candidates = others
	}
	return slices.Collect(slices.Chunk(candidates, 1))
}

// listUntried returns, in order, the writable stores that are not in u.holders, u.failed or excluded. It requires the mutex.
func (u *replicaUpload) listUntried(stores []protocol.StoreInfo, excluded []protocol.Member) []protocol.Member {
	tried := slices.Concat(u.holders, u.failed, excluded)
	return slices.DeleteFunc(protocol.RankStores(stores, u.key), func(store protocol.Member) bool {
		return slices.ContainsFunc(tried, func(other protocol.Member) bool { return other.Name == store.Name })
	})
}

// uploadReplica sends the segment to store, and after a failure to substitutes.
func (u *replicaUpload) uploadReplica(ctx context.Context, store protocol.Member) {
	for {
		endRequest := func() {}
		if requested := store; u.needsCredit {
			endRequest = sync.OnceFunc(func() { u.worker.creditRequests.endRequest(requested) })
		}
		err := u.sendOrRace(ctx, store, endRequest)
		endRequest()
		if err == nil {
			return
		}
		u.worker.metrics.uploadFailures.Inc()
		substitutes := u.replaceHolder(ctx, store, err)
		if len(substitutes) == 0 {
			return
		}
		store = substitutes[0]
	}
}

// replaceHolder records the failure of store, and returns at most one substitute.
func (u *replicaUpload) replaceHolder(ctx context.Context, store protocol.Member, failure error) []protocol.Member {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.failures = append(u.failures, fmt.Errorf("%s: %w", store.Name, failure))
	u.failed = append(u.failed, store)
	u.holders = slices.DeleteFunc(u.holders, func(holder protocol.Member) bool { return holder == store })
	substitutes := u.chooseStores(ctx, u.listSubstitutes)
	u.holders = append(u.holders, substitutes...)
	return substitutes
}
