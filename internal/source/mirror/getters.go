package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

var _ engine.Source = (*Pool)(nil)

// HeaderRequest names the header file of a checkpoint.
type HeaderRequest struct {
	// Checkpoint is any ledger of the checkpoint.
	Checkpoint chain.Sequence
	// Anchor, if set, is at a ledger of the checkpoint.
	Anchor *chain.Anchor
	// AvoidMirrors, IsOptional and IsUnproven are as in [Request].
	AvoidMirrors []string
	IsOptional   bool
	IsUnproven   bool
}

// GetHeaders returns the ledgers of a checkpoint, with only the header fields
// set, and the name of the mirror that served them. With an anchor they end at
// it and are proven. Without one they are only self-consistent.
func (p *Pool) GetHeaders(ctx context.Context, request HeaderRequest) (ledgers []chain.Ledger, mirrorURL string, err error) {
	checkpoint := request.Checkpoint.Checkpoint()
	if request.Anchor != nil && request.Anchor.Ledger.Checkpoint() != checkpoint {
		return nil, "", fmt.Errorf("get headers of checkpoint %d: the anchor is at ledger %d", checkpoint, request.Anchor.Ledger)
	}
	// The anchor's ledger has these hashes in self-consistent files that contradict it.
	otherHashes := map[chain.Hash]bool{}
	mirrorURL, err = p.Fetch(ctx, Request{
		File:         archive.File{Category: archive.CategoryLedger, Checkpoint: checkpoint},
		AvoidMirrors: request.AvoidMirrors, IsOptional: request.IsOptional, IsUnproven: request.IsUnproven,
	}, func(content io.Reader) (err error) {
		ledgers, err = archive.ReadHeaders(content, checkpoint, request.Anchor)
		if mismatch, ok := errors.AsType[*archive.AnchorMismatchError](err); ok {
			otherHashes[mismatch.Actual] = true
		}
		return err
	})
	if failure, ok := errors.AsType[*NoGoodCopyError](err); ok && len(otherHashes) == 1 {
		failure.hint = fmt.Sprintf(". Every self-consistent copy has the same other hash at ledger %d, "+
			"so either the trusted hash is wrong or these mirrors hold another chain", request.Anchor.Ledger)
	}
	return ledgers, mirrorURL, err
}

// GetTransactions sets Transactions in ledgers, consecutive anchored ledgers of one checkpoint.
func (p *Pool) GetTransactions(ctx context.Context, ledgers []chain.Ledger) error {
	err := p.fetchRecords(ctx, archive.CategoryTransactions, ledgers, archive.ReadTransactions)
	for index := range ledgers {
		ledgers[index].HasVerifiedSet = err == nil
	}
	return err
}

// GetResults sets Results in ledgers, consecutive anchored ledgers of one checkpoint.
func (p *Pool) GetResults(ctx context.Context, ledgers []chain.Ledger) error {
	return p.fetchRecords(ctx, archive.CategoryResults, ledgers, archive.ReadResults)
}

func (p *Pool) fetchRecords(ctx context.Context, category archive.Category, ledgers []chain.Ledger, read func(io.Reader, []chain.Ledger) error) error {
	if len(ledgers) == 0 {
		return nil
	}
	request := Request{File: archive.File{Category: category, Checkpoint: ledgers[0].Sequence.Checkpoint()}}
	_, err := p.Fetch(ctx, request, func(content io.Reader) error { return excuseUnknownProtocol(read(content, ledgers)) })
	return err
}

// excuseUnknownProtocol ends a fetch without blame if anchored data is newer than this build.
func excuseUnknownProtocol(err error) error {
	if _, isUnknown := errors.AsType[*archive.UnknownProtocolError](err); isUnknown {
		return consumerError{err}
	}
	return err
}

// GetState implements [engine.Source]. It clears the pending merges, which no hash proves.
func (p *Pool) GetState(ctx context.Context, checkpoint *chain.Ledger) (data []byte, err error) {
	request := Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint.Sequence}}
	_, err = p.Fetch(ctx, request, func(content io.Reader) (err error) {
		if data, err = archive.ReadStateFile(content); err != nil {
			return err
		}
		state, err := archive.VerifyState(data, checkpoint)
		if err == nil && state.ClearPendingMerges() {
			data = state.Encode()
		}
		return excuseUnknownProtocol(err)
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// GetUnprovenState returns the first well-formed copy of a state file, as a hint. It asks each mirror once.
func (p *Pool) GetUnprovenState(ctx context.Context, checkpoint chain.Sequence) (state *archive.State, err error) {
	request := Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint}, IsOptional: true}
	_, err = p.Fetch(ctx, request, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		if err == nil {
			state, err = archive.ParseState(data)
		}
		if err == nil && state.CurrentLedger != checkpoint {
			return fmt.Errorf("state file has currentLedger %d, expected %d", state.CurrentLedger, checkpoint)
		}
		return err
	})
	return state, err
}

// GetBucket implements [engine.Source]. An error of consume that the content
// did not cause, such as a full disk, is returned as it is and ends the call.
func (p *Pool) GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return p.fetchBucket(ctx, hash, false, consume)
}

// GetUnprovenBucket is GetBucket for a hash that may name no bucket at all.
func (p *Pool) GetUnprovenBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return p.fetchBucket(ctx, hash, true, consume)
}

func (p *Pool) fetchBucket(ctx context.Context, hash chain.Hash, isUnproven bool, consume func(io.Reader) error) error {
	if hash.IsZero() { // The empty bucket has no file.
		return consume(bytes.NewReader(nil))
	}
	request := Request{File: archive.File{Category: archive.CategoryBucket, Bucket: hash}, IsUnproven: isUnproven}
	_, err := p.Fetch(ctx, request, func(content io.Reader) error {
		reader := archive.NewBucketReader(content, hash)
		consumeErr := consume(reader)
		_, isSystemError := errors.AsType[syscall.Errno](consumeErr)
		var err error
		if isSystemError {
			_, err = reader.Read(nil) // Returns the reader's sticky error, if consume saw one.
		} else {
			// Only the hash tells whether a parse error came from corrupt content.
			_, err = io.Copy(io.Discard, reader)
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if consumeErr != nil {
			return consumerError{consumeErr}
		}
		return nil
	})
	return err
}
