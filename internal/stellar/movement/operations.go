package movement

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
)

// operationContext adds the movements of one successful operation.
type operationContext struct {
	*Transaction
	index  int
	source Address
}

func (c *operationContext) addMovements(body *xdr.OperationBody, result *xdr.OperationResultTr) (err error) {
	switch body.Type {
	case xdr.OperationTypeCreateAccount:
		operation := body.CreateAccountOp
		c.addTransfer(TypeCreateAccount, ledgerview.NativeAsset, c.source, NewAccountAddress(*operation.Destination.Ed25519), operation.StartingBalance)
	case xdr.OperationTypePayment:
		operation := body.PaymentOp
		c.addTransfer(TypePayment, ledgerview.NewAsset(operation.Asset), c.source, NewMuxedAddress(operation.Destination), operation.Amount)
	case xdr.OperationTypePathPaymentStrictReceive:
		operation, outcome := body.PathPaymentStrictReceiveOp, result.PathPaymentStrictReceiveResult
		if outcome.Success != nil {
			c.addPathPayment(TypePathPaymentStrictReceive, operation.SendAsset, outcome.SendAmount(), outcome.Success.Offers, operation.Destination, operation.DestAsset, operation.DestAmount)
		}
	case xdr.OperationTypePathPaymentStrictSend:
		if operation, success := body.PathPaymentStrictSendOp, result.PathPaymentStrictSendResult.Success; success != nil {
			c.addPathPayment(TypePathPaymentStrictSend, operation.SendAsset, operation.SendAmount, success.Offers, operation.Destination, operation.DestAsset, success.Last.Amount)
		}
	case xdr.OperationTypeManageSellOffer, xdr.OperationTypeCreatePassiveSellOffer, xdr.OperationTypeManageBuyOffer:
		if success := GetOfferResult(result); success != nil {
			c.addTrades(success.OffersClaimed, false)
		}
	case xdr.OperationTypeAccountMerge:
		if balance := result.AccountMergeResult.SourceAccountBalance; balance != nil {
			c.addTransfer(TypeAccountMerge, ledgerview.NativeAsset, c.source, NewMuxedAddress(*body.Destination), *balance)
		}
	case xdr.OperationTypeInflation:
		payouts, _ := result.InflationResult.GetPayouts()
		for _, payout := range payouts {
			c.addTransfer(TypeInflation, ledgerview.NativeAsset, Address{}, NewAccountAddress(*payout.Destination.Ed25519), payout.Amount).Event = EventMint
		}
	case xdr.OperationTypeCreateClaimableBalance:
		if operation, id := body.CreateClaimableBalanceOp, result.CreateClaimableBalanceResult.BalanceId; id != nil {
			c.addTransfer(TypeCreateClaimableBalance, ledgerview.NewAsset(operation.Asset), c.source, NewClaimableBalanceAddress(*id.V0),
				operation.Amount)
		}
	case xdr.OperationTypeClaimClaimableBalance:
		err = c.addClaim(TypeClaimClaimableBalance)
	case xdr.OperationTypeClawbackClaimableBalance:
		err = c.addClaim(TypeClawbackClaimableBalance)
	case xdr.OperationTypeClawback:
		operation := body.ClawbackOp
		c.addTransfer(TypeClawback, ledgerview.NewAsset(operation.Asset), NewMuxedAddress(operation.From), c.source, operation.Amount).Event = EventClawback
	case xdr.OperationTypeLiquidityPoolDeposit:
		err = c.addPoolMovements(TypePoolDeposit, c.source)
	case xdr.OperationTypeLiquidityPoolWithdraw:
		err = c.addPoolMovements(TypePoolWithdraw, c.source)
	case xdr.OperationTypeAllowTrust:
		err = c.addPoolMovements(TypePoolRevocation, NewAccountAddress(*body.AllowTrustOp.Trustor.Ed25519))
	case xdr.OperationTypeSetTrustLineFlags:
		err = c.addPoolMovements(TypePoolRevocation, NewAccountAddress(*body.SetTrustLineFlagsOp.Trustor.Ed25519))
	case xdr.OperationTypeInvokeHostFunction:
		err = c.addContractMovements()
	}
	return err
}

