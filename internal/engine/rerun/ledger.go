package rerun

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// transaction is one recorded transaction.
type transaction struct {
	hash     chain.Hash
	envelope xdr.TransactionEnvelope
	parsed   *envelope.Transaction // nil for a Soroban transaction
	baseFee  int64
	result   xdr.TransactionResult
	pair     []byte                  // xdr(TransactionResultPair)
	meta     *ledgermeta.Transaction // nil in an archive
}

func (t *transaction) isSuccessful() bool { return t.result.Successful() }

// hasExecutedManageData reports whether the recorded result shows that a ManageData operation got past its validation.
// A transaction that fails validation has the default result, success, for each of its valid operations.
func (t *transaction) hasExecutedManageData() bool {
	operations, _ := t.result.OperationResults()
	return slices.ContainsFunc(operations, func(operation xdr.OperationResult) bool {
		if operation.Tr == nil || operation.Tr.ManageDataResult == nil {
			return false
		}
		switch operation.Tr.ManageDataResult.Code {
		case xdr.ManageDataResultCodeManageDataSuccess:
			return t.isSuccessful()
		case xdr.ManageDataResultCodeManageDataNameNotFound, xdr.ManageDataResultCodeManageDataLowReserve:
			return true
		}
		return false
	})
}

// listChanges returns the lists of changes after the fee, in order of effect.
func (t *transaction) listChanges() [][]ledgermeta.Change {
	return append(append([][]ledgermeta.Change{t.meta.FeeBump, t.meta.Before}, t.meta.Operations...), t.meta.After)
}

// ledger is one recorded ledger, with what its transactions saw of the header.
type ledger struct {
	*chain.Ledger
	header       xdr.LedgerHeader
	meta         *ledgermeta.Ledger // nil in an archive
	transactions []transaction      // in recorded order
	parameters   apply.Ledger
	counters     state.Counters // before the fees
	// isPreviousAssumed is set if parameters are guesses, because the ledger has upgrades and no recorded predecessor.
	isPreviousAssumed bool
	isLegacySet       bool
}

// parseLedger decodes recorded. previous is the header before it, or nil.
func parseLedger(recorded *chain.Ledger, previous *xdr.LedgerHeader, passphrase string) (*ledger, error) {
	var entry xdr.LedgerHeaderHistoryEntry
	if err := entry.UnmarshalBinary(recorded.Header); err != nil {
		return nil, err
	}
	l := &ledger{Ledger: recorded, header: entry.Header, isLegacySet: true}
	if recorded.Meta != nil {
		l.meta = new(ledgermeta.Ledger)
		if err := l.meta.ParseValid(recorded.Meta); err != nil {
			return nil, err
		}
	}
	if err := l.parseTransactions(passphrase); err != nil {
		return nil, err
	}
	if previous == nil {
		previous = l.inferPreviousHeader()
	}
	l.parameters = apply.Ledger{
		Sequence: uint32(l.Sequence), CloseTime: uint64(l.header.ScpValue.CloseTime), Version: uint32(previous.LedgerVersion),
		BaseFee: uint32(previous.BaseFee), BaseReserve: uint32(previous.BaseReserve), IsPublicNetwork: passphrase == network.PublicNetworkPassphrase,
	}
	if previous.Ext.V1 != nil {
		l.parameters.Flags = xdr.LedgerHeaderFlags(previous.Ext.V1.Flags)
	}
	l.counters = state.Counters{
		TotalCoins: int64(previous.TotalCoins), FeePool: int64(previous.FeePool), InflationSequence: uint32(previous.InflationSeq), IDPool: uint64(previous.IdPool),
	}
	if l.isLegacySet {
		baseFee := apply.ComputeBaseFee(l.parameters.BaseFee, uint32(previous.MaxTxSetSize), l.listClassic())
		for index := range l.transactions {
			l.transactions[index].baseFee = baseFee
		}
	}
	return l, nil
}

// parseTransactions pairs each recorded result with its envelope.
func (l *ledger) parseTransactions(passphrase string) error {
	if l.Results == nil {
		return nil
	}
	var set xdr.TransactionHistoryEntry
	var results xdr.TransactionHistoryResultEntry
	if err := errors.Join(set.UnmarshalBinary(l.Transactions), results.UnmarshalBinary(l.Results)); err != nil {
		return err
	}
	l.isLegacySet = set.Ext.GeneralizedTxSet == nil
	networkID, byHash := archive.ComputeNetworkID(passphrase), map[chain.Hash]transaction{}
	for _, t := range listEnvelopes(&set) {
		var err error
		if t.hash, err = network.HashTransactionInEnvelope(t.envelope, passphrase); err != nil {
			return err
		}
		t.parsed = new(envelope.Transaction)
		err = t.parsed.Parse(&networkID, encode(t.envelope))
		if _, isSoroban := errors.AsType[*engine.UnsupportedError](err); isSoroban {
			t.parsed = nil
		} else if err != nil {
			return fmt.Errorf("transaction %s: %w", t.hash, err)
		}
		byHash[t.hash] = t
	}
	for index, pair := range results.TxResultSet.Results {
		t, isFound := byHash[chain.Hash(pair.TransactionHash)]
		if !isFound {
			return fmt.Errorf("no envelope has the hash %x of a result; check the network passphrase %q", pair.TransactionHash, passphrase)
		}
		if t.result, t.pair = pair.Result, encode(pair); l.meta != nil {
			t.meta = &l.meta.Transactions[index]
		}
		l.transactions = append(l.transactions, t)
	}
	return nil
}

