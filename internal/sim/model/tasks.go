package model

import (
	"cmp"
	"math"
	"slices"

	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/storage/segment"
)

const (
	// secondLoadShare is the share of the loaded bytes that a second store copies and loads, because the first is slow or overloaded.
	secondLoadShare = 0.2
	// pieceBytes is the mean size of one request for a bucket.
	pieceBytes = 1e6
	// maxAwaitedInputLevel is the deepest level whose snaps a merge waits for.
	maxAwaitedInputLevel = 7
	// A full mirror divides its bandwidth by connection. A chunk or a load has streamConnections, a chunk that
	// prepares its input has preparationConnections, and the urgent loads of a store share urgentStoreConnections.
	streamConnections, preparationConnections, urgentStoreConnections = 4, 2, 32
	// roundingMargin lets a task end in the step for whose length its speed was computed.
	roundingMargin = 1.001
)

// task is work of a store, or a part of the start of a chunk. It begins when all tasks in after are done.
type task struct {
	amount usage
	// seconds is its duration when no shared resource limits it, and remainingShare the part that is not done.
	seconds, remainingShare float64
	after                   []*task
	// leader, if not nil, writes the file that the task reads. The task runs beside it, and never gets ahead of it.
	leader *task
	// rank is the position of a bucket's load in the stores' queues. It is nil for any other task.
	rank *bucketcache.Rank
}

func newTask(amount usage, seconds float64, after ...*task) *task {
	amount[hostCPU] = amount[workerCPU] + amount[storeCPU]
	return &task{amount: amount, seconds: max(seconds, 1e-12), remainingShare: 1, after: after}
}

func (t *task) isDone() bool { return t == nil || t.remainingShare == 0 }

func (t *task) isWaiting() bool {
	return slices.ContainsFunc(t.after, func(other *task) bool { return !other.isDone() })
}

func (t *task) isUrgent() bool {
	return t.rank != nil && t.rank.Urgency != bucketcache.UrgencyBackground
}

// markUrgent records that a worker is idle until the load t, and therefore its inputs, have ended. It returns t, which may be nil.
func (t *task) markUrgent() *task {
	if t.isDone() || t.isUrgent() {
		return t
	}
	t.rank.Urgency = bucketcache.UrgencyState
	for _, input := range t.after {
		input.markUrgent()
	}
	return t
}

// getAvailableShare returns the part of t that is not done, and whose input exists.
func (t *task) getAvailableShare() float64 {
	if t.leader == nil {
		return t.remainingShare
	}
	return max(t.remainingShare-t.leader.remainingShare, 0)
}

// getDemand returns what t uses a second when no shared resource limits it.
func (t *task) getDemand() (demand usage) {
	demand.add(t.amount, 1/t.seconds)
	return demand
}

// advanceTask runs t for the given time at its own speed.
func (s *simulation) advanceTask(t *task, seconds float64) {
	share := min(t.getAvailableShare(), seconds/t.seconds)
	s.used.add(t.amount, share)
	t.remainingShare -= share
}

func (s *simulation) addStoreTask(amount usage, seconds float64, after ...*task) *task {
	t := newTask(amount, seconds, after...)
	s.storeTasks = append(s.storeTasks, t)
	return t
}

// listStoreConsumers returns the tasks of the stores that run in the next seconds. A store loads
// one bucket for each core: first those for which a worker is idle, and among those the oldest.
func (s *simulation) listStoreConsumers(seconds float64) (consumers []consumer) {
	var urgent, background []*task
	for _, t := range s.storeTasks {
		switch {
		case t.isWaiting():
		case t.isUrgent():
			urgent = append(urgent, t)
		case t.rank != nil:
			background = append(background, t)
		default:
			speed := min(1, t.getAvailableShare()*t.seconds/seconds*roundingMargin)
			consumers = append(consumers, consumer{task: t, demand: t.getDemand(), speed: speed, connectionCount: 1})
		}
	}
	compareAge := func(a, b *task) int { return cmp.Compare(a.rank.Checkpoint, b.rank.Checkpoint) }
	slices.SortStableFunc(urgent, compareAge)
	slices.SortStableFunc(background, compareAge)
	// A slot passes to the next load as soon as one ends, also within a step.
	slotCount := s.storeCount * math.Ceil(s.parameters.StoreCores)
	urgentConnections := max(urgentStoreConnections*min(1, s.storeCount/min(float64(len(urgent)), slotCount)), streamConnections)
	for _, t := range slices.Concat(urgent, background) {
		if slotCount <= 0 {
			break
		}
		c := consumer{task: t, demand: t.getDemand(), speed: min(1, t.remainingShare*t.seconds/seconds*roundingMargin)}
		if c.connectionCount = streamConnections; t.isUrgent() {
			c.connectionCount = urgentConnections
		}
		consumers, slotCount = append(consumers, c), slotCount-c.speed
	}
	return consumers
}

