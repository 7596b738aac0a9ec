package clonesource

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync/atomic"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// objectID matches the start of an object's file name, in a store and in a backup.
var objectID = regexp.MustCompile(`^\d{10}-[0-9a-f]{64}`)

// Directory is the segment files and bucket objects below a directory, under any names but the objects' own.
type Directory struct {
	store *objectstore.Directory
	// OpenOtherObject, if not nil, supplies the objects that the directory lacks.
	OpenOtherObject func(ctx context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error)
	// deletedThrough is the last ledger of the files that ReleaseThrough has released.
	deletedThrough atomic.Uint32

	receipts []chain.Receipt
	segments map[chain.Sequence]listedSegment // by first ledger; see selectSegments
	objects  map[segment.ObjectID]string      // keys
	// files holds the segments and objects that ReleaseThrough has not released, by ascending last ledger.
	files []DirectoryFile
}

// DirectoryFile is a segment or an object of a Directory.
type DirectoryFile struct {
	Path    string
	Ledgers chain.Range
	// Receipts describes the segment, or the segments that have the object's checkpoint.
	Receipts []*chain.Receipt
}

type listedSegment struct {
	key  string
	last chain.Sequence
}

// OpenDirectory lists path, which may be absent. It leaves out the segments whose footer is unreadable.
func OpenDirectory(ctx context.Context, path string) (*Directory, error) {
	d := &Directory{store: &objectstore.Directory{Path: path}, segments: map[chain.Sequence]listedSegment{}, objects: map[segment.ObjectID]string{}}
	keys := map[chain.Range]string{}
	err := d.store.List(ctx, "", func(key string, _ int64) {
		if !strings.HasSuffix(key, ".segment") {
			if id, err := segment.ParseObjectID(objectID.FindString(filepath.Base(key))); err == nil && strings.HasSuffix(key, ".bucket") {
				d.objects[id] = key
				d.files = append(d.files, DirectoryFile{Path: filepath.Join(path, key), Ledgers: chain.Range{First: id.Checkpoint, Last: id.Checkpoint}})
			}
			return
		}
		body, sizeBytes, err := d.store.Get(ctx, key, 0)
		if err != nil {
			return
		}
		defer body.Close()
		if reader, err := segment.Open(body.(io.ReaderAt), sizeBytes); err == nil {
			receipt := reader.Info().Receipt
			d.files = append(d.files, DirectoryFile{filepath.Join(path, key), receipt.Range, []*chain.Receipt{&receipt}})
			receipt.Provenance, keys[receipt.Range] = nil, key
			d.receipts = append(d.receipts, receipt)
		}
	})
	slices.SortFunc(d.files, func(a, b DirectoryFile) int { // An object precedes its segment.
		return cmp.Or(cmp.Compare(a.Ledgers.Last, b.Ledgers.Last), len(a.Receipts)-len(b.Receipts))
	})
	d.assignObjectReceipts()
	d.selectSegments(keys)
	return d, err
}

// assignObjectReceipts sets the Receipts of the objects in files, which have none yet.
func (d *Directory) assignObjectReceipts() {
	objects := map[chain.Sequence][]*DirectoryFile{}
	var receipts []*chain.Receipt
	for i, file := range d.files {
		if receipts = append(receipts, file.Receipts...); file.Receipts == nil {
			objects[file.Ledgers.Last] = append(objects[file.Ledgers.Last], &d.files[i])
		}
	}
	for _, receipt := range receipts {
		for offset := range receipt.CheckpointDigests {
			for _, object := range objects[receipt.GetDigestLedger(offset)] {
				object.Receipts = append(object.Receipts, receipt)
			}
		}
	}
}

// selectSegments keeps, for each first ledger, the longest of the segments whose adjacent successors reach
// furthest. The last range of a backup may hold overlapping short segments of several nodes.
func (d *Directory) selectSegments(keys map[chain.Range]string) {
	slices.SortStableFunc(d.receipts, func(a, b chain.Receipt) int {
		return cmp.Or(cmp.Compare(a.Range.First, b.Range.First), cmp.Compare(a.Range.Last, b.Range.Last))
	})
	reached, selected := map[chain.Sequence]chain.Sequence{}, map[chain.Sequence]chain.Receipt{}
	for _, receipt := range slices.Backward(d.receipts) {
		if ledgers := receipt.Range; max(ledgers.Last, reached[ledgers.Last+1]) > reached[ledgers.First] {
			reached[ledgers.First] = max(ledgers.Last, reached[ledgers.Last+1])
			d.segments[ledgers.First], selected[ledgers.First] = listedSegment{keys[ledgers], ledgers.Last}, receipt
		}
	}
	d.receipts = slices.SortedFunc(maps.Values(selected), func(a, b chain.Receipt) int { return cmp.Compare(a.Range.First, b.Range.First) })
}

// ListReceipts returns what the readable segments that are not deleted state about themselves, in ascending order.
func (d *Directory) ListReceipts() []chain.Receipt {
	return slices.DeleteFunc(slices.Clone(d.receipts), func(receipt chain.Receipt) bool { return uint32(receipt.Range.Last) <= d.deletedThrough.Load() })
}

// ReleaseThrough passes the files that hold nothing above ledger to release, which removes
// each from the directory, until it returns false. Calls must not overlap.
func (d *Directory) ReleaseThrough(ledger chain.Sequence, release func(DirectoryFile) bool) {
	for ; len(d.files) > 0 && d.files[0].Ledgers.Last <= ledger && release(d.files[0]); d.files = d.files[1:] {
		d.deletedThrough.Store(uint32(d.files[0].Ledgers.Last))
	}
}

// OpenSegment implements Files.
func (d *Directory) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	if listed := d.segments[ledgers.First]; listed.last >= ledgers.Last {
		return d.store.Get(ctx, listed.key, 0)
	}
	return nil, 0, fmt.Errorf("segment %s: %w", ledgers, fs.ErrNotExist)
}

// OpenObject implements Files.
func (d *Directory) OpenObject(ctx context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	if key, isListed := d.objects[id]; isListed {
		return d.store.Get(ctx, key, offset)
	}
	if d.OpenOtherObject != nil {
		return d.OpenOtherObject(ctx, id, offset)
	}
	return nil, 0, fmt.Errorf("bucket object %s: %w", id, fs.ErrNotExist)
}

// ReadFile implements Origin.
func (d *Directory) ReadFile(ctx context.Context, file archive.File) ([]byte, error) {
	return readStoredFile(ctx, d.ReadSegment, d, file)
}

// ReadSegment passes the segment that has ledger to read. The error matches fs.ErrNotExist if there is none.
func (d *Directory) ReadSegment(ctx context.Context, ledger chain.Sequence, read func(*segment.Reader) error) error {
	index := sort.Search(len(d.receipts), func(index int) bool { return d.receipts[index].Range.First > ledger })
	for index--; index >= 0 && ledger-d.receipts[index].Range.First < segment.MaxLedgerCount; index-- {
		if ledgers := d.receipts[index].Range; ledgers.Contains(ledger) {
			return readSegmentObject(func(offset int64) (io.ReadCloser, int64, error) {
				return d.store.Get(ctx, d.segments[ledgers.First].key, offset)
			}, read)
		}
	}
	return fmt.Errorf("the segment of ledger %d: %w", ledger, fs.ErrNotExist)
}
