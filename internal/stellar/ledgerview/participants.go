package ledgerview

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/xdrcursor"
)

// Account is an account's Ed25519 key, with the ID of a muxed address.
type Account struct {
	Key     [32]byte
	MuxedID uint64
	IsMuxed bool
}

// parseAccount reads an AccountID, a MuxedAccount, or an SCAddress of a muxed
// account. Each is a type, an optional ID and the key.
func parseAccount(encoded []byte) Account {
	account := Account{Key: [32]byte(encoded[len(encoded)-32:]), IsMuxed: len(encoded) == 4+8+32}
	if account.IsMuxed {
		account.MuxedID = binary.BigEndian.Uint64(encoded[4:])
	}
	return account
}

// EnvelopeVisitor receives the parts of a TransactionEnvelope.
type EnvelopeVisitor struct {
	// VisitAccount receives each account that the envelope names as fee source,
	// transaction source, operation source or counterparty of an operation, in the
	// arguments of a contract call, or in an authorization entry. Asset issuers and
	// signers are not visited as such. Accounts may repeat.
	VisitAccount func(Account)
	// StartOperations, which may be nil, receives the transaction's source once that and the fee source were visited.
	StartOperations func(source [32]byte)
	// VisitOperation, which may be nil, receives each operation with its effective source once its accounts were visited.
	VisitOperation func(source [32]byte, body xdr.OperationBodyView)
}

// VisitEnvelope visits a TransactionEnvelope. The visitor may use the Must accessors of views.
func VisitEnvelope(envelope []byte, visitor EnvelopeVisitor) error {
	visit := accountVisitor(visitor.VisitAccount)
	err := xdr.TryVoid(func() {
		view := xdr.TransactionEnvelopeView(envelope)
		if view.MustType() == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump {
			visit(parseAccount(view.MustFeeBump().MustTx().MustFeeSource().MustRaw()))
		}
		transaction := view.MustTransaction()
		transactionSource := parseAccount(transaction.MustSourceAccount().MustRaw())
		if visit(transactionSource); visitor.StartOperations != nil {
			visitor.StartOperations(transactionSource.Key)
		}
		for operation := range transaction.MustOperations().MustIter() {
			source := transactionSource
			if encoded, isPresent := operation.MustSourceAccount().MustUnwrap(); isPresent {
				source = parseAccount(encoded.MustRaw())
				visit(source)
			}
			body := operation.MustBody()
			if visit.visitCounterparties(body); visitor.VisitOperation != nil {
				visitor.VisitOperation(source.Key, body)
			}
		}
	})
	if err != nil {
		return fmt.Errorf("read participants from TransactionEnvelope: %w", err)
	}
	return nil
}

// VisitParticipants calls visit with the key of each account that VisitEnvelope visits.
func VisitParticipants(envelope []byte, visit func(account [32]byte)) error {
	return VisitEnvelope(envelope, EnvelopeVisitor{VisitAccount: func(account Account) { visit(account.Key) }})
}

// HasParticipant reports whether VisitParticipants visits account.
func HasParticipant(envelope []byte, account [32]byte) (isFound bool, err error) {
	err = VisitParticipants(envelope, func(participant [32]byte) { isFound = isFound || participant == account })
	return isFound, err
}

// MayAffectAccount is a fast test that is true whenever AffectsAccount is.
func (t *Transaction) MayAffectAccount(account [32]byte) bool {
	return bytes.Contains(t.Envelope, account[:]) || bytes.Contains(t.Meta, account[:])
}

// AffectsAccount reports whether the envelope of t names account, or its meta changes one of the account's balances.
func (t *Transaction) AffectsAccount(account [32]byte) (bool, error) {
	if !t.MayAffectAccount(account) {
		return false, nil
	}
	isAffected, err := HasParticipant(t.Envelope, account)
	if isAffected || err != nil {
		return isAffected, err
	}
	err = t.VisitMeta(MetaVisitor{VisitChange: func(change *Change) {
		owner, _ := GetOwner(change.Key)
		isAffected = isAffected || (owner == account && change.ChangesBalance())
	}})
	return isAffected, err
}

// IndexedTopicCount is the number of leading topics by which an event can be found.
const IndexedTopicCount = 4

// IsSorobanOperation reports whether an operation of that type has a footprint. It is then the only one of its transaction.
func IsSorobanOperation(operationType xdr.OperationType) bool {
	return operationType == xdr.OperationTypeInvokeHostFunction || operationType == xdr.OperationTypeExtendFootprintTtl ||
		operationType == xdr.OperationTypeRestoreFootprint
}

// VisitWritableKeys visits each LedgerKey in the read-write footprint of a TransactionEnvelope. stellar-core records a change of each
// such entry that exists, if the call succeeds. But a hash covers the footprint, and none covers which call made a change.
func VisitWritableKeys(envelope []byte, visit func(key []byte)) error {
	err := xdrcursor.Try(func() {
		remaining := xdrcursor.Cursor(xdr.TransactionEnvelopeView(envelope).MustTransaction().MustOperations())
		// In protocol 20 a classic transaction could have a footprint without effect.
		if remaining.ReadUint32() != 1 || !IsSorobanOperation(xdr.OperationView(remaining).MustBody().MustType()) {
			return
		}
		remaining.ReadOperation()
		extension := xdr.TransactionExtView(remaining)
		if extension.MustV() == 0 {
			return
		}
		remaining = xdrcursor.Cursor(extension.MustSorobanData().MustResources().MustFootprint())
		for range remaining.ReadUint32() { // readOnly
			remaining.ReadKey()
		}
		for range remaining.ReadUint32() {
			visit(remaining.ReadKey())
		}
	})
	if err != nil {
		return fmt.Errorf("read footprint from TransactionEnvelope: %w", err)
	}
	return nil
}

