package state

import (
	"slices"
	"sync/atomic"

	"ledgersync/internal/platform/cpucache"
)

// preloadBatchSize bounds the reads whose cache misses overlap.
const preloadBatchSize = 64

// recentHashes is a direct-mapped set of the hashes of keys that Preloaders have read, and that the cache therefore probably holds.
type recentHashes [1 << 17]atomic.Uint32

// Preloader is a ReadSink that reads the entries of later ledgers from a copy of a State's
// Reader, on another goroutine. It is not safe for concurrent use. See journal/sharded-generation.md.
type Preloader struct {
	origin   preloadOrigin
	snapshot Reader
	recent   *recentHashes
	keyBytes []byte
	reads    []preloadedRead
}

// preloadOrigin names the version of a State that a Preloader reads.
type preloadOrigin struct {
	state         *State
	finishedCount uint32
}

type preloadedRead struct {
	keyStart, keyEnd, valueStart, valueEnd uint32
	hash                                   uint32
	isAbsent                               bool // without a call of the Reader
}

// Preload is the entries that one ledger is predicted to read and that the cache may lack, as of an earlier ledger.
type Preload struct {
	origin       preloadOrigin
	keys, values []byte
	reads        []preloadedRead
}

// NewPreloader returns a Preloader for the ledgers after the last closed one. s is between ledgers,
// and snapshot has the present content of its Reader and never changes.
func (s *State) NewPreloader(snapshot Reader) *Preloader {
	if s.recent == nil {
		s.recent = new(recentHashes)
	}
	return &Preloader{origin: preloadOrigin{s, s.cache.finishedCount}, snapshot: snapshot, recent: s.recent}
}

// AddKey implements ReadSink.
func (p *Preloader) AddKey(key []byte) { p.addRead(key, false) }

// AddAbsentKey is AddKey for an entry that the caller knows to be absent from the snapshot.
func (p *Preloader) AddAbsentKey(key []byte) { p.addRead(key, true) }

// AddScan implements ReadSink. Scans are too rare to prepare.
func (*Preloader) AddScan([]byte) {}

func (p *Preloader) addRead(key []byte, isAbsent bool) {
	hash := computeHash(key)
	recent := &p.recent[hash%uint32(len(p.recent))]
	if recent.Load() == hash { // A key that is left out by mistake costs only time.
		return
	}
	recent.Store(hash)
	start := uint32(len(p.keyBytes))
	p.keyBytes = append(p.keyBytes, key...)
	p.reads = append(p.reads, preloadedRead{keyStart: start, keyEnd: uint32(len(p.keyBytes)), hash: hash, isAbsent: isAbsent})
}

// ReadEntries returns the entries of the keys that were added since the last call.
// It returns nil if one cannot be read, which State.Load then reports.
func (p *Preloader) ReadEntries() *Preload {
	const typicalEntryBytes = 160
	preload := &Preload{origin: p.origin, keys: p.keyBytes, reads: p.reads, values: make([]byte, 0, typicalEntryBytes*len(p.reads))}
	p.keyBytes, p.reads = nil, nil
	keys := make([][]byte, 0, preloadBatchSize)
	for batch := range slices.Chunk(preload.reads, preloadBatchSize) {
		keys = keys[:0]
		for index := range batch {
			if read := &batch[index]; !read.isAbsent {
				keys = append(keys, preload.getKey(read))
			}
		}
		if reader, canWarm := p.snapshot.(warmingReader); canWarm {
			reader.Warm(keys)
		}
		for index := range batch {
			if preload.readValue(p.snapshot, &batch[index]) != nil {
				return nil
			}
		}
	}
	return preload
}

func (p *Preload) getKey(read *preloadedRead) []byte { return p.keys[read.keyStart:read.keyEnd] }
func (p *Preload) getValue(read *preloadedRead) []byte {
	return p.values[read.valueStart:read.valueEnd]
}

func (p *Preload) readValue(snapshot Reader, read *preloadedRead) (err error) {
	if read.isAbsent {
		return nil
	}
	read.valueStart = uint32(len(p.values))
	p.values, err = appendValidEntry(snapshot, p.values, p.getKey(read))
	read.valueEnd = uint32(len(p.values))
	return err
}

// InsertPreload adds the entries of preload that the cache lacks. s is between ledgers.
// It ignores a preload that is nil, of another State, or possibly outdated.
func (s *State) InsertPreload(preload *Preload) {
	c := &s.cache
	// An entry that has changed since the snapshot must still be in the cache.
	if preload == nil || preload.origin.state != s || preload.origin.finishedCount < c.lastEvictedChange {
		return
	}
	cpucache.LoadSlice(preload.reads)
	cpucache.LoadBytes(preload.keys)
	cpucache.LoadBytes(preload.values)
	for batch := range slices.Chunk(preload.reads, preloadBatchSize) {
		for index := range batch {
			cpucache.LoadValue(&c.table[batch[index].hash&c.getMask()].hash)
		}
		c.warmFreeEntries(len(batch))
		for index := range batch {
			if read := &batch[index]; c.findByHash(read.hash) == nil {
				e := c.insert(preload.getKey(read), read.hash)
				e.value = append(e.value, preload.getValue(read)...)
				c.accountSize(e)
			}
		}
	}
}
