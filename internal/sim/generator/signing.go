package generator

import (
	"context"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/sim/scenario"
)

// batchTransactionCount ends a signing batch, as does the end of a checkpoint.
const batchTransactionCount = 96

// signedLedger is a ledger that is ready to close.
type signedLedger struct {
	proposal replay.Proposal
	// protocol is that after the ledger.
	protocol                    uint32
	calls                       contractsim.Stages
	failedCount, signatureCount int
}

// signedBatch is consecutive ledgers of one checkpoint. ledgers and err are valid once done is closed.
type signedBatch struct {
	startsCheckpoint bool
	offers           *futureOffers
	done             chan struct{}
	ledgers          []signedLedger
	err              error
}

// futureOffers is the makers' offers at the start of a checkpoint. Offer IDs depend on the apply order, so
// only the engine knows them. They are read at checkpoints because a stream can start at any of those.
type futureOffers struct {
	ready chan struct{}
	value makerOffers
}

// planBatches sends batches to s.batches in order, and signs each on its own goroutine.
func (s *Stream) planBatches(ctx context.Context, options StreamOptions) {
	planner := newPlanner(options.Chain, options.ForkLedger)
	for planner.ledger < options.Start && ctx.Err() == nil {
		planner.skipLedger()
	}
	var offers *futureOffers
	for {
		batch := &signedBatch{startsCheckpoint: offers == nil || planner.ledger.IsCheckpoint(), done: make(chan struct{})}
		if batch.startsCheckpoint {
			offers = &futureOffers{ready: make(chan struct{})}
		}
		batch.offers = offers
		var plans []ledgerPlan
		for count := 0; count < batchTransactionCount && (len(plans) == 0 || !planner.ledger.IsCheckpoint()); {
			plan := planner.planLedger()
			plans, count = append(plans, plan), count+len(plan.transactions)
		}
		select {
		case s.batches <- batch:
		case <-ctx.Done():
			return
		}
		s.group.Go(func() {
			defer close(batch.done)
			batch.err = batch.signLedgers(ctx, &options.Chain, newEnvelopeBuilder(s.keys, s.catalog, s.contracts), plans)
		})
	}
}

// signLedgers sets b.ledgers. It signs the transactions that name offers last.
func (b *signedBatch) signLedgers(ctx context.Context, parameters *scenario.Chain, builder *envelopeBuilder, plans []ledgerPlan) (err error) {
	b.ledgers = make([]signedLedger, len(plans))
	for index := range plans {
		proposal := &b.ledgers[index].proposal
		proposal.CloseTime = plans[index].closeTime
		proposal.Transactions = make([]*replay.Transaction, 0, len(plans[index].transactions))
		b.ledgers[index].protocol = parameters.GetProtocolAfter(plans[index].sequence)
		b.ledgers[index].signCalls(builder, &plans[index])
		if proposal.Upgrades, err = encodeUpgrades(parameters, &plans[index]); err != nil {
			return err
		}
	}
	if err := b.signTransactions(builder, plans, false); err != nil || builder.catalog == nil {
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
			if transaction.script.needsOffers != needsOffers || transaction.call.build != nil {
				continue
			}
			envelope, signatureCount, err := builder.buildEnvelope(plan, transaction)
			var parsed *replay.Transaction
			if err == nil {
				parsed, err = replay.ParseTransaction(builder.keys.networkID, envelope)
			}
			if err != nil {
				return fmt.Errorf("build transaction %d of ledger %d: %w", index, plan.sequence, err)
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
