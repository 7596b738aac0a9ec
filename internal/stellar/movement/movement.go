// Package movement derives what one transaction moved, from its envelope, result
// and meta: fees, payments, trades, pools, claimable balances and the transfers
// of asset contracts. Statements and CAP-67 events are two views of these movements.
package movement

import (
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// Type is the cause of a movement. That of an operation has Horizon's name.
type Type string

// The causes.
const (
	TypeFee                      Type = "fee"
	TypeFeeRefund                Type = "fee_refund"
	TypeCreateAccount            Type = "create_account"
	TypePayment                  Type = "payment"
	TypePathPaymentStrictReceive Type = "path_payment_strict_receive"
	TypePathPaymentStrictSend    Type = "path_payment_strict_send"
	TypeTrade                    Type = "trade"
	TypeAccountMerge             Type = "account_merge"
	TypeInflation                Type = "inflation"
	TypeCreateClaimableBalance   Type = "create_claimable_balance"
	TypeClaimClaimableBalance    Type = "claim_claimable_balance"
	TypeClawback                 Type = "clawback"
	TypeClawbackClaimableBalance Type = "clawback_claimable_balance"
	TypePoolDeposit              Type = "liquidity_pool_deposit"
	TypePoolWithdraw             Type = "liquidity_pool_withdraw"
	TypePoolRevocation           Type = "liquidity_pool_revocation"
	TypeContractTransfer         Type = "contract_transfer"
	TypeContractMint             Type = "contract_mint"
	TypeContractBurn             Type = "contract_burn"
	TypeContractClawback         Type = "contract_clawback"
)

// The names of CAP-67 events.
const (
	EventFee      = "fee"
	EventTransfer = "transfer"
	EventMint     = "mint"
	EventBurn     = "burn"
	EventClawback = "clawback"

	eventSetAuthorized = "set_authorized"
)

// Movement is an amount of one asset that passes from one address to another.
type Movement struct {
	Type           Type
	Stage          ledgerview.Stage
	OperationIndex int // zero-based; -1 for a fee or a refund
	Asset          ledgerview.Asset
	From, To       Address // either may be zero
	Amount         int64   // in stroops, not negative
	// LargeAmount replaces an Amount above 63 bits, which only contracts can hold.
	LargeAmount *xdr.Int128Parts

	// Event is the name of the movement's CAP-67 event, or empty if it has none.
	Event string
	// SkipsDebit and SkipsCredit mark a side that is no change of balance. The
	// source of a path payment is debited once, and never holds what it converts.
	SkipsDebit, SkipsCredit bool
}

// Transaction is a decoded transaction with its movements.
type Transaction struct {
	Stored   *ledgerview.Transaction
	Envelope xdr.TransactionEnvelope
	Result   xdr.TransactionResult
	// Movements is in the order of their events. It is empty if the transaction has no meta.
	Movements []Movement
	// Changes is every change of the transaction's meta, in stored order.
	Changes []ledgerview.Change

	networkID chain.Hash
	// contractEvents is those of a contract call, which is its transaction's only operation.
	contractEvents []xdr.ContractEventView
}

// Parse decodes a transaction and, if it has meta, derives its movements.
func Parse(stored *ledgerview.Transaction, networkID chain.Hash) (*Transaction, error) {
	return NewParser(networkID).Parse(stored)
}

// Parser reuses the memory of one Transaction. It is not safe for concurrent use.
type Parser struct {
	transaction Transaction
	decoder     *xdr.BytesDecoder
	visitor     ledgerview.MetaVisitor // fills transaction
	summary     summaryDecoder
}

// NewParser returns a Parser for the transactions of one network.
func NewParser(networkID chain.Hash) *Parser {
	p := &Parser{transaction: Transaction{networkID: networkID}, decoder: xdr.NewBytesDecoder()}
	t := &p.transaction
	p.visitor = ledgerview.MetaVisitor{
		VisitChange: func(change *ledgerview.Change) { t.Changes = append(slices.Grow(t.Changes, 4), *change) },
		VisitEvent:  func(_ int, event xdr.ContractEventView) { t.contractEvents = append(t.contractEvents, event) },
	}
	return p
}

// Parse is the function Parse with a result that is valid until the next call.
func (p *Parser) Parse(stored *ledgerview.Transaction) (*Transaction, error) {
	p.resetTransaction()
	t := &p.transaction
	t.Stored = stored
	err := t.decodeWhole(p.decoder)
	if err == nil && stored.Meta != nil {
		if err = stored.VisitMeta(p.visitor); err == nil {
			err = t.addAllMovements()
		}
	}
	return t.finishParsing(err)
}

func (p *Parser) resetTransaction() {
	t := &p.transaction
	// An element beyond the next length would keep its whole meta in memory.
	clear(t.Changes)
	clear(t.contractEvents)
	*t = Transaction{networkID: t.networkID, Movements: t.Movements[:0], Changes: t.Changes[:0], contractEvents: t.contractEvents[:0]}
}

func (t *Transaction) finishParsing(err error) (*Transaction, error) {
	if err != nil {
		return nil, fmt.Errorf("decode transaction %s: %w", t.Stored.Hash, err)
	}
	return t, nil
}

func (t *Transaction) decodeWhole(decoder *xdr.BytesDecoder) error {
	if _, err := decoder.DecodeBytes(&t.Envelope, t.Stored.Envelope); err != nil {
		return err
	}
	_, err := decoder.DecodeBytes(&t.Result, t.Stored.Result)
	return err
}

func (t *Transaction) addAllMovements() error {
	t.addFee()
	if t.Result.Successful() {
		results, _ := t.Result.OperationResults()
		operations := t.Envelope.Operations()
		for index := range operations {
			if index >= len(results) || !hasResultType(operations[index].Body.Type, results[index].Tr) {
				return fmt.Errorf("operation %d has no result of its type", index)
			}
			current := operationContext{Transaction: t, index: index, source: t.GetOperationSource(index)}
			if err := current.addMovements(&operations[index].Body, results[index].Tr); err != nil {
				return fmt.Errorf("operation %d: %w", index, err)
			}
		}
	}
	t.addRefunds()
	return nil
}

// hasResultType allows that stellar-core gives a passive offer the result of a sell offer.
func hasResultType(operationType xdr.OperationType, result *xdr.OperationResultTr) bool {
	return result != nil && (result.Type == operationType || (operationType == xdr.OperationTypeCreatePassiveSellOffer && result.ManageSellOfferResult != nil))
}

// GetOperationSource returns the source of the operation with index.
func (t *Transaction) GetOperationSource(index int) Address {
	if source := t.Envelope.Operations()[index].SourceAccount; source != nil {
		return NewMuxedAddress(*source)
	}
	return NewMuxedAddress(t.Envelope.SourceAccount())
}

func getBalanceDelta(change *ledgerview.Change) int64 {
	return ledgerview.GetBalance(change.Key, change.After) - ledgerview.GetBalance(change.Key, change.Before)
}

// addFee prefers the meta, since the result of a contract call has the fee net of its refund.
func (t *Transaction) addFee() {
	amount := int64(t.Result.FeeCharged)
	if len(t.Changes) > 0 && t.Changes[0].Stage == ledgerview.StageFee && t.Changes[0].Before != nil && ledgerview.IsBalanceKey(t.Changes[0].Key) {
		amount = -getBalanceDelta(&t.Changes[0])
	}
	if amount > 0 {
		t.Movements = append(slices.Grow(t.Movements, 2), Movement{
			Type: TypeFee, Event: EventFee, Stage: ledgerview.StageFee, OperationIndex: -1,
			Asset: ledgerview.NativeAsset, From: NewMuxedAddress(t.Envelope.FeeAccount()), Amount: amount,
		})
	}
}

// addRefunds takes the recipient from the meta: protocol 20 refunds a fee bump to its inner source.
func (t *Transaction) addRefunds() {
	for index := range t.Changes {
		change := &t.Changes[index]
		if change.Stage < ledgerview.StageAfterOperations || change.GetEntryType() != xdr.LedgerEntryTypeAccount || change.Before == nil || getBalanceDelta(change) <= 0 {
			continue
		}
		recipient := NewMuxedAddress(t.Envelope.FeeAccount())
		if owner, _ := ledgerview.GetOwner(change.Key); owner != recipient.Key {
			recipient = NewMuxedAddress(t.Envelope.SourceAccount())
		}
		t.Movements = append(t.Movements, Movement{
			Type: TypeFeeRefund, Event: EventFee, Stage: change.Stage, OperationIndex: -1,
			Asset: ledgerview.NativeAsset, To: recipient, Amount: getBalanceDelta(change),
		})
	}
}
