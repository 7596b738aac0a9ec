package replay

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/lookahead"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Layout of a legacy TransactionHistoryEntry.
const (
	transactionSetOffset = 4
	envelopesOffset      = transactionSetOffset + hashBytes + 4
)

// session implements engine.Session.
type session struct {
	closer     *closer
	networkID  chain.Hash
	signatures *signature.Pool
	// parsed holds the transactions of the current ledger, and is reused for the next.
	parsed []*envelope.Transaction
	// envelopes is the copy that parsed points into. Unused elements and fields of
	// parsed would otherwise keep the records of hundreds of past ledgers alive.
	envelopes []byte
	// source, which may be nil, supplies the recorded results for a divergence report.
	source engine.Source
	// divergentResults is the computed results record of a ledger whose txSetResultHash has diverged.
	divergentResults []byte
	lookahead        lookahead.Window
}

func (s *session) Close() { s.closer.close() }

func (s *session) Advance(ctx context.Context, input []chain.Ledger, horizon chain.Sequence) (chain.Batch, error) {
	if len(input) == 0 {
		return chain.Batch{}, nil
	}
	batches, err := s.AdvanceGroup(ctx, [][]chain.Ledger{input}, horizon)
	if len(batches) == 0 {
		return chain.Batch{}, err
	}
	return batches[0], err
}

// AdvanceGroup implements engine.GroupAdvancer. It first assumes that every
// signature whose hint matches is valid, and verifies those signatures in batches
// meanwhile. If a batch or any ledger fails, it starts again by the exact rule,
// which alone decides a failure.
func (s *session) AdvanceGroup(ctx context.Context, inputs [][]chain.Ledger, horizon chain.Sequence) ([]chain.Batch, error) {
	c := s.closer
	first, transactionCount := c.previous.sequence+1, 0
	for _, input := range inputs {
		last := first + chain.Sequence(len(input)) - 1
		if input[0].Sequence != first || input[len(input)-1].Sequence != last || last > first.Checkpoint() {
			return nil, fmt.Errorf("input has %d ledgers from %d to %d, expected consecutive ledgers from %d to at most %d",
				len(input), input[0].Sequence, input[len(input)-1].Sequence, first, first.Checkpoint())
		}
		for index := range input {
			transactionCount += countEnvelopes(input[index].Transactions)
		}
		first = last + 1
	}
	c.list.SetHorizon(horizon)
	if err := s.fetchEntries(inputs); err != nil {
		return nil, err
	}
	savedList, savedHeader, savedHash := c.list.Clone(), c.previous, c.lastHash
	defer savedList.Close()
	deferred := s.signatures.NewDeferred(transactionCount)
	batches, err := s.replayInputs(ctx, inputs, deferred)
	if err != nil {
		deferred.Discard()
	} else if deferred.Wait() {
		return batches, nil
	}

	for _, batch := range batches {
		batch.Snapshot.Release()
	}
	if errors.Is(err, bucketlist.ErrDeepUnavailable) {
		return nil, err
	}
	c.replaceList(savedList.Clone(), &savedHeader, savedHash)
	if err := c.pinOfferDependencies(); err != nil {
		return nil, err
	}
	batches, err = s.replayInputs(ctx, inputs, signature.Exact{})
	if err != nil && ctx.Err() == nil {
		// A damaged bucket file can cause any failure, and is a fault of the local disk.
		if diskErr := errors.Join(savedList.Verify(), c.list.Verify()); diskErr != nil {
			return batches, diskErr
		}
		s.addResultDifference(ctx, err, inputs)
	}
	return batches, err
}

// replayInputs returns a batch for each input, as far as ledgers were closed before any error.
func (s *session) replayInputs(ctx context.Context, inputs [][]chain.Ledger, verifier signature.Verifier) (batches []chain.Batch, err error) {
	for _, input := range inputs {
		var batch chain.Batch
		if batch, err = s.replayLedgers(ctx, input, verifier); err == nil {
			if batch.Snapshot, err = s.closer.getSnapshot(); err != nil {
				batch.Ledgers = batch.Ledgers[:len(batch.Ledgers)-1]
			}
		}
		if len(batch.Ledgers) > 0 {
			batches = append(batches, batch)
		}
		if err != nil {
			break
		}
	}
	return batches, err
}

// replayLedgers returns the ledgers that were closed with their anchored hash before any error.
func (s *session) replayLedgers(ctx context.Context, input []chain.Ledger, verifier signature.Verifier) (chain.Batch, error) {
	batch := chain.Batch{Ledgers: make([]chain.Ledger, 0, len(input)), Traces: make([]chain.Trace, 0, len(input))}
	for index := range input {
		if err := ctx.Err(); err != nil {
			return batch, err
		}
		ledger, err := s.replayLedger(&input[index], skipVerified(verifier, &input[index]), nil)
		if err != nil {
			return batch, err
		}
		batch.Ledgers, batch.Traces = append(batch.Ledgers, ledger), append(batch.Traces, s.buildTrace(&ledger))
	}
	return batch, nil
}

