package meta

import (
	"bytes"
	"context"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// proveWithEarlierMeta proves ledger, the upgrade to protocol 24, without any later ledger. The repair of an archived entry is the last
// value that was written before its eviction, so it reads the meta backward until the repairs give the hash of ledger.
// It returns checkpointError, the reason why the rest of the checkpoint is unavailable, if they never do.
func (s *session) proveWithEarlierMeta(ctx context.Context, ledger *chain.Ledger, isTrusted bool, checkpointError error) error {
	finder := repairFinder{hotArchive: s.prover.state.hotArchive, isResolved: map[string]bool{}}
	if err := finder.addLedger(ledger); err != nil { // An entry that ledger itself restores has no repair.
		return err
	}
	finder.repairs = nil
	for ledgers := range iterateRepairLedgers(s.options.Passphrase, ledger.Sequence-1) {
		earlier, err := s.options.ReadClonedMeta(ctx, ledgers)
		if err != nil && isEnvironmentError(ctx, err) {
			return err
		} else if err != nil {
			break
		}
		previousCount := len(finder.repairs)
		for index := range slices.Backward(earlier) {
			if err := finder.addLedger(&earlier[index]); err != nil {
				return err
			}
		}
		if len(finder.repairs) > previousCount {
			s.prover.repairs = finder.repairs
			if err := s.prover.proveLedger(ledger, isTrusted); !isStateMismatch(err) {
				return err
			}
		}
		if header, err := archive.ParseHeader(earlier[0].Header); err != nil || header.Version < versionWithSoroban {
			break
		}
	}
	return checkpointError
}

// iterateRepairLedgers yields, in descending order, the ledgers up to last that may have written a repaired value. Each range is within one checkpoint.
func iterateRepairLedgers(passphrase string, last chain.Sequence) iter.Seq[chain.Range] {
	return func(yield func(chain.Range) bool) {
		if passphrase != network.PublicNetworkPassphrase {
			for end := last; end > 0 && yield(chain.Range{First: end.CheckpointRange().First, Last: end}); {
				end = end.CheckpointRange().First - 1
			}
			return
		}
		for _, ledger := range slices.Backward(listPublicRepairLedgers()) {
			if ledger <= last && !yield(chain.Range{First: ledger, Last: ledger}) {
				return
			}
		}
	}
}

// repairFinder collects the last writes that are newer than the value in hotArchive.
type repairFinder struct {
	hotArchive *bucketlist.List
	// isResolved holds the archived keys whose last write has been read.
	isResolved map[string]bool
	repairs    []bucketlist.Change
}

// addLedger adds the writes of ledger, which has well-formed Meta and precedes the ledgers of all earlier calls.
func (f *repairFinder) addLedger(ledger *chain.Ledger) error {
	var parsed ledgermeta.Ledger
	if err := parsed.ParseValid(ledger.Meta); err != nil {
		return err
	}
	finalValues := map[string][]byte{}
	_ = parsed.VisitChanges(func(changes *[]ledgermeta.Change) error { // It returns no error.
		for _, change := range *changes {
			if change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState && change.Entry != nil && isPersistent(change.Key) && !f.isResolved[string(change.Key)] {
				finalValues[string(change.Key)] = change.Entry
			}
		}
		return nil
	})
	for key, value := range finalValues {
		archived, isArchived, err := f.hotArchive.Get(nil, []byte(key))
		if err != nil {
			return err
		} else if !isArchived {
			continue
		}
		if f.isResolved[key] = true; chain.Sequence(binary.BigEndian.Uint32(archived)) < ledger.Sequence {
			repaired := bytes.Clone(value)
			binary.BigEndian.PutUint32(repaired, uint32(ledger.Sequence))
			f.repairs = append(f.repairs, bucketlist.Change{Kind: bucketlist.Live, Data: repaired})
		}
	}
	return nil
}
