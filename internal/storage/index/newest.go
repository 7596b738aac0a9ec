package index

import (
	"cmp"
	"math"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// KeySet is the keys that equal Key in the prefix and in the first FixedWords words of the suffix.
type KeySet struct {
	_          struct{} `cbor:",toarray"`
	Key        Key
	FixedWords int
}

// NewEntrySet returns the set of just the key of one entry. ledgerKey is a LedgerKey.
func NewEntrySet(ledgerKey []byte) KeySet { return KeySet{Key: NewEntryKey(ledgerKey), FixedWords: 2} }

// NewTrustLineSet returns the keys of all trust lines of account.
func NewTrustLineSet(account [32]byte) KeySet {
	return KeySet{Key: Key{Prefix: getTrustLinePrefix(account)}}
}

// Holder identifies a trust line among those of one asset. Holders are ordered as arrays.
type Holder [2]uint64

// GetKeySet returns the keys among which the holder's trust line is.
func (h Holder) GetKeySet() KeySet {
	return KeySet{Key: Key{Prefix: h[0], Suffix: [2]uint64{h[1]}}, FixedWords: 1}
}

// GetHolder returns the Holder of the trust line with key k.
func (k Key) GetHolder() Holder { return Holder{k.Prefix, k.Suffix[0]} }

// CompareHolders orders holders.
func CompareHolders(a, b Holder) int { return slices.Compare(a[:], b[:]) }

// Contains reports whether key is in s.
func (s KeySet) Contains(key Key) bool {
	return key.Prefix == s.Key.Prefix && (s.FixedWords < 1 || key.Suffix[0] == s.Key.Suffix[0]) && (s.FixedWords < 2 || key.Suffix[1] == s.Key.Suffix[1])
}

// SearchNewest returns the newest covered ledger at or below asOf of each key of keySets. Its cost depends on the
// number of keys, not on their entries. Sets in the order of their prefixes share the reads of filters and fences.
// As in Search, each result is a candidate that the caller confirms.
func (s *Snapshot) SearchNewest(keySets []KeySet, asOf chain.Sequence) (map[Key]chain.Sequence, error) {
	newest, within := make(map[Key]chain.Sequence, len(keySets)), chain.Range{First: 1, Last: asOf}
	var buffer []byte
	var candidates []KeySet
	for _, current := range slices.SortedFunc(slices.Values(s.runs), func(a, b runView) int { return cmp.Compare(b.span.Last, a.span.Last) }) {
		candidates = candidates[:0]
		for _, keys := range keySets {
			isFinal := keys.FixedWords == len(keys.Key.Suffix) && newest[keys.Key] >= current.span.Last
			if !isFinal && current.isSearchable(keys.Key, within) {
				candidates = append(candidates, keys)
			}
		}
		scan := newCursor(current.runReader, false)
		err := current.visitMatches(&buffer, candidates, func(keys KeySet) error { return current.collectNewest(scan, keys, asOf, newest) })
		if scan.release(); err != nil {
			return nil, s.index.handleReadError(current.run, err)
		}
	}
	return newest, nil
}

// collectNewest scans keys backward and seeks over the entries of each key
// that are above asOf or below its newest change.
func (v runView) collectNewest(scan *cursor, keys KeySet, asOf chain.Sequence, newest map[Key]chain.Sequence) error {
	target := Entry{Key: keys.Key, Ledger: asOf}
	for word := max(keys.FixedWords, 0); word < len(target.Key.Suffix); word++ {
		target.Key.Suffix[word] = math.MaxUint64
	}
	for isValid := scan.seekAtOrBelow(&target); isValid && keys.Contains(scan.getEntry().Key); {
		entry := *scan.getEntry()
		switch {
		case entry.Ledger > asOf:
			isValid = scan.seekAtOrBelow(&Entry{Key: entry.Key, Ledger: asOf})
		case !v.isValidLedger(entry.Ledger):
			isValid = scan.movePrevious()
		default:
			newest[entry.Key] = max(newest[entry.Key], entry.Ledger)
			isValid = keys.FixedWords < len(entry.Key.Suffix) && scan.seekAtOrBelow(&Entry{Key: entry.Key})
		}
	}
	return scan.err
}

// SearchHolders returns, in order, the first limit holders above after whose trust
// line of asset a covered ledger at or below asOf created. It may since have been removed.
func (s *Snapshot) SearchHolders(asset ledgerview.Asset, after Holder, asOf chain.Sequence, limit int) (holders []Holder, err error) {
	start := Entry{Key: Key{Prefix: getHolderPrefix(asset), Suffix: after}, Ledger: math.MaxUint32}
	runs, err := s.selectRuns(start.Key, chain.Range{First: 1, Last: asOf})
	if err != nil {
		return nil, err
	}
	for _, current := range runs {
		scan := newCursor(current.runReader, false)
		var found []Holder
		for isValid := scan.seekAtOrAbove(&start); isValid && scan.getEntry().Key.Prefix == start.Key.Prefix && len(found) < limit; isValid = scan.moveNext() {
			entry := scan.getEntry()
			if len(holders) == limit && CompareHolders(entry.Key.Suffix, holders[limit-1]) > 0 {
				break
			}
			if entry.Ledger <= asOf && current.isValidLedger(entry.Ledger) && (len(found) == 0 || found[len(found)-1] != entry.Key.Suffix) {
				found = append(found, entry.Key.Suffix)
			}
		}
		err := scan.err
		if scan.release(); err != nil {
			return nil, s.index.handleReadError(current.run, err)
		}
		holders = MergeHolders(holders, found, limit)
	}
	return holders, nil
}

// MergeHolders returns the first limit of the holders of both lists, once each.
func MergeHolders(holders, others []Holder, limit int) []Holder {
	holders = append(holders, others...)
	slices.SortFunc(holders, CompareHolders)
	holders = slices.Compact(holders)
	return holders[:min(len(holders), limit)]
}
