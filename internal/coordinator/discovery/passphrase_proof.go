package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// maxHeaderBatch is the number of header files that the search for a proof fetches at once.
const maxHeaderBatch = 128

// passphraseProof identifies the passphrase by an anchored hash that depends on it: that of ledger 1, or of a transaction.
type passphraseProof struct {
	ledger  chain.Sequence
	matches func(passphrase string) bool
}

// newPassphraseProof returns the proof that a ledger with an anchored header gives, or nil. It verifies the other records itself.
func newPassphraseProof(ledger *chain.Ledger) *passphraseProof {
	matches := replay.NewPassphraseMatcher(ledger)
	if matches == nil {
		return nil
	}
	return &passphraseProof{ledger.Sequence, matches}
}

// passphraseProver descends the header chain from trusted hashes to a ledger that proves the passphrase.
type passphraseProver struct {
	options      Options
	cloneSources []clonesource.Source
	// storeAddresses holds those of the connected stores.
	storeAddresses []string
	// anchors holds the position of each descent, so that a later attempt continues it.
	anchors []chain.Anchor
	// clonedLedger is the highest ledger that a clone source has stated to hold.
	clonedLedger chain.Sequence
	proof        *passphraseProof
	// signedCheckpoints holds the anchored checkpoints with signatures that have not been read, and signatureProof the last proof that one gave.
	signedCheckpoints []chain.Anchor
	signatureProof    *passphraseProof
}

func newPassphraseProver(options Options) passphraseProver {
	p := passphraseProver{options: options}
	if hashes := options.TrustedHashes; len(hashes) > 0 {
		p.anchors = slices.Compact([]chain.Anchor{hashes[0], hashes[len(hashes)-1]})
	}
	for _, url := range options.CloneSources {
		if source, err := clonesource.Open(url); err == nil { // The clone monitor reports an invalid URL.
			p.cloneSources = append(p.cloneSources, source)
		}
	}
	return p
}

// findProof returns a proof, or the failure of the header file at which the first descent has stopped.
func (p *passphraseProver) findProof(ctx context.Context) (*passphraseProof, error) {
	var firstError error
	for index := 0; p.proof == nil && index < len(p.anchors); index++ {
		proof, err := p.descendChain(ctx, &p.anchors[index])
		p.proof = proof
		firstError = cmp.Or(firstError, err)
	}
	if p.proof == nil {
		return nil, cmp.Or(firstError, errors.New("no trusted hash or network is configured that could prove it"))
	}
	return p.proof, nil
}

