package ledgerview

import (
	"encoding/binary"
	"fmt"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrcursor"
)

// With more than maxSparseAccounts, few transactions can be skipped.
const maxSparseAccounts = 32

// locateTransactions returns the offset in ledger.Meta of each transaction's hash, with which its result starts,
// and the ascending indexes of the transactions that contain one of accounts. What follows the last transaction counts as part of it.
// A transaction can store the hash of another, so hashOffsets is empty unless each hash occurs exactly once.
func locateTransactions(ledger *chain.Ledger, accounts [][32]byte) (hashOffsets, selected []int, err error) {
	patterns := append(make([][32]byte, 0, len(accounts)+min(archive.CountResults(ledger.Results), len(ledger.Results)/len(chain.Hash{}))), accounts...)
	err = walkResults(ledger.Results, func(transaction Transaction) bool {
		patterns = append(patterns, transaction.Hash)
		return true
	})
	if err != nil {
		return nil, nil, err
	}
	var accountOffsets []int
	isAmbiguous := false
	hashOffsets = make([]int, len(patterns)-len(accounts))
	xdrcursor.VisitOccurrences(ledger.Meta, patterns, func(patternIndex, offset int) {
		if index := patternIndex - len(accounts); index < 0 {
			accountOffsets = append(accountOffsets, offset)
		} else {
			isAmbiguous, hashOffsets[index] = isAmbiguous || hashOffsets[index] != 0, offset
		}
	})
	if isAmbiguous || slices.Contains(hashOffsets, 0) || !slices.IsSorted(hashOffsets) {
		return nil, nil, nil
	}
	for _, offset := range accountOffsets {
		if next, _ := slices.BinarySearch(hashOffsets, offset); next > 0 {
			selected = append(selected, next-1)
		}
	}
	slices.Sort(selected)
	return hashOffsets, slices.Compact(selected), nil
}

// GetFinalEntriesOfAccounts is GetFinalEntries for keys that contain one of accounts, as their
// owner or as an issuer. It parses only the transactions whose meta contains one.
func GetFinalEntriesOfAccounts(ledger *chain.Ledger, accounts [][32]byte, matches func(key []byte) bool) (map[string][]byte, error) {
	if len(accounts) > maxSparseAccounts {
		return GetFinalEntries(ledger.Meta, matches)
	}
	hashOffsets, selected, err := locateTransactions(ledger, accounts)
	if err != nil {
		return nil, err
	} else if len(hashOffsets) == 0 {
		return GetFinalEntries(ledger.Meta, matches)
	}
	walker := &metaWalker{Cursor: ledger.Meta, sequentialCount: len(hashOffsets)}
	entries := walker.collectFinalEntries(matches)
	err = xdrcursor.Try(func() {
		version := binary.BigEndian.Uint32(ledger.Meta)
		if version > 0 { // only a generalized set can have a parallel phase
			_, _, set := walker.ReadMetaStart()
			walker.sequentialCount = set.SequentialCount
		}
		for _, index := range selected {
			walker.Cursor, walker.change.TransactionIndex = ledger.Meta[hashOffsets[index]:], index
			if walker.walkTransaction(version); index == len(hashOffsets)-1 {
				walker.walkLedgerEnd(version)
			}
		}
	})
	if err != nil {
		return nil, fmt.Errorf("read LedgerCloseMeta: %w", err)
	}
	return entries, nil
}

// GetFinalEntriesOfTransactions is GetFinalEntries for some transactions of a ledger, in apply order.
// sequentialCount is the number of the ledger's transactions that precede its parallel phase.
func GetFinalEntriesOfTransactions(transactions []Transaction, sequentialCount int, matches func(key []byte) bool) (
	map[string][]byte, error,
) {
	walker := &metaWalker{sequentialCount: sequentialCount}
	entries := walker.collectFinalEntries(matches)
	for index := range transactions {
		if err := walker.tryWalkParts(&transactions[index]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}
