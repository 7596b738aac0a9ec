package decoded

import (
	"crypto/sha256"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// typicalFieldCount is enough for a payment or an offer, so that their maps do not grow.
const typicalFieldCount = 20

// operation builds the fields of one operation.
type operation struct {
	Fields
	transaction *movement.Transaction
	index       int
	source      movement.Address
	// outcome is empty unless the transaction succeeded: a failed one applies nothing.
	outcome   xdr.OperationResultTr
	movements []movement.Movement
}

// DescribeOperation returns the fields of the operation with the zero-based index.
func DescribeOperation(transaction *movement.Transaction, index int) (Fields, error) {
	body := &transaction.Envelope.Operations()[index].Body
	o := operation{
		Fields: make(Fields, typicalFieldCount), transaction: transaction, index: index, source: transaction.GetOperationSource(index),
	}
	o.Fields["type"], o.Fields["type_i"], o.Fields["result_code"] = formatName(body.Type.String(), "OperationType"), int32(body.Type), nil
	o.setAccount("source_account", o.source)
	if results, _ := transaction.Result.OperationResults(); index < len(results) {
		code, err := formatOperationCode(&results[index])
		if err != nil {
			return nil, err
		}
		if o.Fields["result_code"] = code; transaction.Result.Successful() && results[index].Tr != nil {
			o.outcome = *results[index].Tr
		}
	}
	for _, current := range transaction.Movements {
		if current.OperationIndex == index {
			o.movements = append(o.movements, current)
		}
	}
	o.describePayments(body)
	o.describeExchange(body)
	o.describeSettings(body)
	o.describeSponsorship(body)
	return o.Fields, o.describeContracts(body)
}

func (o *operation) describePayments(body *xdr.OperationBody) {
	f := o.Fields
	switch body.Type {
	case xdr.OperationTypeCreateAccount:
		f.setAccount("funder", o.source)
		f["account"], f["starting_balance"] = formatAccountID(body.CreateAccountOp.Destination), formatAmount(body.CreateAccountOp.StartingBalance)
	case xdr.OperationTypePayment:
		o.setPayment(body.PaymentOp.Destination, body.PaymentOp.Asset, body.PaymentOp.Amount)
	case xdr.OperationTypePathPaymentStrictReceive:
		payment := body.PathPaymentStrictReceiveOp
		o.setPayment(payment.Destination, payment.DestAsset, payment.DestAmount)
		o.setPath(payment.SendAsset, payment.Path)
		f["source_max"], f["source_amount"] = formatAmount(payment.SendMax), formatAmount(0)
		if result := o.outcome.PathPaymentStrictReceiveResult; result != nil && result.Success != nil {
			f["source_amount"], f["trades"] = formatAmount(result.SendAmount()), describeTrades(result.Success.Offers)
		}
	case xdr.OperationTypePathPaymentStrictSend:
		payment := body.PathPaymentStrictSendOp
		o.setPayment(payment.Destination, payment.DestAsset, 0)
		o.setPath(payment.SendAsset, payment.Path)
		f["source_amount"], f["destination_min"] = formatAmount(payment.SendAmount), formatAmount(payment.DestMin)
		if result := o.outcome.PathPaymentStrictSendResult; result != nil && result.Success != nil {
			f["amount"], f["trades"] = formatAmount(result.DestAmount()), describeTrades(result.Success.Offers)
		}
	case xdr.OperationTypeAccountMerge:
		f.setAccount("account", o.source)
		f.setAccount("into", movement.NewMuxedAddress(*body.Destination))
		if result := o.outcome.AccountMergeResult; result != nil && result.SourceAccountBalance != nil {
			f["amount"] = formatAmount(*result.SourceAccountBalance)
		}
	case xdr.OperationTypeInflation:
		if result := o.outcome.InflationResult; result != nil && result.Payouts != nil {
			f["payouts"] = describeEach(*result.Payouts, func(payout *xdr.InflationPayout) Fields {
				return Fields{"account": formatAccountID(payout.Destination), "amount": formatAmount(payout.Amount)}
			})
		}
	case xdr.OperationTypeCreateClaimableBalance:
		balance := body.CreateClaimableBalanceOp
		f["asset"], f["amount"] = ledgerview.NewAsset(balance.Asset).FormatCanonical(), formatAmount(balance.Amount)
		f["claimants"] = describeEach(balance.Claimants, describeClaimant)
		if result := o.outcome.CreateClaimableBalanceResult; result != nil && result.BalanceId != nil {
			f["balance_id"] = formatBalanceID(*result.BalanceId)
		}
	case xdr.OperationTypeClaimClaimableBalance:
		f.setAccount("claimant", o.source)
		o.setClaim(body.ClaimClaimableBalanceOp.BalanceId)
	case xdr.OperationTypeClawbackClaimableBalance:
		o.setClaim(body.ClawbackClaimableBalanceOp.BalanceId)
	case xdr.OperationTypeClawback:
		f.setAccount("from", movement.NewMuxedAddress(body.ClawbackOp.From))
		f.setAsset("", ledgerview.NewAsset(body.ClawbackOp.Asset))["amount"] = formatAmount(body.ClawbackOp.Amount)
	}
}

func describeEach[Item any](items []Item, describe func(*Item) Fields) []Fields {
	described := make([]Fields, len(items))
	for index := range items {
		described[index] = describe(&items[index])
	}
	return described
}

func (o *operation) setPayment(destination xdr.MuxedAccount, asset xdr.Asset, amount xdr.Int64) {
	o.setAccount("from", o.source)
	o.setAccount("to", movement.NewMuxedAddress(destination))
	o.setAsset("", ledgerview.NewAsset(asset))["amount"] = formatAmount(amount)
}

func (o *operation) setPath(sentAsset xdr.Asset, path []xdr.Asset) {
	o.setAsset("source_", ledgerview.NewAsset(sentAsset))["path"] = describeEach(path, func(asset *xdr.Asset) Fields {
		return Fields{}.setAsset("", ledgerview.NewAsset(*asset))
	})
}

func (o *operation) setClaim(id xdr.ClaimableBalanceId) {
	if o.Fields["balance_id"] = formatBalanceID(id); len(o.movements) > 0 {
		o.Fields["asset"], o.Fields["amount"] = o.movements[0].Asset.FormatCanonical(), movement.FormatAmount(o.movements[0].Amount)
	}
}

// describeTrades describes each crossed offer or pool from the seller's side.
func describeTrades(trades []xdr.ClaimAtom) []Fields {
	return describeEach(trades, func(trade *xdr.ClaimAtom) Fields {
		f := Fields{"sold_amount": formatAmount(trade.AmountSold()), "bought_amount": formatAmount(trade.AmountBought())}
		if seller := movement.GetSeller(trade); trade.LiquidityPool != nil {
			f["liquidity_pool_id"] = chain.Hash(seller.Key)
		} else {
			f["seller"], f["offer_id"] = seller.String(), fmt.Sprint(int64(trade.OfferId()))
		}
		return f.setAsset("sold_", ledgerview.NewAsset(trade.AssetSold())).setAsset("bought_", ledgerview.NewAsset(trade.AssetBought()))
	})
}

func (o *operation) describeExchange(body *xdr.OperationBody) {
	f := o.Fields
	switch body.Type {
	case xdr.OperationTypeManageSellOffer:
		offer := body.ManageSellOfferOp
		o.setOffer(offer.Selling, offer.Buying, offer.Amount, offer.Price)
		f["offer_id"] = fmt.Sprint(int64(offer.OfferId))
	case xdr.OperationTypeManageBuyOffer:
		offer := body.ManageBuyOfferOp
		o.setOffer(offer.Selling, offer.Buying, offer.BuyAmount, offer.Price)
		f["offer_id"] = fmt.Sprint(int64(offer.OfferId))
	case xdr.OperationTypeCreatePassiveSellOffer:
		offer := body.CreatePassiveSellOfferOp
		o.setOffer(offer.Selling, offer.Buying, offer.Amount, offer.Price)
	case xdr.OperationTypeLiquidityPoolDeposit:
		deposit := body.LiquidityPoolDepositOp
		f.setPrice("min_price", deposit.MinPrice)
		f.setPrice("max_price", deposit.MaxPrice)
		o.setReserves(deposit.LiquidityPoolId, "reserves_max", "reserves_deposited", deposit.MaxAmountA, deposit.MaxAmountB)
		if len(o.movements) > 2 {
			f["shares_received"] = movement.FormatAmount(o.movements[2].Amount)
		}
	case xdr.OperationTypeLiquidityPoolWithdraw:
		withdrawal := body.LiquidityPoolWithdrawOp
		o.setReserves(withdrawal.LiquidityPoolId, "reserves_min", "reserves_received", withdrawal.MinAmountA, withdrawal.MinAmountB)
		f["shares"] = formatAmount(withdrawal.Amount)
	}
}

func (o *operation) setOffer(selling, buying xdr.Asset, amount xdr.Int64, price xdr.Price) {
	o.setAsset("selling_", ledgerview.NewAsset(selling)).setAsset("buying_", ledgerview.NewAsset(buying))["amount"] = formatAmount(amount)
	o.setPrice("price", price)
	if result := movement.GetOfferResult(&o.outcome); result != nil {
		if o.Fields["trades"] = describeTrades(result.OffersClaimed); result.Offer.Offer != nil {
			o.Fields["remaining_offer_id"] = fmt.Sprint(int64(result.Offer.Offer.OfferId))
		}
	}
}

// setReserves takes the pool's assets and the moved amounts from the meta, if there is any.
func (o *operation) setReserves(poolID xdr.PoolId, limitsName, movedName string, limitA, limitB xdr.Int64) {
	limits := []Fields{{"amount": formatAmount(limitA)}, {"amount": formatAmount(limitB)}}
	if o.Fields["liquidity_pool_id"], o.Fields[limitsName] = chain.Hash(poolID), limits; len(o.movements) < len(limits) {
		return
	}
	moved := make([]Fields, len(limits))
	for side := range limits {
		limits[side]["asset"] = o.movements[side].Asset.FormatCanonical()
		moved[side] = Fields{"asset": limits[side]["asset"], "amount": movement.FormatAmount(o.movements[side].Amount)}
	}
	o.Fields[movedName] = moved
}

func (o *operation) describeSettings(body *xdr.OperationBody) {
	f := o.Fields
	switch body.Type {
	case xdr.OperationTypeSetOptions:
		o.setOptions(body.SetOptionsOp)
	case xdr.OperationTypeChangeTrust:
		f.setAccount("trustor", o.source)
		f.setAsset("", getTrustedAsset(body.ChangeTrustOp.Line))["limit"] = formatAmount(body.ChangeTrustOp.Limit)
		if issuer, hasIssuer := f["asset_issuer"]; hasIssuer {
			f["trustee"] = issuer
		}
	case xdr.OperationTypeAllowTrust:
		flags := xdr.TrustLineFlags(body.AllowTrustOp.Authorize)
		f.setAccount("trustee", o.source)
		f.setAsset("", ledgerview.NewIssuedAsset(body.AllowTrustOp.Asset, o.source.Key))["trustor"] = formatAccountID(body.AllowTrustOp.Trustor)
		f["authorize"], f["authorize_to_maintain_liabilities"] = flags.IsAuthorized(), flags.IsAuthorizedToMaintainLiabilitiesFlag()
	case xdr.OperationTypeSetTrustLineFlags:
		change := body.SetTrustLineFlagsOp
		f.setAsset("", ledgerview.NewAsset(change.Asset))["trustor"] = formatAccountID(change.Trustor)
		f.setFlags("set_flags", &change.SetFlags, trustLineFlagNames)
		f.setFlags("clear_flags", &change.ClearFlags, trustLineFlagNames)
	case xdr.OperationTypeManageData:
		f["name"], f["value"] = body.ManageDataOp.DataName, body.ManageDataOp.DataValue
	case xdr.OperationTypeBumpSequence:
		f["bump_to"] = fmt.Sprint(int64(body.BumpSequenceOp.BumpTo))
	}
}

func getTrustedAsset(line xdr.ChangeTrustAsset) ledgerview.Asset {
	if line.LiquidityPool == nil {
		return ledgerview.NewAsset(line.ToAsset())
	}
	parameters, _ := line.LiquidityPool.MarshalBinary() // they were decoded from XDR
	return ledgerview.NewPoolShareAsset(sha256.Sum256(parameters))
}

func (o *operation) setOptions(options *xdr.SetOptionsOp) {
	f := o.Fields
	for name, value := range map[string]*xdr.Uint32{
		"master_key_weight": options.MasterWeight, "low_threshold": options.LowThreshold, "med_threshold": options.MedThreshold, "high_threshold": options.HighThreshold,
	} {
		if value != nil {
			f[name] = *value
		}
	}
	if options.InflationDest != nil {
		f["inflation_dest"] = formatAccountID(*options.InflationDest)
	}
	if options.HomeDomain != nil {
		f["home_domain"] = *options.HomeDomain
	}
	if options.Signer != nil {
		f["signer_key"], f["signer_weight"] = FormatSigner(options.Signer.Key), options.Signer.Weight
	}
	f.setFlags("set_flags", options.SetFlags, accountFlagNames)
	f.setFlags("clear_flags", options.ClearFlags, accountFlagNames)
}

func (o *operation) describeSponsorship(body *xdr.OperationBody) {
	f := o.Fields
	switch body.Type {
	case xdr.OperationTypeBeginSponsoringFutureReserves:
		f["sponsored_id"] = formatAccountID(body.BeginSponsoringFutureReservesOp.SponsoredId)
	case xdr.OperationTypeEndSponsoringFutureReserves:
		if sponsor, isFound := o.transaction.FindOpenSponsor(o.index, o.transaction.GetOperationSource(o.index).Key); isFound {
			f.setAccount("begin_sponsor", sponsor)
		}
	case xdr.OperationTypeRevokeSponsorship:
		switch signer, key := body.RevokeSponsorshipOp.Signer, body.RevokeSponsorshipOp.LedgerKey; {
		case signer != nil:
			f["signer_account_id"], f["signer_key"] = formatAccountID(signer.AccountId), FormatSigner(signer.SignerKey)
		case key.Account != nil:
			f["account_id"] = formatAccountID(key.Account.AccountId)
		case key.ClaimableBalance != nil:
			f["claimable_balance_id"] = formatBalanceID(key.ClaimableBalance.BalanceId)
		case key.Data != nil:
			f["data_account_id"], f["data_name"] = formatAccountID(key.Data.AccountId), key.Data.DataName
		case key.Offer != nil:
			f["offer_id"] = fmt.Sprint(int64(key.Offer.OfferId))
		case key.TrustLine != nil && key.TrustLine.Asset.LiquidityPoolId != nil:
			f["trustline_account_id"], f["trustline_liquidity_pool_id"] = formatAccountID(key.TrustLine.AccountId), chain.Hash(*key.TrustLine.Asset.LiquidityPoolId)
		case key.TrustLine != nil:
			f["trustline_account_id"], f["trustline_asset"] = formatAccountID(key.TrustLine.AccountId), ledgerview.NewAsset(key.TrustLine.Asset.ToAsset()).FormatCanonical()
		}
	}
}
