package reader

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
)

// minSearchedMembers is how many members a store returns at least, since any number of them may have been removed.
const minSearchedMembers = 1024

type membersRequest struct {
	List   index.List
	After  uint64
	Within chain.Range
	Limit  int
}

func (*membersRequest) getMinRulesVersion() uint32 { return 3 }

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
// of their members. Entries that share a member are on one page, which may therefore exceed limit. It reads parallelCount ledgers at once.
func (r *Reader) ReadMembers(ctx context.Context, list index.List, after uint64, asOf chain.Sequence, limit, parallelCount int) (
	versions []EntryVersion, next uint64, err error,
) {
	return listReader{r, list, parallelCount}.readMembers(ctx, membersRequest{list, after, chain.Range{First: 1, Last: asOf}, limit})
}

// CountMembers returns the number of entries of list that a range of ledgers has added and that exist after it. It needs no other ledger.
func (r *Reader) CountMembers(ctx context.Context, list index.List, within chain.Range) (count int, _ error) {
	const countingParallelCount = 4
	for request := (membersRequest{List: list, Within: within, Limit: minSearchedMembers}); ; {
		versions, next, err := listReader{r, list, countingParallelCount}.readMembers(ctx, request)
		if count += len(versions); next == 0 {
			return count, err
		}
		request.After = next
	}
}

// listReader reads the entries of one list.
type listReader struct {
	*Reader
	list index.List
	// parallelCount is the number of ledgers that it reads at once.
	parallelCount int
}

func (r listReader) readMembers(ctx context.Context, request membersRequest) (versions []EntryVersion, next uint64, err error) {
	candidates, next, err := r.searchCandidates(ctx, request)
	seenKeys, liveCounts := map[string]bool{}, map[uint64]int{}
	// The last creation nearly always is that of the live entry. Earlier ones are read only while one may be missing.
	for err == nil && len(candidates) > 0 {
		var found []EntryVersion
		found, err = r.readLastCreated(ctx, candidates, request.Within.Last, seenKeys)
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
func (r listReader) readLastCreated(ctx context.Context, candidates []index.Candidate, asOf chain.Sequence,
	seenKeys map[string]bool,
) ([]EntryVersion, error) {
	requests := entryRequests{}
	for _, candidate := range candidates {
		request := requests.getRequest(candidate.Ledgers[len(candidate.Ledgers)-1])
		request.Members = append(request.Members, candidate.Member)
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
	if versions, err = r.updateVersions(ctx, versions, asOf); err != nil {
		return nil, err
	}
	for i := range versions {
		if version := &versions[i]; version.IsEvicted {
			previous, err := FindNewestVersion(ctx, r, version.Key, version.Ledger-1, r.readHits)
			if err != nil {
				return nil, err
			}
			version.Entry = previous.Entry
		}
	}
	return slices.DeleteFunc(versions, func(version EntryVersion) bool { return version.Entry == nil }), nil
}

// updateVersions returns, for each of versions, the newest at or below asOf.
func (r listReader) updateVersions(ctx context.Context, versions []EntryVersion, asOf chain.Sequence) (updated []EntryVersion, _ error) {
	keySets := make([]index.KeySet, len(versions))
	for i, version := range versions {
		keySets[i] = index.NewEntrySet(version.Key)
	}
	newest, err := r.SearchNewest(ctx, keySets, asOf)
	if err != nil {
		return nil, err
	}
	var hits []Hit
	for i, version := range versions {
		if key := keySets[i].Key; newest[key] > version.Ledger {
			hits = append(hits, Hit{Key: key, Ledger: newest[key], LedgerKey: version.Key})
		} else {
			updated = append(updated, version)
		}
	}
	changed, err := ReadNewestVersions(ctx, r, hits, r.readHits)
	return append(updated, changed...), err
}

// readHits is a ReadHitsFunc.
func (r listReader) readHits(ctx context.Context, hits []Hit) ([]EntryVersion, error) {
	requests := entryRequests{}
	for _, hit := range hits {
		request := requests.getRequest(hit.Ledger)
		request.Keys = append(request.Keys, hit.LedgerKey)
	}
	return r.readEntries(ctx, requests)
}
