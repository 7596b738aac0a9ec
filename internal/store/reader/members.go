package reader

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
)

const (
	// minSearchedMembers is how many members a store returns at least, since any number of them may have been removed.
	minSearchedMembers = 1024
	// maxMemberReads is the number of ledgers that one ReadMembers reads at once.
	maxMemberReads = 4
)

type membersRequest struct {
	List   index.List
	After  uint64
	Within chain.Range
	Limit  int
}

var searchMembersOperation = operation[membersRequest, index.MemberPage]{"SearchMembers", execution.searchMembers}

func (e execution) searchMembers(request *membersRequest) (*index.MemberPage, error) {
	return e.snapshot.SearchMembers(request.List, request.After, request.Within, max(request.Limit, 1))
}

// SearchMembers returns, in order, at most limit of the members of list above after that may exist after ledger asOf.
// next is the after of the following page, or 0 at the end of the list. A page that is short or empty need not be the last.
func (r *Reader) SearchMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit int) (
	candidates []index.Candidate, next uint64, err error,
) {
	return r.searchCandidates(ctx, membersRequest{list, after, chain.Range{First: 1, Last: asOf}, limit})
}

func (r *Reader) searchCandidates(ctx context.Context, request membersRequest) (candidates []index.Candidate, next uint64, err error) {
	if err := r.CheckSynced(ctx, request.Within.Last); err != nil {
		return nil, 0, err
	}
	limit, merged := max(request.Limit, 1), index.MemberPage{Last: index.LastMember}
	request.Limit = max(limit, minSearchedMembers)
	err = searchMembersOperation.search(ctx, r, request.Within, &request, func(_ *peer, page *index.MemberPage) chain.Range {
		merged.Merge(page)
		return request.Within
	})
	switch candidates = merged.ListCandidates(request.List); {
	case err != nil:
		return nil, 0, err
	case len(candidates) > limit:
		return candidates[:limit], candidates[limit-1].Member, nil
	case merged.Last == index.LastMember:
		return candidates, 0, nil
	}
	return candidates, merged.Last, nil
}

// ReadMembers is SearchMembers for a list of entries. It returns those that exist after ledger asOf, and evicted ones, in the order
// of their members. Entries that share a member are on one page, which may therefore exceed limit.
func (r *Reader) ReadMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit int) (
	versions []EntryVersion, next uint64, err error,
) {
	return r.readMembers(ctx, membersRequest{list, after, chain.Range{First: 1, Last: asOf}, limit})
}

// CountMembers returns the number of entries of list that a range of ledgers has added and that exist after it. It needs no other ledger.
func (r *Reader) CountMembers(ctx context.Context, list index.List, within chain.Range) (count int, _ error) {
	for request := (membersRequest{List: list, Within: within, Limit: minSearchedMembers}); ; {
		versions, next, err := r.readMembers(ctx, request)
		if count += len(versions); next == 0 {
			return count, err
		}
		request.After = next
	}
}

func (r *Reader) readMembers(ctx context.Context, request membersRequest) (versions []EntryVersion, next uint64, err error) {
	candidates, next, err := r.searchCandidates(ctx, request)
	seenKeys, liveCounts := map[string]bool{}, map[uint64]int{}
	// The last creation nearly always is that of the live entry. Earlier ones are read only while one may be missing.
	for err == nil && len(candidates) > 0 {
		var found []EntryVersion
		found, err = r.readLastCreated(ctx, request.List, candidates, request.Within.Last, seenKeys)
		for _, version := range found {
			liveCounts[index.GetEntryMember(version.Key)]++
		}
		versions = append(versions, found...)
		for i := range candidates {
			candidates[i].Ledgers = candidates[i].Ledgers[:len(candidates[i].Ledgers)-1]
		}
		candidates = slices.DeleteFunc(candidates, func(candidate index.Candidate) bool {
			return len(candidate.Ledgers) == 0 || liveCounts[candidate.Member] >= candidate.MaxLiveCount
		})
	}
	if err != nil {
		return nil, 0, err
	}
	slices.SortFunc(versions, func(a, b EntryVersion) int {
		return cmp.Or(cmp.Compare(index.GetEntryMember(a.Key), index.GetEntryMember(b.Key)), bytes.Compare(a.Key, b.Key))
	})
	return versions, next, nil
}

// readLastCreated returns the live versions of the entries that the last ledger of each candidate created,
// except those in seenKeys, to which it adds.
func (r *Reader) readLastCreated(ctx context.Context, list index.List, candidates []index.Candidate, asOf chain.Sequence,
	seenKeys map[string]bool,
) ([]EntryVersion, error) {
	requests := entryRequests{}
	for _, candidate := range candidates {
		request := requests.getRequest(candidate.Ledgers[len(candidate.Ledgers)-1])
		request.List, request.Members = list, append(request.Members, candidate.Member)
	}
	created, err := r.readEntries(ctx, requests)
	if err != nil {
		return nil, err
	}
	var versions []EntryVersion
	for _, version := range created {
		if !seenKeys[string(version.Key)] {
			seenKeys[string(version.Key)], versions = true, append(versions, version)
		}
	}
	if err := r.updateVersions(ctx, versions, asOf); err != nil {
		return nil, err
	}
	for i := range versions {
		if version := &versions[i]; version.IsEvicted {
			previous, err := r.findVersion(ctx, version.Key, version.Ledger-1)
			if err != nil {
				return nil, err
			}
			version.Entry = previous.Entry
		}
	}
	return slices.DeleteFunc(versions, func(version EntryVersion) bool { return version.Entry == nil }), nil
}

