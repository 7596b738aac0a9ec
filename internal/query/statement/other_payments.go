package statement

import (
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// The types of other payments: those that were addressed to the account by a transaction that did not credit it.
const (
	TypeFailedPayment movement.Type = "failed_payment"
	// TypeFailedContractCall has no asset or amount, since only the execution of a call determines what it pays.
	TypeFailedContractCall movement.Type = "failed_contract_call"
	// TypeUnclaimedBalance is a claimable balance that names the account. It is the row's counterparty.
	TypeUnclaimedBalance movement.Type = "unclaimed_balance"
	// TypeClaimedBalance replaces TypeUnclaimedBalance once the account has claimed it. The row of the claim lacks the sender's memo.
	TypeClaimedBalance movement.Type = "claimed_balance"
	// TypeRemovedBalance replaces it after the claim of another claimant, or a clawback.
	TypeRemovedBalance movement.Type = "balance_taken_by_another"
)

// listOtherPayments returns the other payments of transaction to account. template has the fields of the transaction.
func listOtherPayments(account [32]byte, transaction *movement.Transaction, template Row) (rows []Row, err error) {
	template.HasNoBalance = true
	for index, operation := range transaction.Envelope.Operations() {
		if transaction.Result.Successful() && operation.Body.CreateClaimableBalanceOp == nil {
			continue
		}
		row := template
		row.OperationIndex, row.Counterparty = index, transaction.GetOperationSource(index)
		recipients := describeFailedPayment(&operation.Body, &row)
		if operation.Body.InvokeHostFunctionOp != nil && !row.Counterparty.IsAccount(account) {
			row.Type = TypeFailedContractCall
			if recipients, err = listNamedAccounts(transaction.Stored.Envelope); err != nil {
				return nil, err
			}
		}
		recipients = slices.DeleteFunc(recipients, func(recipient movement.Address) bool { return !recipient.IsAccount(account) })
		if len(recipients) == 0 {
			continue
		}
		// A contract call may name the account both with and without a muxed ID.
		recipient := recipients[max(slices.IndexFunc(recipients, func(recipient movement.Address) bool { return recipient.IsMuxed }), 0)]
		row.MuxedID, row.IsMuxed = recipient.MuxedID, recipient.IsMuxed
		for _, applied := range transaction.Movements {
			if applied.OperationIndex == index {
				row.Type, row.Counterparty = TypeUnclaimedBalance, applied.To
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// describeFailedPayment sets the type, asset and amount of row for a classic operation that pays, and returns its recipients.
// The amount stays 0 if only a successful execution would determine it.
func describeFailedPayment(body *xdr.OperationBody, row *Row) (recipients []movement.Address) {
	setPayment := func(destination xdr.MuxedAccount, asset xdr.Asset, amount xdr.Int64) {
		row.Type, row.Asset, row.Amount = TypeFailedPayment, ledgerview.NewAsset(asset), int64(amount)
		recipients = append(recipients, movement.NewMuxedAddress(destination))
	}
	switch lumens := xdr.MustNewNativeAsset(); body.Type {
	case xdr.OperationTypeCreateAccount:
		setPayment(body.CreateAccountOp.Destination.ToMuxedAccount(), lumens, body.CreateAccountOp.StartingBalance)
	case xdr.OperationTypePayment:
		setPayment(body.PaymentOp.Destination, body.PaymentOp.Asset, body.PaymentOp.Amount)
	case xdr.OperationTypePathPaymentStrictReceive:
		payment := body.PathPaymentStrictReceiveOp
		setPayment(payment.Destination, payment.DestAsset, payment.DestAmount)
	case xdr.OperationTypePathPaymentStrictSend:
		setPayment(body.PathPaymentStrictSendOp.Destination, body.PathPaymentStrictSendOp.DestAsset, 0)
	case xdr.OperationTypeAccountMerge:
		setPayment(*body.Destination, lumens, 0)
	case xdr.OperationTypeCreateClaimableBalance:
		balance := body.CreateClaimableBalanceOp
		for _, claimant := range balance.Claimants {
			setPayment(claimant.V0.Destination.ToMuxedAccount(), balance.Asset, balance.Amount)
		}
	}
	return recipients
}

func listNamedAccounts(envelope []byte) (addresses []movement.Address, err error) {
	err = ledgerview.VisitEnvelope(envelope, ledgerview.EnvelopeVisitor{VisitAccount: func(account ledgerview.Account) {
		address := movement.NewAccountAddress(account.Key)
		address.MuxedID, address.IsMuxed = account.MuxedID, account.IsMuxed
		addresses = append(addresses, address)
	}})
	return addresses, err
}
