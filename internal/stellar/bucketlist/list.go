// Package bucketlist implements Stellar's bucket list: the ledger state as
// sorted, hashed buckets in 11 levels that are merged on a fixed schedule.
//
// Buckets stay in their archive encoding and are never decoded. Small buckets
// are held in memory. Large ones are memory-mapped files in a Directory that the
// processes of one host share, so the state may exceed memory. A shallow list holds
// only the small levels, and reads the others from a DeepSource.
package bucketlist

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"runtime/debug"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// LevelCount is the number of levels in a bucket list.
const LevelCount = archive.LevelCount

// Change is the net change to one entry in one ledger.
type Change struct {
	Kind Kind
	// Data is LedgerEntry XDR for Init and Live, and LedgerKey XDR for Dead.
	Data []byte
}

type level struct {
	curr, snap *bucket
	next       *pendingMerge // the future curr; nil if no merge is pending
}

func (l *level) release() {
	l.next.release()
	l.curr.Release()
	l.snap.Release()
	*l = level{}
}

// List is the bucket list after one ledger. AddBatch, SetHorizon and Close need
// exclusive access; the other methods may run concurrently. Clones are independent.
type List struct {
	directory *Directory
	ledger    chain.Sequence
	horizon   chain.Sequence
	levels    [LevelCount]level
	deep      deepState
	// spilledLevelCount is 0 unless Spill has begun ledger. It is then the number of levels whose hashes are outdated.
	spilledLevelCount int
	// previousHashes holds the buckets that the last checkpoint before ledger references.
	previousHashes []chain.Hash

	hash         chain.Hash
	levelHashes  [LevelCount * hashSizeBytes]byte
	hashedLevels [LevelCount][2 * hashSizeBytes]byte // the inputs of levelHashes
}

// New returns the empty list before genesis. With a nil directory, every bucket stays in memory.
func New(directory *Directory) *List {
	list := &List{directory: directory}
	list.updateHash(LevelCount, true)
	return list
}

// Ledger returns the last ledger that was added or restored.
func (l *List) Ledger() chain.Sequence { return l.ledger }

// Hash returns the bucket list hash.
func (l *List) Hash() chain.Hash { return l.hash }

// Clone returns an independent list with the same content, which the caller
// must close. It copies no bucket, and pending merges are shared.
func (l *List) Clone() *List {
	clone := *l
	for _, current := range l.levels {
		current.curr.retain()
		current.snap.retain()
		current.next.retain()
	}
	l.deep.overlay.retain()
	l.deep.remote.getResident().retain()
	return &clone
}

// Close releases the list's buckets and cancels merges that no clone shares.
// It is idempotent. Buckets returned by GetSnapshot remain valid.
func (l *List) Close() {
	for index := range l.levels {
		l.levels[index].release()
	}
	l.deep.overlay.Release()
	l.deep.remote.getResident().Release()
	l.deep = deepState{}
}

// SetHorizon sets the last ledger that the caller expects to add. Large merges
// that are committed at or before it run in the background; all others run when
// they are committed. The initial horizon is 0. It never affects a result.
func (l *List) SetHorizon(horizon chain.Sequence) {
	l.horizon = horizon
	for index := 1; index < LevelCount; index++ {
		l.startMergeWithinHorizon(index)
	}
}

// Get appends the LedgerEntry XDR with the given LedgerKey XDR to destination.
// If the entry does not exist it returns destination and false.
func (l *List) Get(destination, ledgerKey []byte) (entry []byte, found bool, err error) {
	parsed, err := parseKey(ledgerKey)
	if err != nil {
		return destination, false, err
	}
	defer recoverFault(debug.SetPanicOnFault(true), &err, l.Verify)
	target := newProbe(parsed, parsed.computeTag())
	newest, err := l.findRecord(&target)
	if newest == nil || newest.getKind() == Dead {
		return destination, false, err
	}
	return append(destination, newest.getPayload()...), true, nil
}

// findRecord returns the newest record of target, or nil.
func (l *List) findRecord(target *probe) (record, error) {
	for index := range cmp.Or(l.deep.FirstLevel, LevelCount) {
		for _, source := range [...]*bucket{l.levels[index].curr, l.levels[index].snap} {
			if found := source.findRecord(target); found != nil {
				return found, nil
			}
		}
	}
	if found := l.deep.overlay.findRecord(target); found != nil || !l.IsShallow() {
		return found, nil
	}
	return l.deep.remote.findRecord(target)
}

// AddBatch adds the changes of ledger, which must follow l.Ledger(). It must be
// called for a ledger without changes too. protocolVersion is that of the
// ledger's header. changes may be in any order, must have distinct keys, and is
// neither modified nor retained. After an error only Verify and Close may follow.
func (l *List) AddBatch(ledger chain.Sequence, protocolVersion uint32, changes []Change) error {
	if err := l.addBatch(ledger, protocolVersion, changes); err != nil {
		return fmt.Errorf("add ledger %d to the bucket list: %w", ledger, err)
	}
	return nil
}

func (l *List) addBatch(ledger chain.Sequence, protocolVersion uint32, changes []Change) error {
	if l.spilledLevelCount == 0 && ledger == l.ledger+1 {
		if err := l.Spill(); err != nil {
			return err
		}
	} else if l.spilledLevelCount == 0 || ledger != l.ledger {
		return fmt.Errorf("expected ledger %d", l.ledger+1-chain.Sequence(min(l.spilledLevelCount, 1)))
	}
	if err := l.addFreshBucket(protocolVersion, changes); err != nil {
		return err
	}
	l.updateHash(l.spilledLevelCount, false)
	l.spilledLevelCount = 0
	return nil
}

