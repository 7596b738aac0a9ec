package segmentstore

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/statefile"
)

// receivedCopies is how often each ID is written. Nothing else shows the origin of a segment, so one damaged entry must not lose it.
const receivedCopies = 2

// receivedSet holds the IDs of the unstitched segments that came from the node's own workers or stores. Stitching
// compares only boundaries, so a file that has appeared in the directory in another way must not extend the prefix.
type receivedSet struct {
	log     *statefile.SegmentIDLog
	logSync *groupSync
	mutex   sync.Mutex
	ids     map[chain.SegmentID]bool
}

// openReceivedSet reads the log.
func openReceivedSet(options Options, problems problemReporter) *receivedSet {
	r := new(receivedSet)
	r.logSync = newGroupSync(func() error { return errors.Join(r.flush(), r.log.Sync()) })
	var err error
	r.log, r.ids, err = statefile.OpenSegmentIDLog(options.FS, options.Directory, statefile.ReceivedFileName, options.NodeID)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		problems.report(nil, err)
	}
	if err != nil {
		r.log.Invalidate()
	}
	maps.DeleteFunc(r.ids, func(id chain.SegmentID, _ bool) bool { return id.Range.Last <= options.Watermark.Ledger })
	_ = r.flush() // FlushMarks tries again and reports the error.
	return r
}

// syncReceived makes file durable, and at the same time the fact that its segment came from the node.
func (s *Store) syncReceived(file vfs.File, id chain.SegmentID) error {
	if held := s.table.findExact(id.Range); held != nil && held.isStitched.Load() {
		return file.Sync()
	}
	s.received.add(id)
	logResult := make(chan error, 1)
	go func() { logResult <- s.received.logSync.wait() }()
	return errors.Join(file.Sync(), <-logResult)
}

// WasReceived reports whether the unstitched segment of id is known to come from the node's own processes.
func (s *Store) WasReceived(id chain.SegmentID) bool { return s.received.contains(id) }

func (s *Store) hasUnknownOrigin(held *entry) bool {
	return !s.WasReceived(held.id) && !held.isStitched.Load()
}

func (r *receivedSet) add(ids ...chain.SegmentID) {
	r.mutex.Lock()
	for _, id := range ids {
		r.ids[id] = true
	}
	r.mutex.Unlock()
	r.log.Add(slices.Repeat(ids, receivedCopies)...)
}

func (r *receivedSet) remove(id chain.SegmentID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.ids, id)
}

func (r *receivedSet) contains(id chain.SegmentID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ids[id]
}

func (r *receivedSet) flush() error {
	r.mutex.Lock()
	count := len(r.ids) * receivedCopies
	r.mutex.Unlock()
	return r.log.Flush(count, func() []chain.SegmentID {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return slices.Repeat(slices.Collect(maps.Keys(r.ids)), receivedCopies)
	})
}