// GetOfferResult returns the outcome of a successful offer operation, or nil.
func GetOfferResult(result *xdr.OperationResultTr) *xdr.ManageOfferSuccessResult {
	switch {
	case result.ManageSellOfferResult != nil:
		return result.ManageSellOfferResult.Success
	case result.CreatePassiveSellOfferResult != nil:
		return result.CreatePassiveSellOfferResult.Success
	case result.ManageBuyOfferResult != nil:
		return result.ManageBuyOfferResult.Success
	default:
		return nil
	}
}

// classifyTransfer returns the name of a transfer's event, which is a mint or a burn if just one side is the asset's issuer.
func classifyTransfer(asset ledgerview.Asset, from, to Address) string {
	if asset.IsIssued() {
		switch isFromIssuer, isToIssuer := from.IsAccount(asset.GetKey()), to.IsAccount(asset.GetKey()); {
		case isFromIssuer && !isToIssuer:
			return EventMint
		case isToIssuer && !isFromIssuer:
			return EventBurn
		}
	}
	return EventTransfer
}

// addTransfer adds a movement. The result is valid until the next one is added.
func (c *operationContext) addTransfer(cause Type, asset ledgerview.Asset, from, to Address, amount xdr.Int64) *Movement {
	c.Movements = append(c.Movements, Movement{
		Type: cause, Event: classifyTransfer(asset, from, to), Stage: ledgerview.StageOperation, OperationIndex: c.index, Asset: asset, From: from, To: to, Amount: int64(amount),
	})
	return &c.Movements[len(c.Movements)-1]
}

func (c *operationContext) addPathPayment(cause Type, sentAsset xdr.Asset, sentAmount xdr.Int64, trades []xdr.ClaimAtom,
	destination xdr.MuxedAccount, receivedAsset xdr.Asset, receivedAmount xdr.Int64) {
	debit := c.addTransfer(cause, ledgerview.NewAsset(sentAsset), c.source, NewMuxedAddress(destination), sentAmount)
	debit.Event, debit.SkipsCredit = "", true
	c.addTrades(trades, true)
	c.addTransfer(cause, ledgerview.NewAsset(receivedAsset), c.source, NewMuxedAddress(destination), receivedAmount).SkipsDebit = true
}

// GetSeller returns the owner of the crossed offer, or the pool.
func GetSeller(trade *xdr.ClaimAtom) Address {
	switch {
	case trade.LiquidityPool != nil:
		return NewPoolAddress(trade.LiquidityPool.LiquidityPoolId)
	case trade.V0 != nil:
		return NewAccountAddress(trade.V0.SellerEd25519)
	default:
		return NewAccountAddress(*trade.OrderBook.SellerId.Ed25519)
	}
}

func (c *operationContext) addTrades(trades []xdr.ClaimAtom, isConversion bool) {
	for index := range trades {
		trade := &trades[index]
		seller := GetSeller(trade)
		c.addTransfer(TypeTrade, ledgerview.NewAsset(trade.AssetBought()), c.source, seller, trade.AmountBought()).SkipsDebit = isConversion
		c.addTransfer(TypeTrade, ledgerview.NewAsset(trade.AssetSold()), seller, c.source, trade.AmountSold()).SkipsCredit = isConversion
	}
}

// ListChanges yields an operation's changes of entries of one type.
func (t *Transaction) ListChanges(operationIndex int, entryType xdr.LedgerEntryType) iter.Seq[*ledgerview.Change] {
	return func(yield func(*ledgerview.Change) bool) {
		for index := range t.Changes {
			change := &t.Changes[index]
			if change.Stage == ledgerview.StageOperation && change.OperationIndex == operationIndex && change.GetEntryType() == entryType && !yield(change) {
				return
			}
		}
	}
}

