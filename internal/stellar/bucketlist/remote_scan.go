package bucketlist

import (
	"maps"
	"slices"
	"sync"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// remoteScans is what the clones of a shallow list know about the deep buckets that eviction scans. It is safe for concurrent use.
type remoteScans struct {
	source DeepSource

	mutex   sync.Mutex
	buckets map[chain.Hash]*scannedBucket
	// evictedKeys holds the ledger that is announced to evict each LedgerKey.
	evictedKeys map[string]chain.Sequence
}

func newRemoteScans(source DeepSource) *remoteScans {
	return &remoteScans{source: source, buckets: map[chain.Hash]*scannedBucket{}, evictedKeys: map[string]chain.Sequence{}}
}

// scannedBucket is one deep bucket. A scan needs only its record boundaries and the records that it evicts, which are 1% of its bytes.
type scannedBucket struct {
	parts RemoteParts
	// getVersion returns the bucket's version without a load, or an error.
	getVersion func() (uint32, error)
	// lastCheckpoint is the newest checkpoint for which it was opened. remoteScans.mutex guards it.
	lastCheckpoint chain.Sequence

	// mutex is held during requests, so that a forecast and the scan share them.
	mutex   wait.Mutex
	layout  *bucketLayout
	records map[string]locatedRecord
}

// openBucket does not block.
func (s *remoteScans) openBucket(position Position, hash chain.Hash) *scannedBucket {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	opened := s.buckets[hash]
	if opened == nil {
		opened = &scannedBucket{parts: s.source.OpenScanned(position, hash)}
		opened.getVersion = func() (uint32, error) { return s.source.GetProtocolVersion(position.GetNewestLedger()) }
		s.buckets[hash] = opened
	}
	opened.lastCheckpoint = max(opened.lastCheckpoint, position.Checkpoint)
	return opened
}

// startLoad has the stores load the bucket at position in the background, if it is remote. The scan repeats a load that fails.
func (s *remoteScans) startLoad(position Position, firstLevel int, levels *archive.Levels) {
	if position.Level < firstLevel-1 || position.Level >= LevelCount || position.Level < firstLevel && position.IsCurr {
		return
	}
	hash := levels[position.Level].Snap
	if position.IsCurr {
		hash = levels[position.Level].Curr
	}
	if !hash.IsZero() {
		go func() { _, _, _ = s.openBucket(position, hash).describe() }()
	}
}

// dropReplaced forgets the buckets that l, which has just spilled into its deep levels, cannot scan any more.
func (s *remoteScans) dropReplaced(l *List) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.buckets, func(hash chain.Hash, opened *scannedBucket) bool {
		isListed := slices.ContainsFunc(l.levels[:], func(current level) bool {
			return current.curr.Hash() == hash || current.snap.Hash() == hash
		})
		return !isListed && opened.lastCheckpoint < l.ledger
	})
	s.dropEvictedKeys(l.ledger)
}

// dropEvictedKeys requires s.mutex.
func (s *remoteScans) dropEvictedKeys(before chain.Sequence) {
	maps.DeleteFunc(s.evictedKeys, func(_ string, ledger chain.Sequence) bool { return ledger < before })
}

func (s *remoteScans) addEvictedKey(ledgerKey []byte, ledger chain.Sequence) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictedKeys[string(ledgerKey)] = ledger
}

// listEvictedKeys returns the keys that the ledgers after lastClosed are announced to evict.
func (s *remoteScans) listEvictedKeys(lastClosed chain.Sequence) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropEvictedKeys(lastClosed + 1)
	return slices.Collect(maps.Keys(s.evictedKeys))
}

// getLayout returns the layout of the block that has offset, or of any block for a negative offset.
func (b *scannedBucket) getLayout(offset int64) (*bucketLayout, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	blockIndex := max(offset, 0) / layoutBlockBytes
	if b.layout != nil && (offset < 0 || b.layout.blockIndex == blockIndex) {
		return b.layout, nil
	}
	layout, err := queryLayout(b.parts, blockIndex)
	if err == nil {
		b.layout = layout
	}
	return layout, err
}

func (b *scannedBucket) describe() (version uint32, sizeBytes int64, _ error) {
	layout, err := b.getLayout(-1)
	if err != nil {
		return 0, 0, err
	}
	return layout.version &^ hotArchiveFlag, layout.sizeBytes, nil
}

