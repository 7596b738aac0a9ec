package stitcher

import "ledgersync/internal/stellar/chain"

// SelectDigests returns the content digests for protocol.Lease.StitchedDigests of a lease of
// ledgers, which starts a checkpoint. An open-ended lease has no last ledger.
func (s *Stitcher) SelectDigests(ledgers chain.Range) map[chain.Sequence]chain.Hash {
	last := s.watermark.Ledger
	if ledgers.First > last || ledgers.First == 0 {
		return nil
	}
	digests := map[chain.Sequence]chain.Hash{0: {}, last: s.watermark.ContentDigest}
	if ledgers.Count() > 0 {
		last = min(last, ledgers.Last)
	}
	for checkpoint := (ledgers.First - 1).Checkpoint(); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		digests[checkpoint] = s.digests[checkpoint.CheckpointIndex()]
	}
	return digests
}