// addClaim adds the payout of the claimable balance that the operation removed.
func (c *operationContext) addClaim(cause Type) error {
	for change := range c.ListChanges(c.index, xdr.LedgerEntryTypeClaimableBalance) {
		var entry xdr.LedgerEntry
		if err := entry.UnmarshalBinary(change.Before); err != nil {
			return fmt.Errorf("decode the removed claimable balance: %w", err)
		}
		balance := entry.Data.ClaimableBalance
		added := c.addTransfer(cause, ledgerview.NewAsset(balance.Asset), NewClaimableBalanceAddress(*balance.BalanceId.V0), c.source,
			balance.Amount)
		if cause == TypeClawbackClaimableBalance {
			added.Event = EventClawback
		}
		return nil
	}
	return errors.New("the meta removes no claimable balance")
}

// addPoolMovements adds the exchange of holder's shares for the reserves of each
// changed pool. A revocation pays the reserves into claimable balances.
func (c *operationContext) addPoolMovements(cause Type, holder Address) error {
	for change := range c.ListChanges(c.index, xdr.LedgerEntryTypeLiquidityPool) {
		var entry xdr.LedgerEntry
		if err := entry.UnmarshalBinary(change.Before); err != nil {
			return fmt.Errorf("decode the previous state of a pool: %w", err)
		}
		id, before := entry.Data.LiquidityPool.LiquidityPoolId, *entry.Data.LiquidityPool.Body.ConstantProduct
		var after xdr.LiquidityPoolEntryConstantProduct
		if change.After != nil {
			if err := entry.UnmarshalBinary(change.After); err != nil {
				return fmt.Errorf("decode a pool: %w", err)
			}
			after = *entry.Data.LiquidityPool.Body.ConstantProduct
		}
		pool, paidOut := NewPoolAddress(id), [2]xdr.Int64{before.ReserveA - after.ReserveA, before.ReserveB - after.ReserveB}
		for side, decodedAsset := range [2]xdr.Asset{before.Params.AssetA, before.Params.AssetB} {
			switch asset := ledgerview.NewAsset(decodedAsset); {
			case cause == TypePoolDeposit:
				c.addTransfer(cause, asset, holder, pool, -paidOut[side])
			case cause == TypePoolWithdraw || (paidOut[side] > 0 && asset.IsIssuedBy(holder.Key)):
				c.addTransfer(cause, asset, pool, holder, paidOut[side])
			case paidOut[side] > 0:
				c.addTransfer(cause, asset, pool, c.computeRevocationAddress(id, decodedAsset), paidOut[side])
			}
		}
		if shares := after.TotalPoolShares - before.TotalPoolShares; shares > 0 {
			c.addTransfer(cause, ledgerview.NewPoolShareAsset(id), pool, holder, shares).Event = ""
		} else if shares < 0 {
			c.addTransfer(cause, ledgerview.NewPoolShareAsset(id), holder, pool, -shares).Event = ""
		}
	}
	return nil
}

// computeRevocationAddress returns the claimable balance that receives a revoked reserve (CAP-38).
func (c *operationContext) computeRevocationAddress(poolID xdr.PoolId, asset xdr.Asset) Address {
	preimage, _ := xdr.HashIdPreimage{Type: xdr.EnvelopeTypeEnvelopeTypePoolRevokeOpId, RevokeId: &xdr.HashIdPreimageRevokeId{
		SourceAccount: c.Envelope.SourceAccount().ToAccountId(), SeqNum: xdr.SequenceNumber(c.Envelope.SeqNum()),
		OpNum: xdr.Uint32(c.index), LiquidityPoolId: poolID, Asset: asset,
	}}.MarshalBinary() // every field was decoded from XDR
	return NewClaimableBalanceAddress(sha256.Sum256(preimage))
}
