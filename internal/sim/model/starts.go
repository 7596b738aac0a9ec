package model

import (
	"slices"
	"sort"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

const (
	// firstStoreSnapLevel is the first level whose snap reaches a whole snapshot through a store.
	firstStoreSnapLevel = 6
	// maxOverlayBytes is the compressed size of its own spills at which a shallow chunk moves on to newer deep buckets.
	maxOverlayBytes = compressionRatio * (256 << 20)
	// startRequests counts the state files and small buckets of one start.
	startRequests = 30
	// lookaheadLedgers is how far ahead of a chunk the stores load its objects and scanned buckets.
	lookaheadLedgers = 8192
	// A waiting chunk fetches up to maxPreparedTransactions and verifies their signatures.
	// That takes preparationShare of their CPU time, and saves savedShare of it later.
	maxPreparedTransactions      = 550_000
	preparationShare, savedShare = 0.25, 0.18
)

func (l *lease) isStarting() bool {
	return !l.load.isDone() || len(l.awaited) > 0 || !l.residents.isDone()
}

// getRunningTask returns the part of its start on which l works, or nil.
func (l *lease) getRunningTask() *task {
	t := l.residents
	switch {
	case !l.load.isDone():
		t = l.load
	case len(l.awaited) > 0:
		t = l.preparation
	}
	if t.isDone() || t.isWaiting() {
		return nil
	}
	return t
}

func (s *simulation) newWorkerTask(amount usage, after ...*task) *task {
	return newTask(amount, s.getSeconds(amount), after...)
}

// startChunk gives a new lease of w its start, unless w has retained the state before it.
func (s *simulation) startChunk(w *worker, l *lease) {
	before := l.Range.First - 1
	l.isShallow, l.baseLedger, l.requested = s.shallow.Contains(before), before, before
	switch {
	case before == w.retainedLedger:
	case l.isShallow:
		s.startShallowChunk(l)
	default:
		l.load = s.newWholeLoad(before, w.cachedBuckets)
	}
	s.requestAhead(l)
	l.Loading = l.isStarting()
	l.HasUnusualStart = len(l.awaited) > 0
}

// startShallowChunk has l load the small levels, and leave the others to the stores.
func (s *simulation) startShallowChunk(l *lease) {
	shallowBytes := s.getShallowBytes(l.Replayed, s.parameters.RemoteLevel)
	amount := usage{workerCPU: shallowBytes / 1e9 * s.parameters.SnapshotSecondsPerGB, workerNetwork: shallowBytes}
	amount[mirrorRequests] = startRequests
	amount.add(newMirrorUsage(shallowBytes), 1)
	l.load = s.newWorkerTask(amount)
	if s.openDeepBuckets(l); len(l.awaited) == 0 {
		return
	}
	l.prepared = l.Replayed + chain.Sequence(sort.Search(int(min(l.Range.Last, s.lastExecuted))-int(l.Replayed), func(extra int) bool {
		return s.countBetween(l.Replayed, l.Replayed+chain.Sequence(extra)) > maxPreparedTransactions
	}))
	if l.prepared > l.Replayed {
		l.preparation = s.newWorkerTask(s.getPreparedUsage(l.Replayed, l.prepared, preparationShare))
	}
}

// getPreparedUsage returns the input of the ledgers after from, through to, and cpuShare of the CPU time of their transactions.
func (s *simulation) getPreparedUsage(from, to chain.Sequence, cpuShare float64) usage {
	cpuSeconds := cpuShare * s.countBetween(from, to) * s.parameters.TransactionMicroseconds * 1e-6
	if s.parameters.ReplayHours > 0 {
		cpuSeconds = 0
	}
	return usage{workerCPU: cpuSeconds, hostCPU: cpuSeconds, mirrorBytes: s.getReplayUsage(from, to)[mirrorBytes]}
}

// getLeaseUsage returns the cost of the next ledgers of l, through last.
func (s *simulation) getLeaseUsage(l *lease, last chain.Sequence) usage {
	amount := s.getReplayUsage(l.Replayed, last)
	if l.Replayed < l.prepared {
		amount.add(s.getPreparedUsage(l.Replayed, min(last, l.prepared), savedShare), -1)
	}
	return amount
}

// openDeepBuckets has l wait for the deep buckets of its present ledger. A chunk
// that executes then asks them for the resident entries: the offers, pools and their owners.
func (s *simulation) openDeepBuckets(l *lease) {
	p, checkpoint := s.parameters, l.Replayed.LastCheckpoint()
	l.baseLedger = l.Replayed
	s.awaitDeepBuckets(l)
	var amount usage
	if l.Replayed < s.lastExecuted {
		amount[workerCPU] = s.getSnapshotBytes(checkpoint) / 1e9 * p.ResidentSecondsPerGB
	}
	var scanLoads []*task // No smaller bucket can answer for the scanned one.
	for _, position := range s.scan.listDeepBuckets(checkpoint, checkpoint, p.RemoteLevel) {
		scanLoads = append(scanLoads, s.requestBucket(position).markUrgent())
	}
	l.residents = s.newWorkerTask(amount, scanLoads...)
	s.pollStores(l)
}

// awaitDeepBuckets has the stores load the deep buckets of l.baseLedger, and l wait for them.
func (s *simulation) awaitDeepBuckets(l *lease) {
	l.awaited = bucketlist.ListDeepParts(l.baseLedger.LastCheckpoint(), s.parameters.RemoteLevel)
	for _, position := range l.awaited {
		s.requestBucket(position)
	}
}

// pollStores ends the wait of l, and with it the preparation, once the stores can answer.
func (s *simulation) pollStores(l *lease) {
	if len(l.awaited) == 0 || !s.requestParts(l.awaited) {
		return
	}
	l.awaited = nil
	if l.preparation != nil {
		doneShare := 1 - l.preparation.remainingShare
		s.mirrorInputBytes += doneShare * l.preparation.amount[mirrorBytes]
		l.prepared = l.Replayed + chain.Sequence(doneShare*float64(l.prepared-l.Replayed))
		l.preparation = nil
	}
}

// requestParts has the stores load parts, and reports whether they can answer. Once the
// small parts have loaded, it also requests the inputs of each large snap, which can answer for it.
func (s *simulation) requestParts(parts []bucketlist.Position) (isUsable bool) {
	level := s.parameters.RemoteLevel
	loading := slices.DeleteFunc(slices.Clone(parts), func(part bucketlist.Position) bool { return s.requestBucket(part).isDone() })
	isUsable = true
	for _, part := range loading {
		if !part.HasLookupInputs(level) {
			s.requestBucket(part).markUrgent()
			isUsable = false
		}
	}
	if !isUsable {
		return false
	}
	for _, part := range loading {
		if !s.requestParts(part.ListLookupInputs(level)) {
			isUsable = false
		}
	}
	return isUsable
}

// requestAhead has the stores load the objects and the scanned buckets of the next ledgers of l.
func (s *simulation) requestAhead(l *lease) {
	ledgers := chain.Range{First: l.requested + 1, Last: min(l.Replayed+lookaheadLedgers, l.Range.Last)}
	if !l.isShallow || ledgers.First > ledgers.Last {
		return
	}
	l.requested = ledgers.Last
	s.requestObjects(ledgers)
	for _, position := range s.scan.listDeepBuckets(ledgers.First, ledgers.Last, s.parameters.RemoteLevel) {
		s.requestBucket(position)
	}
}

// newWholeLoad returns the load of every bucket of the snapshot at checkpoint that is not in cached, and adds them to it.
func (s *simulation) newWholeLoad(checkpoint chain.Sequence, cached map[bucket]bool) *task {
	p := s.parameters
	var amount usage
	var loads []*task
	for level := range bucketlist.LevelCount {
		for _, isCurr := range []bool{true, false} {
			position := newPosition(checkpoint, level, isCurr)
			b := getBucket(position)
			sizeBytes := s.getBucketBytes(b)
			if cached[b] || sizeBytes == 0 {
				continue
			}
			cached[b] = true
			amount.add(usage{workerCPU: p.SnapshotSecondsPerGB / 1e9, workerNetwork: 1}, sizeBytes)
			if !isCurr && level >= firstStoreSnapLevel && p.HostCores == 0 {
				loads = append(loads, s.requestBucket(position).markUrgent())
				amount.add(usage{storeEgress: 1, internalBytes: 1, storeCPU: p.StoreSecondsPerGB / 1e9}, sizeBytes)
			} else {
				amount.add(newMirrorUsage(sizeBytes), 1)
			}
		}
	}
	return s.newWorkerTask(amount, loads...)
}

// rebaseIfLarge moves a shallow lease to the deep buckets of its present ledger once its own spills exceed maxOverlayBytes.
func (s *simulation) rebaseIfLarge(l *lease) {
	if !l.isShallow || l.Replayed == l.Range.Last {
		return
	}
	level := s.parameters.RemoteLevel - 1
	if s.getBucketBytes(bucket{getSnap(l.baseLedger, level).to, getSnap(l.Replayed, level).from}) > maxOverlayBytes {
		s.openDeepBuckets(l)
	}
}