// buildTrace describes the ledger that replayLedger has just closed. Its meta and its bucket both come from the undo log of the state.
func (s *session) buildTrace(closed *chain.Ledger) chain.Trace {
	trace := chain.Trace{Meta: closed.Meta, ApplyIndexes: make([]int32, countEnvelopes(closed.Transactions)), HasAllChanges: true}
	for index, tx := range s.parsed[:len(trace.ApplyIndexes)] {
		trace.ApplyIndexes[tx.SetIndex] = int32(index)
	}
	return trace
}

// replayLedger also returns the computed ledger if its hash diverges.
func (s *session) replayLedger(anchored *chain.Ledger, verifier signature.Verifier, developmentOrder map[chain.Hash]int) (ledger chain.Ledger, err error) {
	s.divergentResults = nil
	expected, err := parseHeader(anchored.Header)
	if err == nil {
		err = checkProtocol(expected.version)
	}
	if err != nil {
		return chain.Ledger{}, attributeToLedger(err, anchored.Sequence)
	}
	var advice string
	if s.closer.previous.sequence == 0 {
		advice = fmt.Sprintf("; check the network passphrase %q", s.closer.options.Passphrase)
		ledger, err = s.closer.closeGenesis(newGenesisHeader())
	} else {
		input := ledgerInput{value: expected.value, record: anchored.Transactions, developmentOrder: developmentOrder}
		expectedSetHash := input.value.getSetHash()
		if _, isExact := verifier.(signature.Exact); anchored.HasVerifiedSet && !isExact {
			expectedSetHash = nil
		}
		if input.transactions, err = s.parseTransactions(input.record, expectedSetHash); err != nil {
			return chain.Ledger{}, attributeToLedger(err, anchored.Sequence)
		}
		ledger, err = s.closer.closeLedger(input, verifier)
	}
	switch {
	case errors.Is(err, apply.ErrAborted):
		return chain.Ledger{}, &engine.DivergenceError{Ledger: anchored.Sequence, Detail: err.Error()}
	case err == nil && ledger.Hash != anchored.Hash:
		if expected.resultSetHash != s.closer.previous.resultSetHash {
			s.divergentResults = ledger.Results
		}
		return ledger, &engine.DivergenceError{
			Ledger: anchored.Sequence, Detail: describeDifferences(&expected, &s.closer.previous) + advice,
			HasAnchoredResults: expected.resultSetHash == s.closer.previous.resultSetHash,
		}
	}
	return ledger, err
}

// parseTransactions parses a canonical legacy record, which may be nil. It checks the set
// hash unless expectedSetHash is nil, since the header copies that hash and would not reveal a wrong record.
func (s *session) parseTransactions(record []byte, expectedSetHash *chain.Hash) ([]*envelope.Transaction, error) {
	var envelopes []byte
	expectedCount := countEnvelopes(record)
	if expectedCount > 0 {
		s.envelopes = append(s.envelopes[:0], getEnvelopes(record)...)
		envelopes = s.envelopes
	}
	if expectedSetHash != nil {
		if actual := archive.ComputeLegacySetHash(s.closer.lastHash, envelopes); actual != *expectedSetHash {
			return nil, fmt.Errorf("transaction set: %w: expected %s, actual %s", archive.ErrHashMismatch, expectedSetHash, actual)
		}
	}
	count := 0
	for ; len(envelopes) > 0; count++ {
		if count == len(s.parsed) {
			s.parsed = append(s.parsed, new(envelope.Transaction))
		}
		if err := s.parsed[count].Parse(&s.networkID, envelopes); err != nil {
			return nil, fmt.Errorf("parse transaction %d: %w", count, err)
		}
		s.parsed[count].SetIndex = count
		envelopes = envelopes[len(s.parsed[count].Envelope):]
	}
	if count != expectedCount || count == 0 && record != nil {
		return nil, fmt.Errorf("transactions record is not canonical: it states %d envelopes and holds %d", expectedCount, count)
	}
	return s.parsed[:count], nil
}

// getEnvelopes returns the concatenated envelopes of a legacy record, which may be nil.
func getEnvelopes(record []byte) []byte {
	if countEnvelopes(record) == 0 {
		return nil
	}
	return record[envelopesOffset : len(record)-len(emptyExtension)]
}

// countEnvelopes returns the number of envelopes that a legacy record, which may be nil, states.
func countEnvelopes(record []byte) int {
	if len(record) < envelopesOffset+len(emptyExtension) {
		return 0
	}
	return int(binary.BigEndian.Uint32(record[envelopesOffset-4:]))
}
