package generator

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/chain"
)

const (
	// draftedTransactionCount is the start of a checkpoint, in transactions, whose batches have drafts. The
	// closer takes about 20 ms for those, in which the shards receive the offers and sign the later batches.
	draftedTransactionCount = 2000
	// minDraftsPerTask keeps the signing of a goroutine well above the cost of starting it.
	minDraftsPerTask = 8
)

// offerDraft is the plan of a transaction that names offers, which the closer's process builds and signs. Its fields are those
// of transactionPlan and scriptPlan.
type offerDraft struct {
	Maker, Channel, FeeSource uint32
	FeeSourceSignerCount      uint8
	IsFeeBump                 bool
	FeeRate                   uint32
	SequenceNumber            int64
	Variation                 uint64
	Index, Count              int
}

func newOfferDraft(plan *transactionPlan) offerDraft {
	return offerDraft{
		Maker: plan.source.account, Channel: plan.channel, FeeSource: plan.feeSource.account,
		FeeSourceSignerCount: plan.feeSource.signerCount, IsFeeBump: plan.isFeeBump, FeeRate: plan.feeRate,
		SequenceNumber: plan.sequenceNumber, Variation: plan.variation, Index: plan.script.index, Count: plan.script.count,
	}
}

func (d *offerDraft) toPlan() *transactionPlan {
	return &transactionPlan{
		source: party{account: d.Maker}, channel: d.Channel, feeSource: party{d.FeeSource, d.FeeSourceSignerCount},
		isFeeBump: d.IsFeeBump, feeRate: d.FeeRate, sequenceNumber: d.SequenceNumber, variation: d.Variation,
		script: scriptPlan{build: (*envelopeBuilder).buildOfferUpdates, index: d.Index, count: d.Count},
	}
}

// draftSigner is a batchSource of the public mix that turns the drafts of another one into transactions.
type draftSigner struct {
	batchSource
	keys     *keyring
	catalog  *marketCatalog
	supplied chan makerOffers
	offers   makerOffers // of the checkpoint of the last batch
}

func newDraftSigner(source batchSource, keys *keyring) *draftSigner {
	return &draftSigner{batchSource: source, keys: keys, catalog: newMarketCatalog(keys), supplied: make(chan makerOffers, 1)}
}

// needsOffersAfter reports whether the ledgers after last name the offers as of last.
func needsOffersAfter(last chain.Sequence) bool { return last == 1 || last.IsCheckpoint() }

func (s *draftSigner) supplyOffers(ctx context.Context, offers makerOffers) error {
	sendUntilDone(ctx, s.supplied, offers)
	return s.batchSource.supplyOffers(ctx, offers)
}

func (s *draftSigner) receiveBatch(ctx context.Context) ([]signedLedger, error) {
	ledgers, err := s.batchSource.receiveBatch(ctx)
	if err != nil {
		return nil, err
	}
	if needsOffersAfter(ledgers[0].plan.sequence - 1) {
		select {
		case s.offers = <-s.supplied:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return ledgers, s.signDrafts(ledgers)
}

// draftTask is the signing of one draft.
type draftTask struct {
	ledger         *signedLedger
	draft          *offerDraft
	transaction    *replay.Transaction
	signatureCount int
}

// signDrafts adds a transaction for each draft of ledgers. It uses all cores, because the closer waits for it.
func (s *draftSigner) signDrafts(ledgers []signedLedger) error {
	var tasks []draftTask
	for index := range ledgers {
		for draftIndex := range ledgers[index].drafts {
			tasks = append(tasks, draftTask{ledger: &ledgers[index], draft: &ledgers[index].drafts[draftIndex]})
		}
	}
	var group errgroup.Group
	for share := range slices.Chunk(tasks, max(len(tasks)/runtime.GOMAXPROCS(0)+1, minDraftsPerTask)) {
		group.Go(func() (err error) {
			builder := newEnvelopeBuilder(s.keys, s.catalog, nil)
			builder.offers = s.offers
			for index := 0; index < len(share) && err == nil; index++ {
				task := &share[index]
				task.transaction, task.signatureCount, err = builder.buildTransaction(&task.ledger.plan, task.draft.toPlan())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, task := range tasks {
		task.ledger.proposal.Transactions = append(task.ledger.proposal.Transactions, task.transaction)
		task.ledger.signatureCount += task.signatureCount
	}
	return nil
}
