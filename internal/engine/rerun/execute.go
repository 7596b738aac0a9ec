package rerun

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/signature"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/ledgermeta"
)

const (
	versionWithCompleteMeta = 10 // and with liabilities, which make a trade write every entry that it reads
	versionWithFrozenKeys   = 26
)

// verdict is the outcome of one transaction. It is a match if difference is empty, and else a skip if reason is set.
type verdict struct {
	difference   string
	reason       SkipReason
	usesDefaults bool
}

// executor executes the transactions of one ledger one by one, each on the known entries before it.
type executor struct {
	*ledger
	comparer
	known   *knownEntries
	applier *apply.Applier
}

// executeTransactions returns a verdict for each transaction, and advances known past the ledger.
func executeTransactions(l *ledger, known *knownEntries) ([]verdict, error) {
	e := executor{ledger: l, comparer: comparer{l.parameters.Version < versionWithCompleteMeta}, known: known, applier: apply.NewApplier(true)}
	verifier := new(switchedVerifier)
	e.applier.BeginLedger(verifier, l.parameters)
	verdicts, fees := make([]verdict, len(l.transactions)), make([]apply.Fee, len(l.transactions))
	for index := range l.transactions {
		var err error
		if fees[index], verdicts[index], err = e.chargeFee(&l.transactions[index]); err != nil {
			return nil, err
		}
	}
	for index := range l.transactions {
		t := &l.transactions[index]
		var err error
		switch {
		case t.parsed == nil:
			verdicts[index] = verdict{difference: "not executed", reason: SkipSoroban}
			err = e.approximateSoroban(t)
		case verdicts[index].difference == "":
			verdicts[index], err = e.executeTransaction(t, fees[index], verifier)
		}
		if err != nil {
			return nil, err
		}
		if t.meta != nil {
			for _, changes := range t.listChanges() {
				known.applyChanges(changes)
			}
		}
		offerCount, inflationPayouts := t.listHeaderChanges()
		l.counters.IDPool += offerCount
		for _, paid := range inflationPayouts {
			e.applier.SettleInflation(&l.counters, paid)
		}
	}
	if l.meta != nil {
		for index := range l.transactions {
			known.applyChanges(l.transactions[index].meta.Refund)
		}
		for _, upgrade := range l.meta.Upgrades {
			known.applyChanges(upgrade.Changes)
		}
	}
	return verdicts, nil
}

// switchedVerifier lets each execution bring its own verifier.
type switchedVerifier struct{ signature.Verifier }

func (e *executor) openState(v *view) *state.State {
	opened := state.New(v, 0)
	opened.Counters = e.counters
	return opened
}

// keepChanges makes an execution's changes take effect, unless the record has its own.
func (e *executor) keepChanges(executed *state.State) error {
	if e.meta != nil {
		return nil
	}
	return executed.FinishLedger(e.known.applyBatch)
}

func (e *executor) chargeFee(t *transaction) (fee apply.Fee, outcome verdict, err error) {
	if t.meta != nil {
		defer e.known.applyChanges(t.meta.Fee)
	}
	if t.parsed == nil {
		return fee, outcome, nil
	}
	v := &view{known: e.known, transaction: t, defaults: allDefaults[0]}
	executed := e.openState(v)
	fee, encoded, err := e.applier.ChargeFee(executed, t.parsed, t.baseFee)
	e.counters.FeePool = executed.FeePool
	switch {
	case errors.Is(err, apply.ErrAborted):
		outcome.difference = err.Error()
	case err != nil:
		return fee, outcome, err
	case t.meta == nil:
		return fee, outcome, e.keepChanges(executed)
	default:
		changes, err := decodeFeeChanges(encoded)
		if err != nil {
			return fee, outcome, err
		}
		outcome.difference = e.compareChanges("fee", t.meta.Fee, changes)
	}
	outcome.reason = e.explainAnyDifference(v)
	return fee, outcome, nil
}

// executeTransaction tries each set of defaults on a failed transaction until it matches.
func (e *executor) executeTransaction(t *transaction, fee apply.Fee, verifier *switchedVerifier) (first verdict, err error) {
	for index, candidate := range allDefaults {
		v := &view{known: e.known, transaction: t, defaults: candidate, offers: map[string][]byte{}}
		verifier.Verifier = v
		outcome, err := e.executeOnView(v, fee)
		if err != nil || outcome.difference == "" {
			return outcome, err
		}
		if index == 0 {
			first = outcome
		}
		if first.reason == "" || e.known.isComplete || t.isSuccessful() {
			break
		}
	}
	return first, nil
}

func (e *executor) executeOnView(v *view, fee apply.Fee) (verdict, error) {
	t, executed := v.transaction, e.openState(v)
	pair, encoded, err := e.applier.ApplyTransaction(executed, t.parsed, fee)
	if errors.Is(err, apply.ErrAborted) {
		return verdict{difference: err.Error(), reason: e.explainResultDifference(v)}, nil
	} else if err != nil {
		return verdict{}, err
	}
	meta, err := decodeMeta(encoded)
	if err != nil {
		return verdict{}, err
	}
	outcome := verdict{usesDefaults: v.hasReadDefault, reason: e.explainAnyDifference(v)}
	switch {
	case !bytes.Equal(pair, t.pair):
		outcome.difference, outcome.reason = replay.DescribeResultDifference(t.pair, pair), e.explainResultDifference(v)
		// What precedes the operations is recorded whether or not they fail.
		if t.meta != nil && outcome.reason != "" && outcome.reason != SkipLaterRules && e.explainAnyDifference(v) == "" {
			if difference := e.compareChangesBefore(t.meta, meta); difference != "" {
				return verdict{difference: difference}, nil
			}
		}
	case t.meta != nil:
		outcome.difference = e.compareMeta(t.meta, meta)
		if outcome.difference != "" && e.showsLaterRules(t) {
			outcome.reason = SkipLaterRules
		}
	}
	if t.meta == nil && (outcome.difference != "" || v.hasReadUncertain) {
		e.markUncertain(v, meta, outcome.difference != "")
	}
	return outcome, e.keepChanges(executed)
}

