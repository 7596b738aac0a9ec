package meta

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// maxRepairCandidates bounds one search for lastModifiedLedgerSeq.
const maxRepairCandidates = 1 << 24

// restoredEntry is an archived entry that is restored after the upgrade to protocol 24, within its checkpoint.
// If it was repaired, its RESTORED change has the repaired value, but not that value's lastModifiedLedgerSeq.
type restoredEntry struct {
	value []byte
	// candidates holds the possible values of that field. A repaired value is not older than the archived one.
	candidates chain.Range
	// isRewritten is set if its data differs from that before the upgrade, so that it must have been repaired.
	isRewritten bool
}

// listRestoredEntries returns the entries of hotArchive, other than those of repairs, that the meta of ledgers restores.
func listRestoredEntries(hotArchive *bucketlist.List, repairs []bucketlist.Change, ledgers []chain.Ledger) (restored []restoredEntry, err error) {
	isListed := map[string]bool{}
	for _, repair := range repairs {
		key, _ := bucketlist.AppendKey(nil, repair.Data) // The key of a bucket record parses.
		isListed[string(key)] = true
	}
	visit := func(changes *[]ledgermeta.Change) error {
		for _, change := range *changes {
			if change.Type != xdr.LedgerEntryChangeTypeLedgerEntryRestored || isListed[string(change.Key)] {
				continue
			}
			archived, found, err := hotArchive.Get(nil, change.Key)
			if err != nil {
				return err
			}
			if isListed[string(change.Key)] = true; found {
				isRewritten := !bytes.Equal(archived[entryDataOffset:], change.Entry[entryDataOffset:])
				candidates := chain.Range{First: chain.Sequence(binary.BigEndian.Uint32(archived)), Last: hotArchive.Ledger()}
				restored = append(restored, restoredEntry{bytes.Clone(change.Entry), candidates, isRewritten})
			}
		}
		return nil
	}
	var parsed ledgermeta.Ledger
	for _, ledger := range ledgers {
		if ledger.Meta != nil && parsed.ParseValid(ledger.Meta) == nil {
			err = errors.Join(err, parsed.VisitChanges(visit))
		}
	}
	return restored, err
}

// listRepairHypotheses returns the subsets of restored that may have been repaired: the
// rewritten entries, alone and with each other entry, whose repair may have changed only lastModifiedLedgerSeq.
func listRepairHypotheses(restored []restoredEntry) (hypotheses [][]restoredEntry) {
	rewritten := slices.DeleteFunc(slices.Clone(restored), func(entry restoredEntry) bool { return !entry.isRewritten })
	if len(rewritten) > 0 {
		hypotheses = append(hypotheses, rewritten)
	}
	for _, entry := range restored {
		if !entry.isRewritten {
			hypotheses = append(hypotheses, append(slices.Clone(rewritten), entry))
		}
	}
	return hypotheses
}

// solveRepairs returns the changes that archive entries with the lastModifiedLedgerSeq values
// for which the hot archive, after batch and them, has a hash that isExpected accepts. It returns nil if it finds none.
func solveRepairs(ctx context.Context, hotArchive *bucketlist.List, version uint32, batch []bucketlist.Change, entries []restoredEntry,
	isExpected func(hotArchiveHash chain.Hash) bool) (repairs []bucketlist.Change, err error) {
	if len(entries) == 0 {
		return nil, nil
	}
	ledger, candidateCount := hotArchive.Ledger()+1, uint64(1)
	for _, entry := range entries {
		if candidateCount *= uint64(entry.candidates.Count()); candidateCount > maxRepairCandidates {
			return nil, nil
		}
		repairs = append(repairs, bucketlist.Change{Kind: bucketlist.Live, Data: bytes.Clone(entry.value)})
	}
	next := hotArchive.Clone()
	defer next.Close()
	if next.AddHotArchiveBatch(ledger, version, slices.Concat(batch, repairs)) != nil {
		return nil, next.Verify() // Unless the disk is at fault, a false copy restores an entry that batch has.
	}
	content, computeListHash, err := next.CopyNewestBucket()
	if err != nil {
		return nil, err
	}
	offsets := make([]int, len(entries))
	for index, entry := range entries {
		offsets[index] = bytes.Index(content, entry.value)
	}
	// setCandidate writes the values of a candidate, newest first, to the slices that getTarget returns.
	setCandidate := func(candidate uint64, getTarget func(index int) []byte) {
		for index, entry := range entries {
			count := uint64(entry.candidates.Count())
			binary.BigEndian.PutUint32(getTarget(index), uint32(entry.candidates.Last)-uint32(candidate%count))
			candidate /= count
		}
	}
	prefixBytes, prefix := slices.Min(offsets), sha256.New()
	prefix.Write(content[:prefixBytes])
	var nextCandidate atomic.Uint64
	var solution atomic.Pointer[uint64]
	var group sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			own := bytes.Clone(content)
			for candidate := nextCandidate.Add(1) - 1; candidate < candidateCount && solution.Load() == nil && ctx.Err() == nil; candidate = nextCandidate.Add(1) - 1 {
				setCandidate(candidate, func(index int) []byte { return own[offsets[index]:] })
				hasher, _ := prefix.(hash.Cloner).Clone() // SHA-256 can be cloned.
				hasher.Write(own[prefixBytes:])
				if activity.Note(ctx); isExpected(computeListHash(chain.Hash(hasher.Sum(nil)))) {
					solution.Store(new(candidate))
				}
			}
		})
	}
	if group.Wait(); solution.Load() == nil {
		return nil, context.Cause(ctx)
	}
	setCandidate(*solution.Load(), func(index int) []byte { return repairs[index].Data })
	return repairs, nil
}
