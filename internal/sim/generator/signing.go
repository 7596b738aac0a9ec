package generator

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
)

const (
	// batchTransactionCount ends a signing batch, as does the end of a checkpoint.
	batchTransactionCount = 96
	// minQueuedBatches keeps signing ahead while compression takes the cores.
	minQueuedBatches = 64
)

// batchSource supplies the signed ledgers of a chain in order, a few at a time.
type batchSource interface {
	// supplyOffers must precede the first batch of each checkpoint of the public mix, and the first batch of the source.
	supplyOffers(ctx context.Context, offers makerOffers) error
	receiveBatch(ctx context.Context) ([]signedLedger, error)
	close()
}

// signedLedger is a ledger that is ready to close.
type signedLedger struct {
	// plan has no transactions.
	plan     ledgerPlan
	proposal replay.Proposal
	// drafts is the transactions that proposal still lacks.
	drafts []offerDraft
	// protocol is that after the ledger.
	protocol                    uint32
	calls                       contractsim.Stages
	failedCount, signatureCount int
}

// signedBatch is consecutive ledgers of one checkpoint. ledgers and err are valid once done is closed.
type signedBatch struct {
	// offers is nil if the transactions that name offers are left as drafts.
	offers  *futureOffers
	done    chan struct{}
	ledgers []signedLedger
	err     error
}

// futureOffers is the makers' offers at the start of a checkpoint. Offer IDs depend on the apply order, so
// only the engine knows them. They are read at checkpoints because a stream can start at any of those.
type futureOffers struct {
	ready chan struct{}
	value makerOffers
}

// signer is the batchSource of this process. One goroutine plans ahead and others sign.
type signer struct {
	keys      *keyring
	catalog   *marketCatalog   // nil for scenario.MixPayments
	contracts *contractCatalog // nil without contract calls
	batches   chan *signedBatch
	// awaitedOffers has an element for each planned checkpoint that supplyOffers has not reached.
	awaitedOffers chan *futureOffers
	cancel        context.CancelFunc
	group         sync.WaitGroup
}

// startSigner returns a signer of the batches whose index is shard.Index modulo shard.Count. The caller closes it.
func startSigner(options StreamOptions, shard Shard) *signer {
	queueLength := max(2*runtime.GOMAXPROCS(0), minQueuedBatches)
	s := &signer{
		batches: make(chan *signedBatch, queueLength), awaitedOffers: make(chan *futureOffers, queueLength),
		keys: newKeyring(archive.ComputeNetworkID(GetPassphrase(options.Chain)), options.Chain.Accounts),
	}
	if options.Chain.Mix == scenario.MixPublic {
		s.catalog = newMarketCatalog(s.keys)
	}
	if options.Chain.ContractFraction > 0 {
		s.contracts = newContractCatalog(s.keys, &options.Chain)
	}
	var lifetime context.Context
	lifetime, s.cancel = context.WithCancel(context.Background())
	s.group.Go(func() { s.planBatches(lifetime, options, shard) })
	return s
}

// planBatches sends the batches of shard to s.batches in order, and signs each on its own goroutine.
func (s *signer) planBatches(ctx context.Context, options StreamOptions, shard Shard) {
	planner := newPlanner(options.Chain, options.ForkLedger)
	for planner.ledger < options.Start && ctx.Err() == nil {
		planner.skipLedger()
	}
	var offers *futureOffers
	var draftedEnd int // in planner.transactionCount
	for index := 0; ctx.Err() == nil; index++ {
		if s.catalog != nil && needsOffersAfter(planner.ledger) {
			offers, draftedEnd = &futureOffers{ready: make(chan struct{})}, planner.transactionCount+draftedTransactionCount
			sendUntilDone(ctx, s.awaitedOffers, offers)
		}
		isDrafted := planner.transactionCount < draftedEnd
		plans := planner.planBatch(index%max(shard.Count, 1) == shard.Index)
		if plans == nil {
			continue
		}
		batch := &signedBatch{done: make(chan struct{})}
		if !isDrafted {
			batch.offers = offers
		}
		sendUntilDone(ctx, s.batches, batch)
		s.group.Go(func() {
			defer close(batch.done)
			batch.err = batch.signLedgers(ctx, &options.Chain, newEnvelopeBuilder(s.keys, s.catalog, s.contracts), plans)
		})
	}
}

func sendUntilDone[Element any](ctx context.Context, channel chan<- Element, element Element) {
	select {
	case channel <- element:
	case <-ctx.Done():
	}
}

// planBatch plans the ledgers of the next batch. It returns nil unless needsPlans is set.
func (p *planner) planBatch(needsPlans bool) (plans []ledgerPlan) {
	for count, previous := 0, p.ledger; count < batchTransactionCount && (p.ledger == previous || !p.ledger.IsCheckpoint()); {
		if needsPlans {
			plans = append(plans, p.planLedger())
			count += len(plans[len(plans)-1].transactions)
		} else {
			count += p.skipLedger()
		}
	}
	return plans
}