// updateVersions replaces each of versions by the newest at or below asOf.
func (r *Reader) updateVersions(ctx context.Context, versions []EntryVersion, asOf chain.Sequence) error {
	keySets := make([]index.KeySet, len(versions))
	for i, version := range versions {
		keySets[i] = index.NewEntrySet(version.Key)
	}
	newest, err := r.SearchNewest(ctx, keySets, asOf)
	if err != nil {
		return err
	}
	requests, outdated := entryRequests{}, map[string]*EntryVersion{}
	for i := range versions {
		if ledger := newest[keySets[i].Key]; ledger != versions[i].Ledger {
			request := requests.getRequest(max(ledger, versions[i].Ledger))
			request.Keys, outdated[string(versions[i].Key)] = append(request.Keys, versions[i].Key), &versions[i]
		}
	}
	changed, err := r.readEntries(ctx, requests)
	if err != nil {
		return err
	}
	for _, version := range changed {
		if target := outdated[string(version.Key)]; target != nil {
			*target = version
			delete(outdated, string(version.Key))
		}
	}
	for _, version := range outdated { // The newest hit was that of another entry with the same index key.
		if *version, err = r.findVersion(ctx, version.Key, asOf); err != nil {
			return err
		}
	}
	return nil
}

// findVersion confirms each candidate, so it does not depend on unique index keys. Ledger is 0 if no ledger changed the entry.
func (r *Reader) findVersion(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (EntryVersion, error) {
	for sequence, err := range r.SearchLedgers(ctx, index.NewEntryKey(ledgerKey), chain.Range{First: 1, Last: asOf}, index.Descending, 1) {
		var versions []EntryVersion
		if err == nil {
			versions, err = r.readEntries(ctx, entryRequests{sequence: {Ledger: sequence, Keys: [][]byte{ledgerKey}}})
		}
		if err != nil {
			return EntryVersion{}, err
		} else if len(versions) > 0 {
			return versions[0], nil
		}
	}
	return EntryVersion{Key: ledgerKey}, nil
}

// readEntriesRequest selects the entries with Keys that Ledger changed, and those of Members that it added to List.
type readEntriesRequest struct {
	Ledger  chain.Sequence
	Keys    [][]byte
	List    index.List
	Members []uint64 // ascending
}

type readEntriesReply struct{ Versions []EntryVersion }

type entryRequests map[chain.Sequence]*readEntriesRequest

func (e entryRequests) getRequest(ledger chain.Sequence) *readEntriesRequest {
	if e[ledger] == nil {
		e[ledger] = &readEntriesRequest{Ledger: ledger}
	}
	return e[ledger]
}

// readEntries returns the versions that requests select, in no particular order.
func (r *Reader) readEntries(ctx context.Context, requests entryRequests) (versions []EntryVersion, _ error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxMemberReads)
	for _, sequence := range slices.Sorted(maps.Keys(requests)) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			reply, err := readEntriesOperation.route(ctx, r, sequence, requests[sequence])
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				versions = append(versions, reply.Versions...)
			}
			return err
		})
	}
	err := group.Wait()
	return versions, err
}

var readEntriesOperation = operation[readEntriesRequest, readEntriesReply]{"ReadEntries", execution.readEntries}

// readEntries adds nothing to the cache, as readBalances does not.
func (e execution) readEntries(request *readEntriesRequest) (*readEntriesReply, error) {
	reply := new(readEntriesReply)
	extract := func(ledger *chain.Ledger) (err error) {
		if reply.Versions, err = request.extractVersions(ledger); err != nil {
			return fmt.Errorf("ledger %d: %w", ledger.Sequence, err)
		}
		return nil
	}
	if cached := e.reader.cache.get(request.Ledger); cached != nil {
		return reply, extract(&cached.Ledger)
	}
	return reply, e.segments.ReadInScope(segmentstore.ScopeStitched, request.Ledger, func(source *segment.Reader) error {
		return source.VisitMeta([]chain.Sequence{request.Ledger}, extract)
	})
}

func (r *readEntriesRequest) extractVersions(ledger *chain.Ledger) (versions []EntryVersion, err error) {
	isEvicted := map[string]bool{} // has the selected keys
	for _, key := range r.Keys {
		isEvicted[string(key)] = false
	}
	err = ledgerview.VisitLedgerMeta(ledger.Meta, ledgerview.MetaVisitor{VisitChange: func(change *ledgerview.Change) {
		_, isSelected := isEvicted[string(change.Key)]
		if !isSelected && len(r.Members) > 0 && r.List.IsCreatedBy(change) {
			_, isSelected = slices.BinarySearch(r.Members, index.GetEntryMember(change.Key))
		}
		if isSelected {
			isEvicted[string(change.Key)] = change.Stage == ledgerview.StageEviction
		}
	}})
	if err != nil {
		return nil, err
	}
	entries, err := ledgerview.GetFinalEntries(ledger.Meta, func(key []byte) bool {
		_, isSelected := isEvicted[string(key)]
		return isSelected
	})
	for key, entry := range entries {
		versions = append(versions, EntryVersion{Key: []byte(key), Entry: bytes.Clone(entry), Ledger: ledger.Sequence, IsEvicted: isEvicted[key]})
	}
	return versions, err
}