// newMirrorUsage returns the usage of the mirrors that send sizeBytes of buckets.
func newMirrorUsage(sizeBytes float64) usage {
	return usage{mirrorBytes: sizeBytes, mirrorRequests: 1 + sizeBytes/pieceBytes}
}

// isInSegment reports whether the node already stores the bucket at position.
func (s *simulation) isInSegment(position bucketlist.Position) bool {
	commit := position.GetCommitCheckpoint()
	index := s.size.Index(commit)
	return index < len(s.committed) && s.committed[index] && segment.IsStoredMerge(position.Level, commit) &&
		position.Level < s.parameters.RemoteLevel
}

// planMerge returns the snaps that a store merges into the bucket at position, or nil if it fetches the bucket.
func (s *simulation) planMerge(position bucketlist.Position) []bucketlist.Position {
	isMergeable := position.Level >= s.parameters.RemoteLevel && position.Level < bucketlist.LevelCount-1
	if !isMergeable || getBucket(position).from < s.parameters.findLastLedgerBefore(firstShadowlessProtocol) {
		return nil
	}
	inputs := bucketlist.ListCurrInputs(position.GetCommitCheckpoint(), position.Level)
	if len(inputs) < 2 || getBucket(inputs[0]).to != getBucket(position).to { // It is one snap of the level above, unchanged.
		return nil
	}
	absentCount := 0
	for _, input := range inputs {
		load := s.bucketLoads[getBucket(input)]
		isAbsent := load == nil && !s.isInSegment(input)
		if input.Level > maxAwaitedInputLevel && (isAbsent || !load.isDone()) {
			return nil
		}
		if isAbsent {
			absentCount++
		}
	}
	if 2*absentCount > len(inputs) {
		return nil
	}
	return inputs
}

// requestBucket returns the task in which a store gets, checks and indexes the bucket at position, which happens once.
// It reads the bucket from its segment, merges it, or else fetches it. The task is nil for an empty bucket.
func (s *simulation) requestBucket(position bucketlist.Position) *task {
	b := getBucket(position)
	if load, isRequested := s.bucketLoads[b]; isRequested {
		return load
	}
	sizeBytes := s.getBucketBytes(b)
	if sizeBytes == 0 {
		return nil
	}
	amount := usage{storeDisk: sizeBytes / compressionRatio, storeCPU: sizeBytes / 1e9 * s.parameters.BucketSecondsPerGB}
	// Nothing waits for the second load, so it takes no time of its own.
	secondLoad := amount
	secondLoad.add(usage{storeNetwork: 1, storeEgress: 1, internalBytes: 1}, storedSizeRatio*sizeBytes)
	seconds := amount[storeCPU]
	amount.add(secondLoad, secondLoadShare)
	inputs := s.planMerge(position)
	var inputLoads []*task
	for _, input := range inputs {
		amount.add(usage{storeNetwork: 1, storeEgress: 1, internalBytes: 1}, storedSizeRatio*s.getBucketBytes(getBucket(input)))
		if !s.isInSegment(input) {
			inputLoads = append(inputLoads, s.requestBucket(input))
		}
	}
	if inputs == nil && !s.isInSegment(position) {
		amount.add(newMirrorUsage(sizeBytes), 1)
		amount[storeNetwork] += sizeBytes
	}
	s.bucketLoads[b] = s.addStoreTask(amount, seconds, inputLoads...)
	s.bucketLoads[b].rank = &bucketcache.Rank{Urgency: bucketcache.UrgencyBackground, Checkpoint: b.to}
	s.largestBucketBytes = max(s.largestBucketBytes, sizeBytes/compressionRatio)
	s.bucketCacheBytes += amount[storeDisk]
	return s.bucketLoads[b]
}

// requestObjects has the stores load the deep buckets that the segments of ledgers hold, and compress each while it loads.
// The cost of storing the results is part of the cost of the ledgers.
func (s *simulation) requestObjects(ledgers chain.Range) {
	for _, object := range listObjects(ledgers, s.parameters.RemoteLevel) {
		if b := getBucket(object); !s.hasObject[b] {
			s.hasObject[b] = true
			seconds := s.getBucketBytes(b) / 1e9 * s.parameters.ObjectSecondsPerGB
			load := s.requestBucket(object)
			s.addStoreTask(usage{storeCPU: seconds}, seconds).leader = load
		}
	}
}