// descendChain lowers anchor until a ledger gives a proof. Ledger 1 always does.
func (p *passphraseProver) descendChain(ctx context.Context, anchor *chain.Anchor) (*passphraseProof, error) {
	var batch [][]chain.Ledger
	// The distance between attempts at transactions doubles, since no mirror needs to have results.
	for fileCount, nextAttempt := 0, 0; ; fileCount++ {
		if len(batch) == 0 {
			batch = p.prefetchHeaders(ctx, anchor.Ledger, min(fileCount, maxHeaderBatch))
		}
		var ledgers []chain.Ledger
		var err error
		if len(batch) > 0 {
			ledgers = batch[0]
			batch = batch[1:]
		}
		if ledgers == nil || ledgers[len(ledgers)-1].Hash != anchor.Hash {
			ledgers, err = p.fetchHeaders(ctx, anchor.Ledger, anchor)
		}
		if err == nil && ledgers[0].Sequence == 1 {
			return newPassphraseProof(&ledgers[0]), nil
		}
		if err == nil && len(listSignedLedgers(ledgers)) > 0 {
			p.signedCheckpoints = append(p.signedCheckpoints, *anchor)
		}
		if index := slices.IndexFunc(ledgers, hasTransactions); err != nil || index >= 0 && fileCount >= nextAttempt {
			nextAttempt = 2*fileCount + 1
			previous := *anchor
			var proof *passphraseProof
			if err == nil { // The mirrors are an alternative, so a clone source that hangs is not waited for.
				cloneContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
				proof = p.readClonedProof(cloneContext, anchor, nil)
				cancel()
			}
			if proof == nil && err == nil {
				proof = p.fetchTransactionProof(ctx, ledgers[:index+1])
			}
			if proof == nil {
				proof = p.readClonedProof(ctx, anchor, err)
			}
			if proof == nil {
				proof = p.readFoundProof(ctx, anchor)
			}
			if proof != nil {
				return proof, nil
			}
			if *anchor != previous {
				batch = nil
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		*anchor = chain.Anchor{Ledger: ledgers[0].Sequence - 1, Hash: ledgers[0].PreviousHash}
	}
}

func hasTransactions(ledger chain.Ledger) bool {
	header, err := archive.ParseHeader(ledger.Header)
	return err == nil && header.HasResults()
}

// prefetchHeaders returns at most count unproven header files from checkpoint down. One that failed is nil.
func (p *passphraseProver) prefetchHeaders(ctx context.Context, checkpoint chain.Sequence, count int) [][]chain.Ledger {
	files := make([][]chain.Ledger, min(count, checkpoint.CheckpointIndex()+1))
	var group sync.WaitGroup
	for index := range files {
		group.Go(func() {
			files[index], _ = p.fetchHeaders(ctx, checkpoint-chain.Sequence(index*chain.CheckpointLedgers), nil)
		})
	}
	group.Wait()
	return files
}

// fetchHeaders asks each mirror once for the headers of checkpoint. anchor may be nil.
func (p *passphraseProver) fetchHeaders(ctx context.Context, checkpoint chain.Sequence, anchor *chain.Anchor) ([]chain.Ledger, error) {
	path := archive.GetCheckpointPath(archive.CategoryLedger, checkpoint)
	ctx, cancel := context.WithTimeoutCause(ctx, 4*passphraseTimeout, fmt.Errorf("no mirror has sent %s", path))
	defer cancel()
	ledgers, _, err := p.options.Pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: checkpoint, Anchor: anchor, IsOptional: true})
	if err != nil {
		return nil, err
	}
	return ledgers, nil
}

// fetchTransactionProof returns the proof of the last of ledgers, which are anchored and start a checkpoint, or nil if the mirrors lack its records.
func (p *passphraseProver) fetchTransactionProof(ctx context.Context, ledgers []chain.Ledger) *passphraseProof {
	if !p.fetchRecords(ctx, ledgers, archive.CategoryResults, archive.ReadResults) || !p.fetchRecords(ctx, ledgers, archive.CategoryTransactions, archive.ReadTransactions) {
		return nil
	}
	return newPassphraseProof(&ledgers[len(ledgers)-1])
}

// findSignatureProof returns the proof that remains when findProof has failed, or nil. Each call reads
// another checkpoint, since the mirrors may lack the transactions of one, or those may have no usable signature.
func (p *passphraseProver) findSignatureProof(ctx context.Context) *passphraseProof {
	if len(p.signedCheckpoints) == 0 {
		return p.signatureProof
	}
	anchor := p.signedCheckpoints[0]
	p.signedCheckpoints = p.signedCheckpoints[1:]
	if ledgers, err := p.fetchHeaders(ctx, anchor.Ledger, &anchor); err == nil && p.fetchRecords(ctx, ledgers, archive.CategoryTransactions, archive.ReadTransactions) {
		p.signatureProof = cmp.Or(newSignatureProof(ledgers), p.signatureProof)
	} else {
		p.signedCheckpoints = append(p.signedCheckpoints, anchor)
	}
	return p.signatureProof
}