// markUncertain notes, in an archive, the entries that may be wrong after an execution: those
// that it wrote from uncertain ones, and after a wrong result all that it read.
func (e *executor) markUncertain(v *view, computed *ledgermeta.Transaction, isResultWrong bool) {
	for _, change := range slices.Concat(computed.Operations...) {
		e.known.uncertain[string(change.Key)] = true
	}
	if isResultWrong {
		e.known.isBookUncertain = e.known.isBookUncertain || v.hasReadOrderBook
		for _, key := range v.readKeys {
			e.known.uncertain[key] = true
		}
	}
}

// explainAnyDifference returns a reason if the execution had inputs that may be wrong although the record names them.
func (e *executor) explainAnyDifference(v *view) SkipReason {
	switch {
	case v.hasReadUncertain:
		return SkipUnrecorded
	case e.isPreviousAssumed:
		return SkipPreviousHeader
	case e.parameters.Version >= versionWithFrozenKeys && e.known.hasFrozenKeys():
		return SkipLaterRules
	}
	return ""
}

// explainResultDifference returns a reason if the record lacks something that can change the result.
//
// A successful transaction records every offer and pool that it used, and default accounts are made
// to fit it. So it can differ only through a default trust line, or through unfunded offers before protocol 10.
func (e *executor) explainResultDifference(v *view) SkipReason {
	isPartial, isFailure := !e.known.isComplete, !v.transaction.isSuccessful()
	var reason SkipReason
	switch {
	case v.hasReadAllVotes && isPartial:
		reason = SkipInflationVotes
	case v.hasReadOrderBook && (e.known.isBookUncertain || isPartial && (isFailure || e.parameters.Version < versionWithCompleteMeta)):
		reason = SkipOrderBook
	case v.hasReadDefaultLine, v.hasReadDefault && isFailure:
		reason = SkipUnrecorded
	case e.showsLaterRules(v.transaction):
		reason = SkipLaterRules
	}
	return cmp.Or(e.explainAnyDifference(v), reason)
}

// showsLaterRules reports whether a recorded result names a frozen key or a
// work limit, or an operation removed another's offer without a trade, as it does with a frozen one.
func (e *executor) showsLaterRules(t *transaction) bool {
	if e.parameters.Version < versionWithFrozenKeys {
		return false
	}
	description := replay.FormatResult(t.pair[len(t.hash):])
	if strings.Contains(description, "Frozen") || strings.Contains(description, "ExceededWorkLimit") {
		return true
	}
	for index := 0; t.meta != nil && index < min(len(t.meta.Operations), len(t.parsed.Operations)); index++ {
		op := &t.parsed.Operations[index]
		for _, change := range t.meta.Operations[index] {
			// A claim starts with the seller and the offer ID, as the key does after its type.
			isUnclaimedRemoval := change.Entry == nil && getKeyType(change.Key) == xdr.LedgerEntryTypeOffer && !bytes.Contains(t.pair, change.Key[4:])
			if isUnclaimedRemoval && op.CounterAsset != nil && int64(binary.BigEndian.Uint64(change.Key[ownerPrefixBytes:])) != op.OfferID {
				return true
			}
		}
	}
	return false
}

// approximateSoroban advances the state of an archive past a Soroban transaction. It
// applies the fee and the sequence number, and marks what else may have changed as uncertain.
func (e *executor) approximateSoroban(t *transaction) error {
	if t.meta != nil {
		return nil
	}
	executed := e.openState(&view{known: e.known, transaction: t})
	for index, muxed := range []xdr.MuxedAccount{t.envelope.SourceAccount(), t.envelope.FeeAccount()} {
		id := muxed.ToAccountId()
		e.known.uncertain[string(encode(xdr.LedgerKey{Account: &xdr.LedgerKeyAccount{AccountId: id}}))] = true
		switch account := executed.LoadAccount((*envelope.AccountID)(id.Ed25519)); {
		case !account.Exists():
		case index == 0:
			account.SetSequence(t.envelope.SeqNum())
			account.SetSequenceStamp(e.parameters.Sequence, e.parameters.CloseTime)
		default:
			account.SetBalance(max(0, account.Balance()-int64(t.result.FeeCharged)))
		}
	}
	inner := t.envelope.V1
	if t.envelope.IsFeeBump() {
		inner = t.envelope.FeeBump.Tx.InnerTx.V1
	}
	if inner != nil && inner.Tx.Ext.SorobanData != nil && t.isSuccessful() {
		for _, key := range inner.Tx.Ext.SorobanData.Resources.Footprint.ReadWrite {
			e.known.uncertain[string(encode(key))] = true
		}
	}
	executed.Commit()
	return cmp.Or(executed.Err(), e.keepChanges(executed))
}