// measureIfNewer is List.MeasureIfNewer. An old bucket may have gigabytes, and is not loaded if a header gives its version.
func (b *scannedBucket) measureIfNewer(minVersion uint32) (sizeBytes int64, _ error) {
	b.mutex.Lock()
	isLoaded := b.layout != nil
	b.mutex.Unlock()
	if !isLoaded {
		if version, err := b.getVersion(); err == nil && version < minVersion {
			return 0, nil
		}
	}
	version, sizeBytes, err := b.describe()
	if version < minVersion {
		return 0, err
	}
	return sizeBytes, err
}

// findBoundary returns the first offset from target on at which a record starts, or else the size of the bucket.
func (b *scannedBucket) findBoundary(target int64) (int64, error) {
	_, sizeBytes, err := b.describe()
	if err != nil || target >= sizeBytes {
		return sizeBytes, err
	}
	layout, err := b.getLayout(target)
	if err != nil {
		return 0, err
	}
	start := layout.blockIndex * layoutBlockBytes
	index, _ := slices.BinarySearch(layout.boundaries, uint32((target-start+3)/4))
	return start + 4*int64(layout.boundaries[min(index, len(layout.boundaries)-1)]), nil
}

// locateRecords returns the record of each of keys. A request also asks for those of listLaterKeys.
func (b *scannedBucket) locateRecords(keys []string, listLaterKeys func() []string) ([]locatedRecord, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if slices.ContainsFunc(keys, func(ledgerKey string) bool { _, isKnown := b.records[ledgerKey]; return !isKnown }) {
		asked := append(listLaterKeys(), keys...)
		slices.Sort(asked)
		asked = slices.Compact(asked)
		found, err := queryKeys(b.parts, asked, false)
		if err != nil {
			return nil, err
		}
		b.records = make(map[string]locatedRecord, len(asked))
		for index, ledgerKey := range asked {
			b.records[ledgerKey] = found[index]
		}
	}
	located := make([]locatedRecord, len(keys))
	for index, ledgerKey := range keys {
		located[index] = b.records[ledgerKey]
	}
	return located, nil
}

// ScanForecast describes the buckets that a shallow list will have, which makes the stores load the
// deep ones before a scan reaches them. It belongs to one goroutine, which may run beside any method of the list.
type ScanForecast struct {
	scans      *remoteScans
	firstLevel int
	// checkpoint is the one whose deep levels are in buckets. The other levels are assumed to keep their sizes.
	checkpoint chain.Sequence
	buckets    map[BucketID]forecastBucket
}

// forecastBucket has a hash and a checkpoint that lists it if it is remote, and otherwise a version and a size.
type forecastBucket struct {
	hash       chain.Hash
	checkpoint chain.Sequence
	version    uint32
	sizeBytes  int64
}

// NewScanForecast returns a forecast for l, which is shallow.
func (l *List) NewScanForecast() *ScanForecast {
	f := &ScanForecast{
		scans: l.deep.scans, firstLevel: l.deep.FirstLevel, checkpoint: l.ledger.Checkpoint(), buckets: map[BucketID]forecastBucket{},
	}
	for _, id := range listBucketIDs() {
		if current := l.getBucket(id); current != nil && current.isStub {
			f.buckets[id] = forecastBucket{hash: current.hash, checkpoint: f.checkpoint}
		} else {
			f.buckets[id] = forecastBucket{version: current.getVersion(), sizeBytes: current.SizeBytes()}
		}
	}
	return f
}

// MeasureIfNewer is List.MeasureIfNewer at a checkpoint, which must not decrease from call to call.
func (f *ScanForecast) MeasureIfNewer(position Position, minVersion uint32) (sizeBytes int64, _ error) {
	for GetNextDeepChange(f.checkpoint, f.firstLevel) <= position.Checkpoint {
		f.checkpoint = GetNextDeepChange(f.checkpoint, f.firstLevel)
		levels, err := f.scans.source.GetLevels(f.checkpoint)
		if err != nil {
			return 0, err
		}
		for index := f.firstLevel; index < LevelCount; index++ {
			f.buckets[BucketID{index, true}] = forecastBucket{hash: levels[index].Curr, checkpoint: f.checkpoint}
			f.buckets[BucketID{index, false}] = forecastBucket{hash: levels[index].Snap, checkpoint: f.checkpoint}
		}
	}
	described := f.buckets[position.BucketID]
	switch {
	case !described.hash.IsZero():
		return f.scans.openBucket(Position{described.checkpoint, position.BucketID}, described.hash).measureIfNewer(minVersion)
	case described.version < minVersion:
		return 0, nil
	}
	return described.sizeBytes, nil
}
