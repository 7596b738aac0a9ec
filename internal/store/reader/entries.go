package reader

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/segmentstore"
)

// BalanceSelection selects the accounts and trust lines that Ledger changed and whose index key is in Keys.
// A hit is confirmed by Asset, which is a TrustLineAsset, or without that by Owners.
type BalanceSelection struct {
	_      struct{} `cbor:",toarray"`
	Ledger chain.Sequence
	Keys   []index.Key
	Owners [][32]byte
	Asset  []byte
}

func (s *BalanceSelection) selectEntries() segment.EntrySelection {
	accounts, isConfirmed := s.Owners, func(ledgerKey []byte) bool {
		owner, _ := ledgerview.GetOwner(ledgerKey)
		return slices.Contains(s.Owners, owner)
	}
	if issuerOffset := len(s.Asset) - len(chain.Hash{}); issuerOffset >= 0 {
		accounts, isConfirmed = [][32]byte{[32]byte(s.Asset[issuerOffset:])}, func(ledgerKey []byte) bool {
			return string(ledgerview.GetBalanceAsset(ledgerKey)) == string(s.Asset)
		}
	}
	return segment.EntrySelection{Ledger: s.Ledger, Accounts: accounts, Matches: func(ledgerKey []byte) bool {
		return ledgerview.IsBalanceKey(ledgerKey) && isConfirmed(ledgerKey) && slices.Contains(s.Keys, index.NewEntryKey(ledgerKey))
	}}
}

// EntryVersion is the state of an entry after a ledger that changed it.
type EntryVersion struct {
	_      struct{} `cbor:",toarray"`
	Key    []byte   // LedgerKey
	Entry  []byte   // LedgerEntry; nil after a removal or an eviction
	Ledger chain.Sequence
	// IsEvicted is set only by ReadMembers, which gives an evicted entry its last value.
	IsEvicted bool
}

type readBalancesRequest struct{ Selections []BalanceSelection }

// readBalancesReply answers the first SelectionCount selections.
type readBalancesReply struct {
	SelectionCount int
	Versions       []EntryVersion
}

// The store that holds a ledger extracts the entries, since they are a thousandth of its size.
var readBalancesOperation = operation[readBalancesRequest, readBalancesReply]{"ReadBalances", execution.readBalances}

// readBalances answers the selections in the segment of the first one. It
// adds nothing to the cache, which one request for many accounts would replace.
func (e execution) readBalances(request *readBalancesRequest) (*readBalancesReply, error) {
	selections, reply := request.Selections, &readBalancesReply{}
	if len(selections) == 0 {
		return reply, nil
	}
	addVersions := func(entries map[string][]byte) {
		for ledgerKey, entry := range entries {
			version := EntryVersion{Key: []byte(ledgerKey), Entry: bytes.Clone(entry), Ledger: selections[reply.SelectionCount].Ledger}
			reply.Versions = append(reply.Versions, version)
		}
		reply.SelectionCount++
	}
	if cached := e.reader.getCache().get(selections[0].Ledger); cached != nil {
		selection := selections[0].selectEntries()
		entries, err := selection.ExtractEntries(&cached.Ledger)
		addVersions(entries)
		return reply, err
	}
	return reply, e.segments.ReadInScope(segmentstore.ScopeStitched, selections[0].Ledger, func(source *segment.Reader) error {
		*reply = readBalancesReply{}
		var held []segment.EntrySelection
		for i := 0; i < len(selections) && source.Info().Receipt.Range.Contains(selections[i].Ledger); i++ {
			held = append(held, selections[i].selectEntries())
		}
		return source.VisitFinalEntries(held, e.reader.getCache().blocks, func(entries map[string][]byte, decoded *chain.Ledger) {
			if decoded != nil {
				e.reader.getCache().recordSize((&Ledger{Ledger: *decoded}).GetMemoryBytes())
			}
			addVersions(entries)
		})
	})
}

// ReadBalances returns the entries of selections, whose ledgers must ascend and be at or below the watermark.
func (r *Reader) ReadBalances(ctx context.Context, selections []BalanceSelection) (versions []EntryVersion, err error) {
	for len(selections) > 0 {
		if err := r.CheckSynced(ctx, selections[len(selections)-1].Ledger); err != nil {
			return nil, err
		}
		reply, err := readBalancesOperation.route(ctx, r, selections[0].Ledger, &readBalancesRequest{selections})
		if err != nil {
			return nil, err
		}
		if reply.SelectionCount < 1 || reply.SelectionCount > len(selections) {
			return nil, fmt.Errorf("%w: a store answered for %d ledgers, expected 1 to %d", ErrUnavailable, reply.SelectionCount, len(selections))
		}
		versions, selections = append(versions, reply.Versions...), selections[reply.SelectionCount:]
	}
	return versions, nil
}