// AffectsContract reports whether t invokes a contract directly, succeeds with write access to its data,
// or has an event with it among the indexed topics.
func (t *Transaction) AffectsContract(contractID chain.Hash) (isAffected bool, _ error) {
	matches := func(address xdr.ScAddressView) bool {
		return address.MustType() == xdr.ScAddressTypeScAddressTypeContract && bytes.Equal(address.MustContractId().MustRaw(), contractID[:])
	}
	err := VisitEnvelope(t.Envelope, EnvelopeVisitor{VisitAccount: func(Account) {},
		VisitOperation: func(_ [32]byte, body xdr.OperationBodyView) {
			if body.MustType() != xdr.OperationTypeInvokeHostFunction {
				return
			}
			function := body.MustInvokeHostFunctionOp().MustHostFunction()
			isInvocation := function.MustType() == xdr.HostFunctionTypeHostFunctionTypeInvokeContract
			isAffected = isAffected || (isInvocation && matches(function.MustInvokeContract().MustContractAddress()))
		}})
	if err == nil && t.IsSuccessful() {
		err = VisitWritableKeys(t.Envelope, func(key []byte) {
			owner, isContractData := GetDataContract(key)
			isAffected = isAffected || (isContractData && owner == contractID)
		})
	}
	if isAffected || err != nil {
		return isAffected, err
	}
	err = t.VisitMeta(MetaVisitor{VisitEvent: func(_ int, event xdr.ContractEventView) {
		topicCount := 0
		for topic := range event.MustBody().MustV0().MustTopics().MustIter() {
			if topicCount++; topicCount <= IndexedTopicCount && topic.MustType() == xdr.ScValTypeScvAddress {
				isAffected = isAffected || matches(topic.MustAddress())
			}
		}
	}})
	return isAffected, err
}

// GetMemo returns the memo of a TransactionEnvelope as Horizon shows it: the
// bytes of a text, an ID in decimal, or a hash in base64. It is empty without one.
func GetMemo(envelope []byte) (string, error) {
	return xdr.Try(func() string {
		switch memo := xdr.TransactionEnvelopeView(envelope).MustTransaction().MustMemo(); memo.MustType() {
		case xdr.MemoTypeMemoNone:
			return ""
		case xdr.MemoTypeMemoText:
			return string(memo.MustText().MustValue())
		case xdr.MemoTypeMemoId:
			return strconv.FormatUint(memo.MustId().MustValue(), 10)
		default:
			return base64.StdEncoding.EncodeToString(memo.MustRaw()[4:])
		}
	})
}

// VisitCounterparties visits the accounts that an operation names beside its source. It uses Must accessors.
func VisitCounterparties(body xdr.OperationBodyView, visit func(Account)) {
	accountVisitor(visit).visitCounterparties(body)
}

type accountVisitor func(Account)

func (visit accountVisitor) visitCounterparties(body xdr.OperationBodyView) {
	var account []byte
	switch body.MustType() {
	case xdr.OperationTypeCreateAccount:
		account = body.MustCreateAccountOp().MustDestination().MustRaw()
	case xdr.OperationTypePayment:
		account = body.MustPaymentOp().MustDestination().MustRaw()
	case xdr.OperationTypePathPaymentStrictReceive:
		account = body.MustPathPaymentStrictReceiveOp().MustDestination().MustRaw()
	case xdr.OperationTypePathPaymentStrictSend:
		account = body.MustPathPaymentStrictSendOp().MustDestination().MustRaw()
	case xdr.OperationTypeAllowTrust:
		account = body.MustAllowTrustOp().MustTrustor().MustRaw()
	case xdr.OperationTypeAccountMerge:
		account = body.MustDestination().MustRaw()
	case xdr.OperationTypeBeginSponsoringFutureReserves:
		account = body.MustBeginSponsoringFutureReservesOp().MustSponsoredId().MustRaw()
	case xdr.OperationTypeClawback:
		account = body.MustClawbackOp().MustFrom().MustRaw()
	case xdr.OperationTypeSetTrustLineFlags:
		account = body.MustSetTrustLineFlagsOp().MustTrustor().MustRaw()
	case xdr.OperationTypeRevokeSponsorship:
		if operation := body.MustRevokeSponsorshipOp(); operation.MustType() == xdr.RevokeSponsorshipTypeRevokeSponsorshipSigner {
			account = operation.MustSigner().MustAccountId().MustRaw()
		} else if owner, hasOwner := GetOwner(operation.MustLedgerKey().MustRaw()); hasOwner {
			visit(Account{Key: owner})
		}
	case xdr.OperationTypeCreateClaimableBalance:
		for claimant := range body.MustCreateClaimableBalanceOp().MustClaimants().MustIter() {
			visit(parseAccount(claimant.MustV0().MustDestination().MustRaw()))
		}
	case xdr.OperationTypeInvokeHostFunction:
		visit.visitContractCall(body.MustInvokeHostFunctionOp())
	}
	if account != nil {
		visit(parseAccount(account))
	}
}
