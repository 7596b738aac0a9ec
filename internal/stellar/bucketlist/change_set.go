package bucketlist

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"

	"ledgersync/internal/platform/cpucache"
)

const (
	// maxPooledChangeSetFactor is how much larger than its last use a ChangeSet may stay. Clearing it costs its capacity.
	maxPooledChangeSetFactor = 64
	minChangeSlotCount       = 4 * warmBatchSize
)

// ChangeSet nets the changes of consecutive ledgers.
type ChangeSet struct {
	seed maphash.Seed
	// table has linear probing. Its length is a power of two, and at most half of it is in use.
	table   []changeSlot
	changes []keyedChange
	// pending holds added changes until there are enough for their cache misses to overlap.
	pending []keyedChange
	net     []Change
}

type changeSlot struct {
	hash   uint32
	number uint32 // the index in changes plus 1, or 0 in an empty slot
}

type keyedChange struct {
	netChange
	key  []byte
	hash uint32
}

var changeSetPool = sync.Pool{New: func() any {
	return &ChangeSet{seed: maphash.MakeSeed(), table: make([]changeSlot, minChangeSlotCount)}
}}

// NewChangeSet returns an empty ChangeSet, which the caller releases.
func NewChangeSet() *ChangeSet { return changeSetPool.Get().(*ChangeSet) }

// Release drops the references to the changes. s must not be used afterwards.
func (s *ChangeSet) Release() {
	if cap(s.changes) > maxPooledChangeSetFactor*(len(s.changes)+1) {
		return
	}
	clear(s.table)
	clear(s.changes)
	clear(s.pending[:cap(s.pending)])
	clear(s.net)
	s.changes, s.pending, s.net = s.changes[:0], s.pending[:0], s.net[:0]
	changeSetPool.Put(s)
}

// Add applies change after all earlier ones. It retains ledgerKey and change.Data, which must not be modified.
func (s *ChangeSet) Add(ledgerKey []byte, change Change) {
	if s.pending = append(s.pending, keyedChange{netChange{change, true}, ledgerKey, uint32(maphash.Bytes(s.seed, ledgerKey))}); len(s.pending) == warmBatchSize {
		s.applyPending()
	}
}

// DetachChanges copies the net changes, so that s no longer retains the arguments of Add. It returns the size of the copy.
func (s *ChangeSet) DetachChanges() (sizeBytes int) {
	s.applyPending()
	clear(s.pending[:cap(s.pending)])
	for index := range s.changes {
		sizeBytes += len(s.changes[index].key) + len(s.changes[index].Data)
	}
	buffer := make([]byte, 0, sizeBytes)
	for index := range s.changes {
		for _, field := range [...]*[]byte{&s.changes[index].key, &s.changes[index].Data} {
			buffer = append(buffer, *field...)
			*field = slices.Clip(buffer[len(buffer)-len(*field):])
		}
	}
	return sizeBytes
}

func (s *ChangeSet) applyPending() {
	if 2*(len(s.changes)+len(s.pending)) > len(s.table) {
		s.growTable()
	}
	mask := uint32(len(s.table) - 1)
	for index := range s.pending {
		cpucache.LoadValue(&s.table[s.pending[index].hash&mask].number)
	}
	for index := range s.pending {
		if first := s.table[s.pending[index].hash&mask]; first.number != 0 && first.hash == s.pending[index].hash {
			cpucache.LoadBytes(s.changes[first.number-1].key)
		}
	}
	for index := range s.pending {
		added := &s.pending[index]
		if found := s.findSlot(added); found.number != 0 {
			known := &s.changes[found.number-1]
			known.add(added.Change)
			known.key = added.key // the newer bytes are more likely to stay in the CPU's caches
		} else {
			s.changes = append(s.changes, *added)
			*found = changeSlot{added.hash, uint32(len(s.changes))}
		}
	}
	s.pending = s.pending[:0]
}

// findSlot returns the slot with the key of change, or the empty slot where it belongs.
func (s *ChangeSet) findSlot(change *keyedChange) *changeSlot {
	for index := change.hash; ; index++ {
		current := &s.table[index&uint32(len(s.table)-1)]
		if current.number == 0 || current.hash == change.hash && bytes.Equal(s.changes[current.number-1].key, change.key) {
			return current
		}
	}
}

func (s *ChangeSet) growTable() {
	s.table = make([]changeSlot, 2*len(s.table))
	for index := range s.changes {
		*s.findSlot(&s.changes[index]) = changeSlot{s.changes[index].hash, uint32(index + 1)}
	}
}

// EncodeBucket returns the content of the bucket that holds the net changes.
func (s *ChangeSet) EncodeBucket(protocolVersion uint32) ([]byte, error) {
	s.applyPending()
	s.net = s.net[:0]
	for index := range s.changes {
		if current := &s.changes[index]; current.exists {
			s.net = append(s.net, current.Change)
		}
	}
	fresh, err := buildFreshBucket(protocolVersion, s.net)
	if fresh == nil {
		return nil, err
	}
	defer fresh.Release()
	return slices.Clone(fresh.data), nil
}
