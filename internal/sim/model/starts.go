package model

import (
	"slices"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// firstStoreSnapLevel is the first level whose snap reaches a whole snapshot through a store.
	firstStoreSnapLevel = 6
	// maxOverlayBytes is the compressed size of its own spills at which a shallow chunk moves on to newer deep buckets.
	maxOverlayBytes = compressionRatio * (256 << 20)
)

// task is work on one core of a store, or the start of a chunk. It begins when all tasks in after are done.
type task struct {
	amount usage
	// seconds is its duration when no shared resource limits it, and remainingShare the part that is not done.
	seconds, remainingShare float64
	after                   []*task
}

func newTask(amount usage, seconds float64, after ...*task) *task {
	return &task{amount: amount, seconds: max(seconds, 1e-12), remainingShare: 1, after: after}
}

func (t *task) isDone() bool { return t == nil || t.remainingShare == 0 }

func (t *task) isWaiting() bool {
	return slices.ContainsFunc(t.after, func(other *task) bool { return !other.isDone() })
}

// advanceTask runs t for the given time at its own speed.
func (s *simulation) advanceTask(t *task, seconds float64) {
	share := min(t.remainingShare, seconds/t.seconds)
	s.used.add(t.amount, share)
	t.remainingShare -= share
}

// addStoreTask starts a task that has one core of a store.
func (s *simulation) addStoreTask(amount usage, after ...*task) *task {
	amount[hostCPU] = amount[storeCPU]
	t := newTask(amount, amount[storeCPU], after...)
	s.storeTasks = append(s.storeTasks, t)
	return t
}

// requestBucket returns the task in which a store fetches, checks and indexes b, which happens once. It is nil for an empty bucket.
func (s *simulation) requestBucket(b bucket) *task {
	sizeBytes := s.getBucketBytes(b)
	if s.bucketLoads[b] == nil && sizeBytes > 0 {
		s.bucketLoads[b] = s.addStoreTask(usage{
			mirrorBytes: sizeBytes, storeNetwork: sizeBytes, storeDisk: sizeBytes / compressionRatio, storeCPU: sizeBytes / 1e9 * s.parameters.BucketSecondsPerGB,
		})
		s.bucketCacheBytes += sizeBytes / compressionRatio
	}
	return s.bucketLoads[b]
}

// requestLookupBucket is requestBucket for a bucket that answers lookups. A second store then copies it, for which nothing waits.
func (s *simulation) requestLookupBucket(b bucket) *task {
	load := s.requestBucket(b)
	if load != nil && s.parameters.getReplicas() > 1 && !s.hasCopy[b] {
		cachedBytes := s.getBucketBytes(b) / compressionRatio
		s.addStoreTask(usage{
			storeNetwork: cachedBytes, storeEgress: cachedBytes, storeDisk: cachedBytes, storeCPU: cachedBytes / 1e9 * s.parameters.StoreSecondsPerGB,
		}, load)
		s.hasCopy[b], s.bucketCacheBytes = true, s.bucketCacheBytes+cachedBytes
	}
	return load
}

// requestObjects has the stores load and compress the deep buckets that the segments of ledgers hold.
// The cost of storing the results is part of the cost of the ledgers.
func (s *simulation) requestObjects(ledgers chain.Range) {
	for _, b := range listObjects(ledgers, s.parameters.RemoteLevel) {
		if !s.hasObject[b] {
			s.hasObject[b] = true
			s.addStoreTask(usage{storeCPU: s.getBucketBytes(b) / 1e9 * s.parameters.ObjectSecondsPerGB}, s.requestBucket(b))
		}
	}
}

// newWorkerTask returns a task of a worker.
func (s *simulation) newWorkerTask(amount usage, after []*task) *task {
	amount[hostCPU] = amount[workerCPU] + amount[storeCPU]
	return newTask(amount, s.getSeconds(amount), after...)
}

// newShallowStart returns the start of a chunk after checkpoint that leaves the deep levels to the stores. It waits for
// their buckets, loads shallowBytes of small levels, and asks for the resident entries: the offers, pools and their owners.
func (s *simulation) newShallowStart(checkpoint chain.Sequence, shallowBytes float64) *task {
	p := s.parameters
	var loads []*task
	for _, b := range listLookupBuckets(checkpoint, p.RemoteLevel) {
		loads = append(loads, s.requestLookupBucket(b))
	}
	cpuSeconds := (shallowBytes*p.SnapshotSecondsPerGB + s.getSnapshotBytes(checkpoint)*p.ResidentSecondsPerGB) / 1e9
	return s.newWorkerTask(usage{workerCPU: cpuSeconds, workerNetwork: shallowBytes, mirrorBytes: shallowBytes}, loads)
}

// newWholeStart returns the start of a chunk that loads every bucket of the snapshot at checkpoint that is not in cached, and adds them to it.
func (s *simulation) newWholeStart(checkpoint chain.Sequence, cached map[bucket]bool) *task {
	p := s.parameters
	var amount usage
	var loads []*task
	for level := range bucketlist.LevelCount {
		for index, b := range []bucket{getCurr(checkpoint, level), getSnap(checkpoint, level)} {
			if cached[b] {
				continue
			}
			cached[b] = true
			sizeGB := s.getBucketBytes(b) / 1e9
			amount.add(usage{workerCPU: p.SnapshotSecondsPerGB, workerNetwork: 1e9}, sizeGB)
			if isSnap := index == 1; isSnap && level >= firstStoreSnapLevel && p.HostCores == 0 {
				loads = append(loads, s.requestBucket(b))
				amount.add(usage{storeEgress: 1e9, storeCPU: p.StoreSecondsPerGB}, sizeGB)
			} else {
				amount[mirrorBytes] += sizeGB * 1e9
			}
		}
	}
	return s.newWorkerTask(amount, loads)
}

// startChunk gives a new lease of w its start, unless w has retained the state before it.
func (s *simulation) startChunk(w *worker, l *lease) {
	before := l.Range.First - 1
	l.isShallow, l.baseLedger = s.shallow.Contains(before), before
	if l.isShallow {
		s.requestObjects(l.Range)
	}
	switch {
	case before == w.retainedLedger:
	case l.isShallow:
		l.start = s.newShallowStart(before, s.getShallowBytes(before, s.parameters.RemoteLevel))
	default:
		l.start = s.newWholeStart(before, w.cachedBuckets)
	}
	if l.start != nil {
		l.Loading, l.HasUnusualStart = true, l.isShallow && l.start.isWaiting()
	}
}

// rebaseIfLarge moves a shallow lease to the deep buckets of its present ledger once its own spills exceed maxOverlayBytes.
func (s *simulation) rebaseIfLarge(l *lease) {
	if !l.isShallow || l.Replayed == l.Range.Last {
		return
	}
	level := s.parameters.RemoteLevel - 1
	if s.getBucketBytes(bucket{getSnap(l.baseLedger, level).to, getSnap(l.Replayed, level).from}) > maxOverlayBytes {
		l.baseLedger, l.start = l.Replayed, s.newShallowStart(l.Replayed.LastCheckpoint(), 0)
	}
}
