package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// PredictReads adds the entries that executing tx is likely to read, as far as its envelope names
// them, apart from pools. A wrong prediction costs time and never changes a result.
func PredictReads(reads *state.ReadSet, tx *envelope.Transaction) {
	reads.AddAccount(tx.Source)
	if tx.IsFeeBump() {
		reads.AddAccount(tx.FeeSource)
	}
	for index := range tx.Operations {
		predictOperationReads(reads, tx, index)
	}
}

func predictOperationReads(reads *state.ReadSet, tx *envelope.Transaction, operationIndex int) {
	op := &tx.Operations[operationIndex]
	addHolding := func(owner *envelope.AccountID, asset envelope.Asset) {
		if !asset.IsNative() {
			reads.AddTrustLine(owner, asset)
			reads.AddIssuer(asset)
		}
	}
	if op.HasSource {
		reads.AddAccount(op.Source)
	}
	reads.AddAccount(op.Destination)
	switch op.Type {
	case xdr.OperationTypePayment:
		addHolding(op.Source, op.Asset)
		reads.AddTrustLine(op.Destination, op.Asset)
	case xdr.OperationTypePathPaymentStrictReceive, xdr.OperationTypePathPaymentStrictSend:
		addHolding(op.Source, op.Asset)
		addHolding(op.Destination, op.CounterAsset)
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeManageBuyOffer, xdr.OperationTypeCreatePassiveSellOffer:
		addHolding(op.Source, op.Asset)
		addHolding(op.Source, op.CounterAsset)
		if op.OfferID != 0 {
			reads.AddOffer(op.Source, op.OfferID)
		}
	case xdr.OperationTypeChangeTrust:
		if op.Asset.IsPool() {
			reads.AddTrustLines(op.Source)
		} else {
			addHolding(op.Source, op.Asset)
		}
	case xdr.OperationTypeAllowTrust, xdr.OperationTypeSetTrustLineFlags: // A revocation redeems pool shares.
		reads.AddTrustLines(op.Destination)
	case xdr.OperationTypeLiquidityPoolDeposit, xdr.OperationTypeLiquidityPoolWithdraw: // The pool names the assets.
		reads.AddTrustLines(op.Source)
	case xdr.OperationTypeClaimClaimableBalance: // The balance names the asset.
		reads.AddClaimableBalance(op.ID)
		reads.AddTrustLines(op.Source)
	case xdr.OperationTypeClawbackClaimableBalance:
		reads.AddClaimableBalance(op.ID)
	case xdr.OperationTypeCreateClaimableBalance:
		reads.AddTrustLine(op.Source, op.Asset)
		reads.AddClaimableBalance(new(computeBalanceID(tx, operationIndex, xdr.EnvelopeTypeEnvelopeTypeOpId, nil, nil)))
	case xdr.OperationTypeClawback:
		reads.AddTrustLine(op.Destination, op.Asset)
	case xdr.OperationTypeManageData:
		reads.AddData(op.Source, op.DataName)
	case xdr.OperationTypeSetOptions:
		reads.AddAccount(op.Options.InflationDestination)
	case xdr.OperationTypeRevokeSponsorship:
		reads.Sink.AddKey(op.LedgerKey)
	default: // The accounts are all that it reads.
	}
}
