package meta

import (
	"bytes"
	"context"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// findLastWrites reads the meta before the upgrade backward, and returns the elements of restored whose value a ledger wrote after the
// archived one. Their only candidate is the last such ledger. Nothing proves that meta; the hash of the upgrade's ledger proves the result.
func (s *session) findLastWrites(ctx context.Context, restored []restoredEntry) (written []restoredEntry, _ error) {
	pending := slices.Clone(restored)
	var parsed ledgermeta.Ledger
	visitLedger := func(ledger *chain.Ledger) {
		if ledger.Meta == nil || parsed.ParseValid(ledger.Meta) != nil {
			return
		}
		_ = parsed.VisitChanges(func(changes *[]ledgermeta.Change) error { // It returns no error.
			for _, change := range *changes {
				if index := slices.IndexFunc(pending, func(entry restoredEntry) bool { return entry.isWrittenBy(&change, ledger.Sequence) }); index >= 0 {
					written = append(written, restoredEntry{value: pending[index].value, candidates: chain.Range{First: ledger.Sequence, Last: ledger.Sequence}})
					pending = slices.Delete(pending, index, index+1)
				}
			}
			return nil
		})
	}
	for last := s.prover.state.hotArchive.Ledger(); ; last = last.CheckpointRange().First - 1 {
		if !slices.ContainsFunc(pending, func(entry restoredEntry) bool { return entry.candidates.First < last }) {
			return written, nil
		}
		copies, err := s.listCheckpointMeta(ctx, last)
		if err != nil && isEnvironmentError(ctx, err) {
			return nil, err
		} else if len(copies) == 0 { // The upgrade's meta stays refuted, so another source's is tried.
			return written, nil
		}
		for _, current := range copies {
			for index := range slices.Backward(current.Ledgers) {
				visitLedger(&current.Ledgers[index])
			}
		}
		activity.Note(ctx)
	}
}

// isWrittenBy reports whether change, of the ledger sequence, writes the value of e between the archived value and the upgrade.
func (e restoredEntry) isWrittenBy(change *ledgermeta.Change, sequence chain.Sequence) bool {
	return sequence > e.candidates.First && sequence <= e.candidates.Last && change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState &&
		change.Entry != nil && bytes.Equal(change.Entry[entryDataOffset:], e.value[entryDataOffset:])
}

// listCheckpointMeta returns each source's meta for the first copy of the headers of the checkpoint of ledger.
func (s *session) listCheckpointMeta(ctx context.Context, ledger chain.Sequence) ([]engine.MetaCopy, error) {
	for headers, err := range s.options.GetCheckpointHeaders(ctx, ledger) {
		if err != nil {
			return nil, err
		}
		return s.options.RepairSource.ListLaterMeta(ctx, headers)
	}
	return nil, nil
}