func (s *signer) supplyOffers(ctx context.Context, offers makerOffers) error {
	select {
	case awaited := <-s.awaitedOffers:
		awaited.value = offers
		close(awaited.ready)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *signer) receiveBatch(ctx context.Context) ([]signedLedger, error) {
	var batch *signedBatch
	select {
	case batch = <-s.batches:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-batch.done:
		return batch.ledgers, batch.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (s *signer) close() {
	s.cancel()
	s.group.Wait()
}

// signLedgers sets b.ledgers. It signs the transactions that name offers last.
func (b *signedBatch) signLedgers(ctx context.Context, parameters *scenario.Chain, builder *envelopeBuilder, plans []ledgerPlan) (err error) {
	b.ledgers = make([]signedLedger, len(plans))
	for index := range plans {
		b.ledgers[index].plan = plans[index]
		b.ledgers[index].plan.transactions = nil
		proposal := &b.ledgers[index].proposal
		proposal.CloseTime = plans[index].closeTime
		proposal.Transactions = make([]*replay.Transaction, 0, len(plans[index].transactions))
		b.ledgers[index].protocol = parameters.GetProtocolAfter(plans[index].sequence)
		b.ledgers[index].signCalls(builder, &plans[index])
		if proposal.Upgrades, err = encodeUpgrades(parameters, &plans[index]); err != nil {
			return err
		}
	}
	if err := b.signTransactions(builder, plans, false); err != nil || b.offers == nil {
		return err
	}
	select {
	case <-b.offers.ready:
		builder.offers = b.offers.value
		return b.signTransactions(builder, plans, true)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *signedBatch) signTransactions(builder *envelopeBuilder, plans []ledgerPlan, needsOffers bool) error {
	for ledgerIndex := range plans {
		plan, ledger := &plans[ledgerIndex], &b.ledgers[ledgerIndex]
		for index := range plan.transactions {
			transaction := &plan.transactions[index]
			if transaction.script.needsOffers && b.offers == nil {
				ledger.drafts = append(ledger.drafts, newOfferDraft(transaction))
			}
			if transaction.script.needsOffers != needsOffers || transaction.call.build != nil {
				continue
			}
			parsed, signatureCount, err := builder.buildTransaction(plan, transaction)
			if err != nil {
				return err
			}
			ledger.proposal.Transactions = append(ledger.proposal.Transactions, parsed)
			ledger.signatureCount += signatureCount
			if transaction.fails {
				ledger.failedCount++
			}
		}
	}
	return nil
}

// buildTransaction returns a signed classic transaction and the number of signatures in it.
func (b *envelopeBuilder) buildTransaction(ledger *ledgerPlan, plan *transactionPlan) (parsed *replay.Transaction, _ int, _ error) {
	envelope, signatureCount, err := b.buildEnvelope(ledger, plan)
	if err == nil {
		parsed, err = replay.ParseTransaction(b.keys.networkID, envelope)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("build a transaction of ledger %d: %w", ledger.sequence, err)
	}
	return parsed, signatureCount, nil
}

func (l *signedLedger) signCalls(builder *envelopeBuilder, plan *ledgerPlan) {
	var calls []*contractsim.Call
	for index := range plan.transactions {
		if transaction := &plan.transactions[index]; transaction.call.build != nil {
			call, signatureCount := builder.buildCall(plan, transaction)
			calls = append(calls, call)
			l.signatureCount += signatureCount
		}
	}
	l.calls = contractsim.ArrangeCalls(calls, plan.protocol)
}

func encodeUpgrades(parameters *scenario.Chain, plan *ledgerPlan) (encoded [][]byte, err error) {
	var upgrades []xdr.LedgerUpgrade
	if protocol := parameters.GetProtocolAfter(plan.sequence); protocol != plan.protocol {
		upgrades = append(upgrades, xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeVersion, NewLedgerVersion: new(xdr.Uint32(protocol))})
	}
	if plan.sequence == upgradeLedger {
		upgrades = append(upgrades,
			xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize, NewMaxTxSetSize: new(xdr.Uint32(getMaxSetSize(*parameters)))},
			xdr.LedgerUpgrade{Type: xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve, NewBaseReserve: new(xdr.Uint32(baseReserve))})
	}
	for _, upgrade := range upgrades {
		data, err := upgrade.MarshalBinary()
		if err != nil {
			return nil, fmt.Errorf("encode upgrade %s: %w", upgrade.Type, err)
		}
		encoded = append(encoded, data)
	}
	return encoded, nil
}
