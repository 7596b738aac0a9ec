package stitcher

import "ledgersync/internal/stellar/chain"

// SelectDigests returns the content digests for protocol.Lease.StitchedDigests of a lease of
// ledgers, which starts a checkpoint. An open-ended lease has no last ledger.
func (s *Stitcher) SelectDigests(ledgers chain.Range) map[chain.Sequence]chain.Hash {
	last := s.GetFixed().Ledger
	if ledgers.First > last || ledgers.First == 0 {
		return nil
	}
	digests := map[chain.Sequence]chain.Hash{0: {}, last: s.GetFixed().ContentDigest}
	if ledgers.Count() > 0 {
		last = min(last, ledgers.Last)
	}
	for checkpoint := (ledgers.First - 1).Checkpoint(); checkpoint <= last; checkpoint += chain.CheckpointLedgers {
		if digest, isKnown := s.getDigest(checkpoint.CheckpointIndex()); isKnown && checkpoint != s.GetFixed().Ledger {
			digests[checkpoint] = digest
		}
	}
	return digests
}

// GetProvenDigests returns the content digests of the checkpoints up to last that are known to be the reported ones.
func (s *Stitcher) GetProvenDigests(last chain.Sequence) []chain.Hash {
	if s.provenCount < len(s.receipts) {
		last = min(last, s.size.Range(s.provenCount).First-1)
	}
	return s.digests[:min(len(s.digests), (int(last)+1)/chain.CheckpointLedgers)]
}

// TailDigests holds the content digests of consecutive checkpoints from index Start.
type TailDigests struct {
	Start  int
	Values []chain.Hash
}

// GetTailDigests returns the known digests from the end of GetProvenReceipts up to last, for the AddRecordedDigests of a later leadership.
func (s *Stitcher) GetTailDigests(last chain.Sequence) TailDigests {
	aligned := s.size.Range(s.provenCount)
	tail := TailDigests{Start: max(aligned.First.CheckpointIndex()-1, 0)}
	for index := tail.Start; s.provenCount == len(s.receipts) && index < (int(min(last, aligned.Last))+1)/chain.CheckpointLedgers; index++ {
		digest, isKnown := s.getDigest(index)
		if !isKnown {
			break
		}
		tail.Values = append(tail.Values, digest)
	}
	return tail
}

// AddRecordedDigests offers the content digests that a store or the record has from the checkpoint with index start on.
// Up to the floor they stand in for those that the receipts lack, while they agree with the stitched ones.
func (s *Stitcher) AddRecordedDigests(start int, digests []chain.Hash) {
	if s.continuesDigests(start, digests) && (!s.continuesDigests(s.recordedStart, s.recorded) || start+len(digests) > s.recordedStart+len(s.recorded)) {
		s.recordedStart = start
		s.recorded = digests
	}
}

// continuesDigests reports whether digests, from index start, have the last stitched digest and a later one.
func (s *Stitcher) continuesDigests(start int, digests []chain.Hash) bool {
	last := len(s.digests) - 1
	if start+len(digests) <= len(s.digests) || start > max(last, 0) {
		return false
	}
	return last < 0 || digests[last-start] == s.digests[last]
}

// getDigest returns the stitched or recorded content digest of the checkpoint with index.
func (s *Stitcher) getDigest(index int) (digest chain.Hash, isKnown bool) {
	switch {
	case index < len(s.digests):
		return s.digests[index], true
	case index < min((int(s.floor.Ledger)+1)/chain.CheckpointLedgers, s.recordedStart+len(s.recorded)) && s.continuesDigests(s.recordedStart, s.recorded):
		return s.recorded[index-s.recordedStart], true
	}
	return digest, false
}
