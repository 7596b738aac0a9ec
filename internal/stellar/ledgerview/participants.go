package ledgerview

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// VisitParticipants calls visit with the Ed25519 key of each account that a
// TransactionEnvelope names as fee source, transaction source, operation source
// or counterparty of an operation, whether or not the transaction succeeded.
// Asset issuers and signers are not participants. Keys may repeat.
func VisitParticipants(envelope []byte, visit func(account [32]byte)) error {
	err := xdr.TryVoid(func() {
		view := xdr.TransactionEnvelopeView(envelope)
		if view.MustType() == xdr.EnvelopeTypeEnvelopeTypeTxFeeBump {
			visit(getAccountKey(view.MustFeeBump().MustTx().MustFeeSource().MustRaw()))
		}
		transaction := view.MustTransaction()
		visit(getAccountKey(transaction.MustSourceAccount().MustRaw()))
		for operation := range transaction.MustOperations().MustIter() {
			if source, isPresent := operation.MustSourceAccount().MustUnwrap(); isPresent {
				visit(getAccountKey(source.MustRaw()))
			}
			visitCounterparties(operation.MustBody(), visit)
		}
	})
	if err != nil {
		return fmt.Errorf("read participants from TransactionEnvelope: %w", err)
	}
	return nil
}

// HasParticipant reports whether VisitParticipants visits account.
func HasParticipant(envelope []byte, account [32]byte) (isFound bool, err error) {
	err = VisitParticipants(envelope, func(participant [32]byte) { isFound = isFound || participant == account })
	return isFound, err
}

// getAccountKey returns the key of an AccountID or MuxedAccount. Both end with it.
func getAccountKey(account []byte) [32]byte { return [32]byte(account[len(account)-32:]) }

func visitCounterparties(body xdr.OperationBodyView, visit func(account [32]byte)) {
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
		account = getRevokedAccount(body.MustRevokeSponsorshipOp())
	case xdr.OperationTypeCreateClaimableBalance:
		for claimant := range body.MustCreateClaimableBalanceOp().MustClaimants().MustIter() {
			visit(getAccountKey(claimant.MustV0().MustDestination().MustRaw()))
		}
	}
	if account != nil {
		visit(getAccountKey(account))
	}
}

// getRevokedAccount returns the AccountID that owns the revoked signer or
// entry, or nil for an entry without an owner.
func getRevokedAccount(operation xdr.RevokeSponsorshipOpView) []byte {
	if operation.MustType() == xdr.RevokeSponsorshipTypeRevokeSponsorshipSigner {
		return operation.MustSigner().MustAccountId().MustRaw()
	}
	key := operation.MustLedgerKey()
	switch key.MustType() {
	case xdr.LedgerEntryTypeAccount, xdr.LedgerEntryTypeTrustline, xdr.LedgerEntryTypeOffer, xdr.LedgerEntryTypeData:
		return xdr.AccountIdView(key[4:]).MustRaw() // the first field after the type
	default:
		return nil
	}
}
