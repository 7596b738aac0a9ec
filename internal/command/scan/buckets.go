package scan

import (
	"bufio"
	"io"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// bucketIndex names a bucket of a bucketTable in an eighth of the size of its hash.
type bucketIndex uint32

const emptyBucket bucketIndex = 0

// bucketKind is what the scan knows about a bucket.
type bucketKind uint8

const (
	bucketUnclaimed   bucketKind = iota
	bucketUnverified             // It is being read, or has no good copy.
	bucketWithShadows            // Its version is below 12, as is that of the empty bucket.
	bucketWithoutShadows
)

// bucketTable holds every bucket that a state file names. The scanner's mutex guards it.
type bucketTable struct {
	indexes map[chain.Hash]bucketIndex
	hashes  []chain.Hash
	kinds   []bucketKind
}

func newBucketTable() bucketTable {
	return bucketTable{map[chain.Hash]bucketIndex{{}: emptyBucket}, []chain.Hash{{}}, []bucketKind{bucketWithShadows}}
}

func (t *bucketTable) add(hash chain.Hash) bucketIndex {
	index, isPresent := t.indexes[hash]
	if !isPresent {
		index = bucketIndex(len(t.hashes))
		t.indexes[hash] = index
		t.hashes = append(t.hashes, hash)
		t.kinds = append(t.kinds, bucketUnclaimed)
	}
	return index
}

// claimBucket reports whether the caller is the first, which must then call checkBucket.
func (s *scanner) claimBucket(hash chain.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := s.buckets.add(hash)
	if s.buckets.kinds[index] != bucketUnclaimed {
		return false
	}
	s.buckets.kinds[index] = bucketUnverified
	return true
}

// queueBuckets checks each bucket of state, which may be nil, unless another checkpoint has claimed it.
func (s *scanner) queueBuckets(state *archive.State, checkpoint chain.Sequence) {
	for _, hash := range state.ListBuckets() {
		if s.claimBucket(hash) {
			s.bucketChecks.Go(func() error {
				_ = s.checkBucket(hash, checkpoint, func(io.Reader) error { return nil }) // It records its outcome.
				return nil
			})
		}
	}
}

// checkBucket verifies the whole file, whatever consume reads of it.
// Only the end of the scan cancels it, since nobody else checks that file.
func (s *scanner) checkBucket(hash chain.Hash, checkpoint chain.Sequence, consume func(io.Reader) error) error {
	var kind bucketKind
	var consumeError error
	err := s.pool.GetBucket(s.ctx, hash, func(content io.Reader) error {
		buffered := bufio.NewReaderSize(content, bucketlist.VersionPrefixBytes)
		prefix, _ := buffered.Peek(bucketlist.VersionPrefixBytes) // The pool reports a failed read.
		kind = bucketWithShadows
		if bucketlist.HasNoShadows(prefix) {
			kind = bucketWithoutShadows
		}
		consumeError = consume(buffered)
		return nil
	})
	s.recordOutcome(archive.GetBucketPath(hash), checkpoint, err, false)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buckets.kinds[s.buckets.indexes[hash]] = kind
	return consumeError
}
