package scan

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// checkCheckpoint checks the files of one checkpoint and queues its buckets.
// Above the scanned range it checks only the header file.
func (s *scanner) checkCheckpoint(ctx context.Context, checkpoint chain.Sequence) {
	ledgers := s.checkHeaders(ctx, checkpoint)
	if !s.ledgers.Contains(checkpoint) {
		return
	}
	checkRecords := func(category archive.Category, read func(io.Reader, []chain.Ledger) error) {
		s.checkFile(ctx, category, checkpoint, func(content io.Reader) error {
			if ledgers == nil {
				return checkFraming(content)
			}
			return read(content, ledgers)
		})
	}
	// Each reader sets only its own field of ledgers.
	var records sync.WaitGroup
	records.Go(func() { checkRecords(archive.CategoryTransactions, archive.ReadTransactions) })
	records.Go(func() { checkRecords(archive.CategoryResults, archive.ReadResults) })
	s.checkState(ctx, checkpoint, ledgers)
	records.Wait()
}

// checkState checks the state file of a checkpoint and queues its buckets.
// ledgers is nil if the header file is bad.
func (s *scanner) checkState(ctx context.Context, checkpoint chain.Sequence, ledgers []chain.Ledger) {
	var state *archive.State
	isGood := s.checkFile(ctx, archive.CategoryHistory, checkpoint, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		switch {
		case err != nil:
		case ledgers == nil:
			state, err = archive.ParseState(data)
		default:
			state, err = archive.VerifyState(data, &ledgers[len(ledgers)-1])
		}
		return err
	})
	if isGood && ledgers != nil {
		s.checkMerges(ctx, state, false)
	}
	if s.root != nil && s.root.CurrentLedger == checkpoint && ledgers != nil {
		s.checkRoot(ctx, &ledgers[len(ledgers)-1], state)
	}
	s.queueBuckets(state, checkpoint)
}

// checkRoot compares the root state file with the header of its ledger and with state, which is that
// checkpoint's state file or nil. No hash covers its pending merges, so they are checked separately.
func (s *scanner) checkRoot(ctx context.Context, ledger *chain.Ledger, state *archive.State) {
	_, err := archive.VerifyState(s.root.Encode(), ledger)
	if passphrase := s.root.NetworkPassphrase; err == nil && passphrase != "" && state != nil && state.NetworkPassphrase != "" && passphrase != state.NetworkPassphrase {
		err = fmt.Errorf("networkPassphrase is %.200q, but the state file of checkpoint %d has %.200q", passphrase, ledger.Sequence, state.NetworkPassphrase)
	}
	if err != nil {
		s.addProblem(foundProblem{Problem: Problem{archive.RootStatePath, ProblemBad, ledger.Sequence, err.Error()}, isHeaderMismatch: true})
		return
	}
	s.checkMerges(ctx, s.root, true)
	s.queueBuckets(s.root, ledger.Sequence)
}

// checkFile reports whether verify accepted the file.
func (s *scanner) checkFile(ctx context.Context, category archive.Category, checkpoint chain.Sequence, verify func(io.Reader) error) bool {
	file := archive.File{Category: category, Checkpoint: checkpoint}
	var verifyErr error
	_, err := s.pool.Fetch(ctx, mirror.Request{File: file}, func(content io.Reader) error {
		verifyErr = verify(content)
		return verifyErr
	})
	s.recordOutcome(file.Path(), checkpoint, err, errors.Is(verifyErr, archive.ErrHashMismatch))
	return err == nil
}

// checkHeaders returns the ledgers of a header file that is self-consistent
// and agrees with every anchor inside it, and otherwise nil.
func (s *scanner) checkHeaders(ctx context.Context, checkpoint chain.Sequence) []chain.Ledger {
	first := checkpoint.CheckpointRange().First
	var ledgers []chain.Ledger
	var anchored chain.Sequence
	isGood := s.checkFile(ctx, archive.CategoryLedger, checkpoint, func(content io.Reader) (err error) {
		if ledgers, err = archive.ReadHeaders(content, checkpoint, nil); err != nil {
			return err
		}
		for _, anchor := range s.options.Anchors[s.findAnchor(first):] {
			if anchor.Ledger > checkpoint {
				break
			}
			if actual := ledgers[anchor.Ledger-first].Hash; actual != anchor.Hash {
				return fmt.Errorf("ledger %d has hash %s, but the trusted hash is %s", anchor.Ledger, actual, anchor.Hash)
			}
			anchored = anchor.Ledger
		}
		return nil
	})
	if !isGood {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links = append(s.links, link{checkpoint, ledgers[0].PreviousHash, ledgers[len(ledgers)-1].Hash, anchored})
	return ledgers
}

// checkFraming checks what can be checked of a checkpoint file without its headers.
func checkFraming(content io.Reader) error {
	reader := archive.NewRecordReader(content, archive.MaxLedgerBytes)
	var record []byte
	for range chain.CheckpointLedgers + 1 {
		var err error
		if record, err = reader.AppendNext(record[:0]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("file has more than %d records", chain.CheckpointLedgers)
}
