package meta

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// recentLevelCount is the number of levels within which a batch still is at the end of its checkpoint.
const recentLevelCount = 4

// proveWithRepairs is Prover.Prove. The public network's upgrade to protocol 24 also corrected the
// entries that protocol 23 had archived with an outdated value, which no meta records.
// If that upgrade does not match, it takes them from the archive. The ledger's own hash proves them.
func (s *session) proveWithRepairs(ctx context.Context, ledger *chain.Ledger) error {
	err := s.prover.Prove(ledger)
	invalid, isInvalid := errors.AsType[*engine.InvalidMetaError](err)
	if !isInvalid || invalid.StateHash.IsZero() || s.prover.state.version != versionWithHotArchive || s.options.GetCheckpointHeader == nil {
		return err
	}
	if header, _ := archive.ParseHeader(ledger.Header); header.Version < versionWithRepairedArchive { // Prove has parsed it.
		return err
	}
	if s.prover.repairs, err = s.findArchiveRepairs(ctx, ledger.Sequence); err != nil {
		return fmt.Errorf("find the hot archive repairs of ledger %d: %w", ledger.Sequence, err)
	}
	return s.prover.Prove(ledger)
}

// findArchiveRepairs returns the archived entries whose value differs in the small levels of the checkpoint of ledger.
func (s *session) findArchiveRepairs(ctx context.Context, ledger chain.Sequence) ([]bucketlist.Change, error) {
	checkpoint, err := s.options.GetCheckpointHeader(ctx, ledger)
	if err != nil {
		return nil, err
	}
	published, err := fetchStateFile(ctx, s.options.Source, checkpoint)
	if err != nil || published.HotArchive == nil {
		return nil, err
	}
	clear(published.HotArchive[recentLevelCount:])
	later, err := bucketlist.RestoreHotArchive(ctx, s.prover.directory, checkpoint.Sequence, *published.HotArchive, s.options.Source)
	if err != nil {
		return nil, err
	}
	defer later.Close()
	return listRewrittenEntries(s.prover.state.hotArchive, later, recentLevelCount)
}

// listRewrittenEntries returns the entries in the first levels of later that earlier has with another value.
func listRewrittenEntries(earlier, later *bucketlist.List, levelCount int) (changes []bucketlist.Change, err error) {
	isListed := map[string]bool{}
	visit := func(entry []byte, _ int64) {
		key, _ := bucketlist.AppendKey(nil, entry) // The key of a bucket record parses.
		previous, found, getErr := earlier.Get(nil, key)
		if err = errors.Join(err, getErr); found && string(previous) != string(entry) && !isListed[string(key)] {
			isListed[string(key)] = true
			changes = append(changes, bucketlist.Change{Kind: bucketlist.Live, Data: append(previous[:0], entry...)})
		}
	}
	for index := 2*levelCount - 1; index >= 0; index-- { // oldest first
		id := bucketlist.BucketID{Level: index / 2, IsCurr: index%2 == 0}
		if version, sizeBytes := later.DescribeBucket(id); version >= versionWithRepairedArchive {
			if _, scanErr := later.ScanBucket(id, 0, sizeBytes, visit); scanErr != nil {
				return nil, scanErr
			}
		}
	}
	return changes, err
}