// listEnvelopes returns the envelopes of a set, with the base fees that a generalized set states.
func listEnvelopes(entry *xdr.TransactionHistoryEntry) (transactions []transaction) {
	add := func(envelopes []xdr.TransactionEnvelope, stated *xdr.Int64) {
		baseFee := int64(math.MaxInt64) // the whole bid is charged
		if stated != nil {
			baseFee = int64(*stated)
		}
		for _, element := range envelopes {
			transactions = append(transactions, transaction{envelope: element, baseFee: baseFee})
		}
	}
	if entry.Ext.GeneralizedTxSet == nil {
		add(entry.TxSet.Txs, nil)
		return transactions
	}
	for _, phase := range entry.Ext.GeneralizedTxSet.V1TxSet.Phases {
		components, _ := phase.GetV0Components()
		for _, component := range components {
			add(component.TxsMaybeDiscountedFee.Txs, component.TxsMaybeDiscountedFee.BaseFee)
		}
		parallel, _ := phase.GetParallelTxsComponent()
		for _, stage := range parallel.ExecutionStages {
			for _, cluster := range stage {
				add(cluster, parallel.BaseFee)
			}
		}
	}
	return transactions
}

func (l *ledger) listClassic() (classic []*envelope.Transaction) {
	for index := range l.transactions {
		if parsed := l.transactions[index].parsed; parsed != nil {
			classic = append(classic, parsed)
		}
	}
	return classic
}

// inferPreviousHeader reverses what the ledger did to the header, as far as transactions read it.
func (l *ledger) inferPreviousHeader() *xdr.LedgerHeader {
	previous := l.header
	for _, upgrade := range l.header.ScpValue.Upgrades {
		var decoded xdr.LedgerUpgrade
		switch {
		case decoded.UnmarshalBinary(upgrade) != nil, decoded.Type > xdr.LedgerUpgradeTypeLedgerUpgradeFlags:
		case decoded.Type == xdr.LedgerUpgradeTypeLedgerUpgradeVersion && previous.LedgerVersion > 0:
			// An upgrade can skip versions, but classic transactions hardly differ from protocol 19 on.
			previous.LedgerVersion--
			l.isPreviousAssumed = l.isPreviousAssumed || previous.LedgerVersion < apply.MaxProtocol || l.Sequence == 2
		default:
			l.isPreviousAssumed = true
		}
	}
	for index := range l.transactions {
		offerCount, inflationPayouts := l.transactions[index].listHeaderChanges()
		previous.IdPool -= xdr.Uint64(offerCount)
		previous.InflationSeq -= xdr.Uint32(len(inflationPayouts))
	}
	return &previous
}

// listHeaderChanges returns how far the transaction advanced idPool, and the sum of the payouts of each of its inflations.
func (t *transaction) listHeaderChanges() (offerCount uint64, inflationPayouts []int64) {
	if !t.isSuccessful() {
		return 0, nil
	}
	operations, _ := t.result.OperationResults()
	for _, operation := range operations {
		var offer *xdr.ManageOfferSuccessResult
		switch body := operation.Tr; {
		case body == nil:
		case body.InflationResult != nil:
			var paid int64
			for _, payout := range body.InflationResult.MustPayouts() {
				paid += int64(payout.Amount)
			}
			inflationPayouts = append(inflationPayouts, paid)
		case body.ManageSellOfferResult != nil:
			offer = body.ManageSellOfferResult.Success
		case body.CreatePassiveSellOfferResult != nil:
			offer = body.CreatePassiveSellOfferResult.Success
		case body.ManageBuyOfferResult != nil:
			offer = body.ManageBuyOfferResult.Success
		}
		if offer != nil && offer.Offer.Effect == xdr.ManageOfferEffectManageOfferCreated {
			offerCount++
		}
	}
	return offerCount, inflationPayouts
}

// findOrderDifference returns the first index at which the recorded order of a legacy set is not the engine's, or -1.
func (l *ledger) findOrderDifference() int {
	if !l.isLegacySet {
		return -1
	}
	sorted := l.listClassic()
	new(apply.Sorter).SortForApply(sorted, (*chain.Hash)(&l.header.ScpValue.TxSetHash))
	for index, tx := range sorted {
		if tx.Hash != l.transactions[index].hash {
			return index
		}
	}
	return -1
}

// encode encodes an XDR value that was decoded or is valid by construction.
func encode(value interface{ MarshalBinary() ([]byte, error) }) []byte {
	encoded, _ := value.MarshalBinary()
	return encoded
}