// Spill does the part of the next ledger that does not depend on its changes, so that several clones
// can try different batches at little cost. Only Clone, Close and AddBatch for l.Ledger() may follow.
func (l *List) Spill() error {
	ledger := l.ledger + 1
	if l.ledger.IsCheckpoint() {
		if err := l.recordCheckpoint(); err != nil {
			return err
		}
	}
	l.ledger = ledger
	deepest := 0
	for deepest < LevelCount-1 && isSpillLedger(ledger, deepest) {
		deepest++
	}
	index := deepest
	if l.IsShallow() && deepest >= l.deep.FirstLevel {
		if err := l.spillIntoDeep(); err != nil {
			return err
		}
		index = l.deep.FirstLevel - 1
	}
	for ; index > 0; index-- {
		if err := l.spillInto(index); err != nil {
			return fmt.Errorf("merge into level %d: %w", index, err)
		}
	}
	l.spilledLevelCount = deepest + 1
	return nil
}

func (l *List) addFreshBucket(protocolVersion uint32, changes []Change) error {
	top := &l.levels[0]
	if len(changes) == 0 && protocolVersion == top.curr.getVersion() {
		return nil
	}
	if len(changes) == 0 && top.curr == nil && top.snap.getRecordCount() == 0 && protocolVersion == top.snap.getVersion() {
		top.curr = top.snap.retain()
		return nil
	}
	fresh, err := buildFreshBucket(protocolVersion, changes)
	if err != nil {
		return err
	}
	defer fresh.Release()
	description := merge{older: top.curr, newer: fresh}
	if input, found := description.findIdenticalInput(); found && input == fresh {
		fresh.seal()
	}
	merged, err := description.run(l.directory, nil)
	if err != nil {
		return fmt.Errorf("merge into level 0: %w", err)
	}
	top.curr.releaseSuperseded()
	top.curr = merged
	return nil
}

// spillInto snapshots the level above index, commits the pending merge into index and prepares the next.
func (l *List) spillInto(index int) error {
	upper, target := &l.levels[index-1], &l.levels[index]
	upper.snap.releaseSuperseded()
	upper.snap, upper.curr = upper.curr, nil
	if target.next != nil {
		output, err := target.next.getOutput(l.directory)
		if err != nil {
			return err
		}
		target.curr.releaseSuperseded()
		target.curr = output.retain()
		target.next.release()
	}
	description := l.describeMerge(index)
	if upper.snap.getVersion() < versionWithoutShadows {
		for _, newer := range l.levels[:index-1] {
			for _, shadow := range [...]*bucket{newer.curr, newer.snap} {
				if shadow != nil {
					description.shadows = append(description.shadows, shadow)
				}
			}
		}
	}
	target.next = newPendingMerge(description)
	l.startMergeWithinHorizon(index)
	return nil
}

// describeMerge returns the merge that is pending into a level, without its shadows.
func (l *List) describeMerge(index int) merge {
	description := merge{older: l.levels[index].curr, newer: l.levels[index-1].snap, dropDead: index == LevelCount-1}
	if mergesWithEmptyCurr(l.ledger, index) {
		description.older = nil
	}
	return description
}

// mergesWithEmptyCurr reports whether the level spills when its pending merge is committed, so that its curr has left by then.
func mergesWithEmptyCurr(ledger chain.Sequence, index int) bool {
	return isSpillLedger(getCommitLedger(ledger, index), index)
}

func (l *List) startMergeWithinHorizon(index int) {
	if next := l.levels[index].next; next != nil && getCommitLedger(l.ledger, index) <= l.horizon {
		next.startIfLarge(l.directory)
	}
}

// updateHash rehashes those of the first levelCount levels that changed, or all of them if forced.
func (l *List) updateHash(levelCount int, forced bool) {
	changed := false
	for index, current := range l.levels[:levelCount] {
		var input [2 * hashSizeBytes]byte
		*(*chain.Hash)(input[:hashSizeBytes]) = current.curr.Hash()
		*(*chain.Hash)(input[hashSizeBytes:]) = current.snap.Hash()
		if forced || input != l.hashedLevels[index] {
			l.hashedLevels[index], changed = input, true
			*(*chain.Hash)(l.levelHashes[index*hashSizeBytes:]) = sha256.Sum256(input[:])
		}
	}
	if changed {
		l.hash = sha256.Sum256(l.levelHashes[:])
	}
}

// Verify rereads the files behind the list's buckets. Call it after a
// divergence: a *DiskError means that the local disk is at fault. Damaged files
// are removed from the directory, so a new Restore fetches them again.
func (l *List) Verify() error {
	buckets := []*bucket{l.deep.overlay, l.deep.remote.getResident()}
	for _, current := range l.levels {
		buckets = append(buckets, current.curr, current.snap)
	}
	return verifyBuckets(buckets)
}

// getSpillInterval returns the number of ledgers between two spills of a level.
func getSpillInterval(index int) chain.Sequence { return 2 << (2 * index) }

func isSpillLedger(ledger chain.Sequence, index int) bool {
	return index < LevelCount-1 && ledger&(getSpillInterval(index)-1) == 0
}

// getCommitLedger returns the ledger that commits the merge pending into a level after ledger.
func getCommitLedger(ledger chain.Sequence, index int) chain.Sequence {
	return (ledger | (getSpillInterval(index-1) - 1)) + 1
}