// fetchRecords reports whether read has set the records of the file of category in ledgers. It retries only while no
// mirror gives a definite answer: a proof needs three files in a row, but no mirror needs to have results.
func (p *passphraseProver) fetchRecords(ctx context.Context, ledgers []chain.Ledger, category archive.Category, read func(io.Reader, []chain.Ledger) error) bool {
	ctx, stall := httpclient.StartStallTimer(ctx, passphraseTimeout)
	defer stall.Stop()
	request := mirror.Request{File: archive.File{Category: category, Checkpoint: ledgers[0].Sequence.Checkpoint()}, IsOptional: true, IsUnproven: true}
	ctx = activity.WithObserver(ctx, stall.Reset)
	verify := func(content io.Reader) error { return read(content, ledgers) }
	_, err := p.options.Pool.Fetch(ctx, request, verify)
	failure, hasAnswers := errors.AsType[*mirror.NoGoodCopyError](err)
	if hasAnswers && len(listTransientAnswers("", err)) == len(failure.Failure.Answers) {
		request.IsOptional = false
		_, err = p.options.Pool.Fetch(ctx, request, verify)
	}
	return err == nil
}

// readClonedProof descends the aligned range of anchor in a clone source's segments, since a backup has
// no transactions files, and no source has a header file for its last ledgers. It returns nil without a proof,
// and adds the sources' answers to headerError, the failure of the mirrors, which may be nil.
func (p *passphraseProver) readClonedProof(ctx context.Context, anchor *chain.Anchor, headerError error) *passphraseProof {
	for _, source := range p.cloneSources {
		manifest, err := source.GetManifest(ctx)
		if err != nil {
			continue
		}
		p.clonedLedger = max(p.clonedLedger, manifest.End.Ledger)
		if manifest.End.Ledger < anchor.Ledger {
			continue
		}
		size := manifest.Identity.SegmentSize
		ledgers := chain.Range{First: size.Range(size.Index(anchor.Ledger)).First, Last: anchor.Ledger}
		segments, err := clonesource.FetchSegments(ctx, source, ledgers, p.options.Directory)
		var proof *passphraseProof
		if err == nil {
			proof, err = descendSegments(segments, anchor)
			err = clonesource.NameSegment(source, anchor.Ledger, err)
			segments.Close()
		}
		if proof != nil {
			return proof
		}
		if failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](headerError); isFailure && err != nil {
			clonesource.AddAnswer(&failure.Failure, source.String(), err)
		}
	}
	return nil
}

// descendSegments lowers anchor through the ledgers of segments until one gives a proof or fails verification.
func descendSegments(segments clonesource.Segments, anchor *chain.Anchor) (*passphraseProof, error) {
	for _, held := range slices.Backward(segments) {
		for held.GetRange().Contains(anchor.Ledger) {
			stored, err := held.ReadLedger(anchor.Ledger)
			if err != nil {
				return nil, fmt.Errorf("%w: %w", clonesource.ErrWrongData, err)
			}
			proof, isLowered := descendLedger(&stored, anchor)
			if proof != nil {
				return proof, nil
			}
			if !isLowered {
				return nil, fmt.Errorf("%w: ledger %d does not have the trusted hash", clonesource.ErrWrongData, anchor.Ledger)
			}
		}
	}
	return nil, nil
}

// descendLedger returns the proof of stored, an unproven copy of the ledger of anchor. If that is the right ledger and gives none, it lowers anchor.
func descendLedger(stored *chain.Ledger, anchor *chain.Anchor) (proof *passphraseProof, isLowered bool) {
	ledger, err := archive.NewLedger(stored.Header)
	if err != nil || ledger.Sequence != anchor.Ledger || ledger.Hash != anchor.Hash {
		return nil, false
	}
	ledger.Transactions = stored.Transactions
	ledger.Results = stored.Results
	proof = newPassphraseProof(&ledger)
	if proof == nil {
		*anchor = chain.Anchor{Ledger: ledger.Sequence - 1, Hash: ledger.PreviousHash}
	}
	return proof, proof == nil
}
