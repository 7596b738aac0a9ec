package bucketlist

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ErrMergeNotRestartable reports a snapshot below protocol 12 that has neither
// the output nor the shadows of a pending merge.
var ErrMergeNotRestartable = errors.New("pending merge depends on shadow buckets and its output is not known")

// Level is one level as a history archive state lists it.
type Level struct {
	Curr, Snap chain.Hash
	// Next is the output of the pending merge if HasNext is set (state 1), which
	// archives require below protocol 12. It may be the zero hash.
	Next    chain.Hash
	HasNext bool
}

// FetchFunc has the contract of engine.Source.GetBucket: it calls consume,
// possibly several times, with a reader that returns io.EOF only after the
// uncompressed content matched hash. It must be safe for concurrent use.
type FetchFunc func(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error

// BucketSource supplies buckets, as engine.Source does.
type BucketSource interface {
	GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error
}

// MergeResolver is implemented by a BucketSource whose state files may leave out pending merges with shadows.
type MergeResolver interface {
	// ResolveMerges sets Next, to an output or to shadows, in the levels with the given indexes.
	ResolveMerges(ctx context.Context, levels *archive.Levels, indexes []int) error
	// GetMergeBucket is GetBucket for the outputs and shadows, of which some may not exist.
	GetMergeBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error
}

// RestoreState returns the live list of a state file. Buckets that directory
// lacks are fetched in parallel. Pending merges are restarted; Next, which no
// hash proves, is used only for a merge with shadows. The caller has compared
// the state with the ledger's header. ctx bounds only the call.
func RestoreState(ctx context.Context, directory *Directory, state *archive.State, source BucketSource) (*List, error) {
	resolver, _ := source.(MergeResolver)
	return restoreList(ctx, directory, state.CurrentLedger, state.Levels, source.GetBucket, resolver)
}

// ConvertLevels returns levels in the form of a state file.
func ConvertLevels(levels *[LevelCount]Level) (published archive.Levels) {
	for index, current := range levels {
		published[index].Curr, published[index].Snap = current.Curr, current.Snap
		if current.HasNext {
			published[index].Next.State, published[index].Next.Output = archive.NextOutput, current.Next
		}
	}
	return published
}

func restoreList(ctx context.Context, directory *Directory, ledger chain.Sequence, levels archive.Levels, fetch FetchFunc, resolver MergeResolver) (*List, error) {
	list := &List{directory: directory.WithObserver(ctx), ledger: ledger}
	err := list.restoreLevels(ctx, &levels, fetch)
	if err == nil {
		err = list.restoreMerges(ctx, &levels, fetch, resolver)
	}
	if err != nil {
		list.Close()
		return nil, fmt.Errorf("restore the bucket list of ledger %d: %w", ledger, err)
	}
	list.updateHash(LevelCount, true)
	return list, nil
}

func (l *List) restoreLevels(ctx context.Context, levels *archive.Levels, fetch FetchFunc) error {
	loaded := bucketSet{}
	defer loaded.release()
	var hashes []chain.Hash
	for index := range levels {
		hashes = append(hashes, levels[index].Curr, levels[index].Snap)
	}
	if err := loaded.load(ctx, l.directory, hashes, fetch); err != nil {
		return err
	}
	for index := range levels {
		l.levels[index] = level{curr: loaded[levels[index].Curr].retain(), snap: loaded[levels[index].Snap].retain()}
	}
	return nil
}

// bucketSet holds one reference to each of its buckets.
type bucketSet map[chain.Hash]*bucket

// load adds the missing buckets among hashes in parallel.
func (s bucketSet) load(ctx context.Context, directory *Directory, hashes []chain.Hash, fetch FetchFunc) error {
	results := make([]*bucket, len(hashes))
	group, ctx := errgroup.WithContext(ctx)
	for index, hash := range hashes {
		if hash.IsZero() || s[hash] != nil || slices.Contains(hashes[:index], hash) {
			continue
		}
		group.Go(func() (err error) {
			if directory == nil {
				results[index], err = fetchIntoMemory(ctx, hash, fetch)
			} else {
				results[index], err = directory.loadBucket(ctx, hash, fetch)
			}
			if err != nil {
				return fmt.Errorf("load bucket %s: %w", hash, err)
			}
			return nil
		})
	}
	err := group.Wait()
	for _, result := range results {
		if result != nil {
			s[result.hash] = result
		}
	}
	return err
}

func (s bucketSet) release() {
	for _, member := range s {
		member.Release()
	}
}

func fetchIntoMemory(ctx context.Context, hash chain.Hash, fetch FetchFunc) (*bucket, error) {
	var content bytes.Buffer
	err := fetch(ctx, hash, func(reader io.Reader) error {
		content.Reset()
		return copyContent(&content, reader)
	})
	if err != nil {
		return nil, err
	}
	return indexInMemory(hash, content.Bytes())
}

func indexInMemory(hash chain.Hash, content []byte) (*bucket, error) {
	result := &bucket{hash: hash, data: content}
	result.slots = make([]slot, 0, len(content)/typicalRecordSizeBytes+1)
	if err := scanRecords(result.data, func(current slot) { result.slots = append(result.slots, current) }); err != nil {
		return nil, err
	}
	result.version, _ = parseMetadata(result.data)
	result.filter = make(filter, getFilterWordCount(result.getRecordCount()))
	result.filter.addSlots(result.slots[:result.getRecordCount()])
	result.computeTypeStarts()
	return result.retain(), nil
}

// GetSnapshot returns what the archive publishes for l.Ledger(), normally a
// checkpoint ledger: the levels, and the buckets for chain.Snapshot.NewBuckets,
// which the caller must release. Both are the same whether the list was restored
// or replayed from genesis, except that directly after Restore all buckets are new.
func (l *List) GetSnapshot() (levels [LevelCount]Level, newBuckets []chain.Bucket, err error) {
	levels, referenced, err := l.getReferencedBuckets()
	if err != nil {
		return levels, nil, fmt.Errorf("take the bucket list snapshot of ledger %d: %w", l.ledger, err)
	}
	for _, candidate := range referenced {
		switch {
		case slices.Contains(l.previousHashes, candidate.hash):
		case candidate.isStub:
			newBuckets = append(newBuckets, l.deep.Source.OpenBucket(l.ledger, candidate.hash, HasShadows(candidate.version)))
		default:
			newBuckets = append(newBuckets, candidate.retain())
		}
	}
	return levels, newBuckets, nil
}

func (l *List) recordCheckpoint() error {
	_, referenced, err := l.getReferencedBuckets()
	l.previousHashes = make([]chain.Hash, len(referenced))
	for index, current := range referenced {
		l.previousHashes[index] = current.hash
	}
	return err
}

// getReferencedBuckets returns the levels and their distinct non-empty buckets in hash order.
func (l *List) getReferencedBuckets() (levels [LevelCount]Level, referenced []*bucket, err error) {
	referenced = make([]*bucket, 0, 3*LevelCount)
	for index, current := range l.levels {
		levels[index] = Level{Curr: current.curr.Hash(), Snap: current.snap.Hash()}
		referenced = append(referenced, current.curr, current.snap)
		if current.next != nil && l.levels[index-1].snap.getVersion() < versionWithoutShadows {
			output, err := current.next.getVerifiedOutput(l.directory)
			if err != nil {
				return levels, nil, fmt.Errorf("merge into level %d: %w", index, err)
			}
			levels[index].Next, levels[index].HasNext = output.Hash(), true
			referenced = append(referenced, output)
		}
	}
	referenced = slices.DeleteFunc(referenced, func(candidate *bucket) bool { return candidate == nil })
	// Among equal buckets the first stays, which is a stub only if all are.
	slices.SortStableFunc(referenced, func(a, b *bucket) int { return bytes.Compare(a.hash[:], b.hash[:]) })
	return levels, slices.CompactFunc(referenced, func(a, b *bucket) bool { return a.hash == b.hash }), nil
}
