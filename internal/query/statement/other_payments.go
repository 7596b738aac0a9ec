package statement

import (
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// The types of other payments: those that were addressed to the account, and that no row of their transaction shows as such.
const (
	TypeFailedPayment movement.Type = "failed_payment"
	// TypeFailedContractCall has no asset or amount, since only the execution of a call determines what it pays.
	TypeFailedContractCall movement.Type = "failed_contract_call"
	// TypeUnattributedContractCall names a muxed ID of the account, and has credited it without one. It has no asset or amount.
	TypeUnattributedContractCall movement.Type = "unattributed_contract_call"
	// TypeUnclaimedBalance is a claimable balance that names the account. It is the row's counterparty.
	TypeUnclaimedBalance movement.Type = "unclaimed_balance"
	// TypeClaimedBalance replaces TypeUnclaimedBalance once the account has claimed it. The row of the claim lacks the sender's memo.
	TypeClaimedBalance movement.Type = "claimed_balance"
	// TypeRemovedBalance replaces it after the claim of another claimant, or a clawback.
	TypeRemovedBalance movement.Type = "balance_taken_by_another"
)

// listOtherPayments returns the other payments of transaction to account, one for each of its muxed IDs that an operation names.
// template has the fields of the transaction.
func listOtherPayments(account [32]byte, transaction *movement.Transaction, template Row) (rows []Row, err error) {
	template.HasNoBalance = true
	for index := range transaction.Envelope.Operations() {
		row := template
		row.OperationIndex, row.Counterparty = index, transaction.GetOperationSource(index)
		recipients, err := describeOtherPayment(account, transaction, &row)
		if err != nil {
			return nil, err
		}
		recipients = slices.DeleteFunc(recipients, func(recipient movement.Address) bool { return !recipient.IsAccount(account) })
		// A contract call may name the account both with and without a muxed ID.
		needsMuxedID := row.Type == TypeUnattributedContractCall ||
			slices.ContainsFunc(recipients, func(recipient movement.Address) bool { return recipient.IsMuxed })
		isListed := map[movement.Address]bool{}
		for _, recipient := range recipients {
			if !isListed[recipient] && recipient.IsMuxed == needsMuxedID {
				isListed[recipient], row.MuxedID, row.IsMuxed = true, recipient.MuxedID, recipient.IsMuxed
				rows = append(rows, row)
			}
		}
	}
	return rows, nil
}

// describeOtherPayment completes row for the operation row.OperationIndex, and returns the addresses for which it is another payment.
func describeOtherPayment(account [32]byte, transaction *movement.Transaction, row *Row) ([]movement.Address, error) {
	body := &transaction.Envelope.Operations()[row.OperationIndex].Body
	isCall, isSuccessful := body.InvokeHostFunctionOp != nil, transaction.Result.Successful()
	isUnattributedCredit := func(current movement.Movement) bool {
		return current.OperationIndex == row.OperationIndex && current.To == movement.NewAccountAddress(account)
	}
	switch {
	case isCall && !isSuccessful && !row.Counterparty.IsAccount(account):
		row.Type = TypeFailedContractCall
		return listNamedAccounts(transaction.Stored.Envelope)
	case isCall && slices.ContainsFunc(transaction.Movements, isUnattributedCredit):
		row.Type, row.Memo = TypeUnattributedContractCall, "" // A search for the memo finds the credit itself.
		return listNamedAccounts(transaction.Stored.Envelope)
	case isSuccessful && body.CreateClaimableBalanceOp == nil:
		return nil, nil
	}
	recipients := describeFailedPayment(body, row)
	for _, applied := range transaction.Movements {
		if applied.OperationIndex == row.OperationIndex {
			row.Type, row.Counterparty = TypeUnclaimedBalance, applied.To
		}
	}
	return recipients, nil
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
