package state

import "ledgersync/internal/platform/cpucache"

// warmingReader is a Reader that can prepare several calls to Get at once, as *bucketlist.List does.
type warmingReader interface{ Warm(keys [][]byte) }

// Warmer is a ReadSink that brings the entries of a State into the CPU's caches just before they
// are loaded, many at a time, so that their cache misses overlap. It changes no State.
type Warmer struct {
	keyBytes []byte
	reads    []warmRead
	missing  [][]byte
}

type warmRead struct {
	keyEnd int // in Warmer.keyBytes
	entry  *entry
	hash   uint32
}

// AddKey implements ReadSink.
func (w *Warmer) AddKey(key []byte) {
	w.keyBytes = append(w.keyBytes, key...)
	w.reads = append(w.reads, warmRead{keyEnd: len(w.keyBytes)})
}

// AddScan implements ReadSink. Scans are too rare to prepare.
func (*Warmer) AddScan([]byte) {}

// Warm prepares s for loading the keys that were added since the last call.
func (w *Warmer) Warm(s *State) {
	c, start := &s.cache, 0
	for index := range w.reads {
		read := &w.reads[index]
		read.hash, start = computeHash(w.keyBytes[start:read.keyEnd]), read.keyEnd
	}
	for index := range w.reads {
		cpucache.LoadValue(&c.table[w.reads[index].hash&c.getMask()].hash)
	}
	start = 0
	for index := range w.reads {
		read := &w.reads[index]
		if read.entry = c.findByHash(read.hash); read.entry == nil {
			w.missing = append(w.missing, w.keyBytes[start:read.keyEnd])
		}
		start = read.keyEnd
	}
	for index := range w.reads {
		if e := w.reads[index].entry; e != nil {
			e.loadLines()
		}
	}
	c.warmFreeEntries(len(w.missing))
	if reader, canWarm := s.reader.(warmingReader); canWarm && len(w.missing) > 0 {
		reader.Warm(w.missing)
	}
	w.keyBytes, w.reads, w.missing = w.keyBytes[:0], w.reads[:0], w.missing[:0]
}

// warmFreeEntries reads the entries that the next insertedCount keys will take.
func (c *cache) warmFreeEntries(insertedCount int) {
	for _, number := range c.freeNumbers[max(len(c.freeNumbers)-insertedCount, 0):] {
		c.getEntry(number).loadLines()
	}
}

// findByHash returns an entry with hash, or nil. It reads only the table.
func (c *cache) findByHash(hash uint32) *entry {
	for index := hash & c.getMask(); c.table[index].number != 0; index = (index + 1) & c.getMask() {
		if c.table[index].hash == hash {
			return c.getEntry(c.table[index].number)
		}
	}
	return nil
}

// loadLines reads each cache line of e.
func (e *entry) loadLines() { cpucache.LoadStruct(e) }
