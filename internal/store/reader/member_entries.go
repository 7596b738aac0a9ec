package reader

import (
	"bytes"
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

// This file extracts the entries of a list from ledgers, on the stores that hold these.

// readEntriesRequest selects entries of List: those with Keys that Ledger changed, or else those of Members that it wrote.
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
func (r listReader) readEntries(ctx context.Context, requests entryRequests) (versions []EntryVersion, _ error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(r.parallelCount, 1))
	for _, sequence := range slices.Sorted(maps.Keys(requests)) {
		requests[sequence].List = r.list
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("%w: %w", ErrUnavailable, err)
			}
			reply, err := readEntriesOperation.route(ctx, r.Reader, sequence, requests[sequence])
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

// readEntries adds no ledger to the cache, as readBalances does not.
func (e execution) readEntries(request *readEntriesRequest) (*readEntriesReply, error) {
	reply := new(readEntriesReply)
	extract := func(ledger *chain.Ledger) (err error) {
		reply.Versions, err = request.extractVersions(
			func(visitor ledgerview.MetaVisitor) error { return ledgerview.VisitLedgerMeta(ledger.Meta, visitor) },
			func(matches func([]byte) bool) (map[string][]byte, error) {
				return ledgerview.GetFinalEntries(ledger.Meta, matches)
			})
		return err
	}
	if cached := e.reader.getCache().get(request.Ledger); cached != nil {
		return reply, extract(&cached.Ledger)
	}
	return reply, e.segments.ReadInScope(segmentstore.ScopeStitched, request.Ledger, func(source *segment.Reader) (err error) {
		var isComplete bool
		if reply.Versions, isComplete, err = request.readFromExcerpt(source, e.reader.getCache().blocks); isComplete || err != nil {
			return err
		}
		return source.VisitMeta([]chain.Sequence{request.Ledger}, extract)
	})
}

// readFromExcerpt decodes only the transactions that name the owner of the list. That is not complete if the ledger has an upgrade,
// or if no transaction changed one of Keys, which the ledger may then have evicted. No ledger both changes and evicts an entry.
func (r *readEntriesRequest) readFromExcerpt(source *segment.Reader, cache *segment.BlockCache) (
	versions []EntryVersion, isComplete bool, _ error,
) {
	selection, isSelective := r.List.GetSelection()
	if !isSelective {
		return nil, false, nil
	}
	if len(r.Keys) == 1 && ledgerview.IsContractBalanceKey(r.Keys[0]) { // Far fewer transactions name a holder than its asset.
		selection.Account = (*[32]byte)(ledgerview.GetBalanceHolder(r.Keys[0]))
	}
	excerpt, err := source.ReadExcerpt(r.Ledger, &selection, cache)
	if err != nil || excerpt == nil || excerpt.HasUpgrades {
		return nil, false, err
	}
	versions, err = r.extractVersions(func(visitor ledgerview.MetaVisitor) (err error) {
		for i := 0; i < len(excerpt.Transactions) && err == nil; i++ {
			err = excerpt.Transactions[i].VisitMeta(visitor)
		}
		return err
	}, func(matches func([]byte) bool) (map[string][]byte, error) {
		return ledgerview.GetFinalEntriesOfTransactions(excerpt.Transactions, excerpt.Set.SequentialCount, matches)
	})
	return versions, len(versions) >= len(r.Keys), err
}

// extractVersions takes two views of the same meta.
func (r *readEntriesRequest) extractVersions(visitMeta func(ledgerview.MetaVisitor) error,
	getFinalEntries func(matches func(key []byte) bool) (map[string][]byte, error),
) (versions []EntryVersion, _ error) {
	isEvicted := map[string]bool{} // has the selected keys
	for _, key := range r.Keys {
		isEvicted[string(key)] = false
	}
	err := visitMeta(ledgerview.MetaVisitor{VisitChange: func(change *ledgerview.Change) {
		_, isSelected := isEvicted[string(change.Key)]
		if !isSelected && len(r.Members) > 0 && r.List.IsWrittenBy(change) {
			_, isSelected = slices.BinarySearch(r.Members, index.GetEntryMember(change.Key))
		}
		if isSelected {
			isEvicted[string(change.Key)] = change.Stage == ledgerview.StageEviction
		}
	}})
	var entries map[string][]byte
	if err == nil {
		entries, err = getFinalEntries(func(key []byte) bool {
			_, isSelected := isEvicted[string(key)]
			return isSelected
		})
	}
	if err != nil {
		return nil, fmt.Errorf("ledger %d: %w", r.Ledger, err)
	}
	for key, entry := range entries {
		versions = append(versions, EntryVersion{Key: []byte(key), Entry: bytes.Clone(entry), Ledger: r.Ledger, IsEvicted: isEvicted[key]})
	}
	return versions, nil
}
