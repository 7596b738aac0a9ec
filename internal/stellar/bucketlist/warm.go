package bucketlist

import (
	"cmp"
	"runtime/debug"
	"slices"

	"ledgersync/internal/platform/cpucache"
)

// warmBatchSize bounds the lookups whose cache misses overlap.
const warmBatchSize = 64

// warmLookup is one lookup of Warm or WriteAnswer.
type warmLookup struct {
	tag         tag
	filterHash  filterHash
	source      *bucket // the newest whose filter admits tag
	search      interpolation
	start       int // the result of findPrefix
	recordIndex int
}

// Warm brings what Get would read for ledgerKeys into the CPU's caches. It takes each step for many keys at once, so that
// their cache misses overlap. It asks no DeepSource, and leaves malformed keys and damaged files for Get to report.
func (l *List) Warm(ledgerKeys [][]byte) {
	defer ignoreFault(debug.SetPanicOnFault(true))
	var buffer [warmBatchSize]warmLookup
	for batch := range slices.Chunk(ledgerKeys, warmBatchSize) {
		lookups := buffer[:0]
		for _, ledgerKey := range batch {
			if parsed, err := parseKey(ledgerKey); err == nil {
				keyTag := parsed.computeTag()
				lookups = append(lookups, warmLookup{tag: keyTag, filterHash: computeFilterHash(keyTag)})
			}
		}
		pending := lookups
		for index := range cmp.Or(l.deep.FirstLevel, LevelCount) {
			pending = l.levels[index].snap.claimLookups(l.levels[index].curr.claimLookups(pending))
		}
		pending = l.deep.remote.getResident().claimLookups(l.deep.overlay.claimLookups(pending))
		warmRecords(lookups[:len(lookups)-len(pending)])
		if l.IsShallow() {
			l.deep.remote.warmAnswers(pending)
		}
	}
}

// claimLookups makes b the source of the lookups that its filter admits, moves those to the front, and returns the others.
func (b *bucket) claimLookups(lookups []warmLookup) []warmLookup {
	if b.getRecordCount() == 0 {
		return lookups
	}
	b = cmp.Or(b.lookupView, b)
	if len(b.filter) > 0 {
		for index := range lookups {
			cpucache.LoadValue(b.filter.getWord(lookups[index].filterHash))
		}
	}
	claimedCount := 0
	for index := range lookups {
		if b.filter.mayContain(lookups[index].filterHash) {
			lookups[index].source = b
			lookups[claimedCount], lookups[index] = lookups[index], lookups[claimedCount]
			claimedCount++
		}
	}
	return lookups[claimedCount:]
}

// locateRecords sets the start of each of lookups.
func locateRecords(lookups []warmLookup) {
	for index := range lookups {
		lookups[index].search = lookups[index].source.startInterpolation(lookups[index].tag.getPrefix())
	}
	for range interpolationStepCount {
		for index := range lookups {
			if lookup := &lookups[index]; lookup.search.start < lookup.search.end {
				lookup.search.advance(lookup.source.slots)
			}
		}
	}
	for index := range lookups {
		lookups[index].start = lookups[index].source.findPrefix(lookups[index].tag.getPrefix())
	}
}

// warmRecords reads the slots and the record that findRecord would for each of lookups.
func warmRecords(lookups []warmLookup) {
	locateRecords(lookups)
	for index := range lookups {
		lookup := &lookups[index]
		prefix, slots, start := lookup.tag.getPrefix(), lookup.source.slots, lookup.start
		lookup.recordIndex = -1
		for recordIndex := start; recordIndex < min(start+maxScannedSlotCount, len(slots)-1) && slots[recordIndex].tag.getPrefix() == prefix; recordIndex++ {
			if slots[recordIndex].tag == lookup.tag {
				lookup.recordIndex = recordIndex
				break
			}
		}
	}
	for index := range lookups {
		if lookup := &lookups[index]; lookup.recordIndex >= 0 {
			cpucache.LoadBytes(lookup.source.getRecord(lookup.recordIndex))
		}
	}
}
