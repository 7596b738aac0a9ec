package survey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/bits"

	"ledgersync/internal/coordinator/discovery"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// checkCheckpointInterval returns an error if no mirror has a first header file of 64 ledgers, and one has shorter checkpoints.
func (s *Survey) checkCheckpointInterval(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var interval chain.Sequence
	request := mirror.Request{File: archive.File{Category: archive.CategoryLedger, Checkpoint: chain.CheckpointLedgers - 1}, IsOptional: true, IsUnproven: true}
	_, err := s.pool.Fetch(ctx, request, func(content io.Reader) error {
		record, err := archive.NewRecordReader(content, archive.MaxHeaderRecordBytes).AppendNext(nil)
		if err != nil {
			return err
		}
		ledger, err := archive.NewLedger(record)
		if err != nil || ledger.Sequence == 1 {
			return err
		}
		if count := chain.CheckpointLedgers - ledger.Sequence; ledger.Sequence < chain.CheckpointLedgers && bits.OnesCount32(uint32(count)) == 1 {
			interval = count
		}
		return errors.New("the file does not start at ledger 1")
	})
	if err == nil || !discovery.IsDefiniteAnswer(err) {
		return nil
	}
	const advice = "ledgersync supports only checkpoints of 64 ledgers; run the network without ARTIFICIALLY_ACCELERATE_TIME_FOR_TESTING"
	if interval > 0 {
		return fmt.Errorf("unsupported checkpoint interval: the mirrors have checkpoints of %d ledgers, and %s", interval, advice)
	}
	// A network of fewer than 64 ledgers has no such file.
	for _, root := range s.pool.GetRootStates(ctx, false) {
		if root.State != nil && root.State.CurrentLedger < chain.CheckpointLedgers-1 && root.State.CurrentLedger%8 == 7 {
			return fmt.Errorf("unsupported checkpoint interval: mirror %s has a checkpoint at ledger %d, as with an interval of 8 ledgers, and %s", root.URL, root.State.CurrentLedger, advice)
		}
	}
	return nil
}
