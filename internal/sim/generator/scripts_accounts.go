package generator

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"
)

// addCreation makes the transaction's source create account.
func (b *envelopeBuilder) addCreation(account uint32, balance int64) {
	b.addOperationBy(b.plan.source, b.buildOperationBody(0, operationPlan{kind: createAccount, destination: account, amount: balance}))
}

func (b *envelopeBuilder) addTrustLine(account uint32, line xdr.ChangeTrustAsset) {
	b.addOperation(account, xdr.OperationBody{Type: xdr.OperationTypeChangeTrust, ChangeTrustOp: &xdr.ChangeTrustOp{Line: line, Limit: math.MaxInt64}})
}

func (b *envelopeBuilder) addPayment(source, destination uint32, asset xdr.Asset, amount xdr.Int64) {
	b.addOperation(source, xdr.OperationBody{Type: xdr.OperationTypePayment, PaymentOp: &xdr.PaymentOp{
		Destination: b.keys.getMuxedAccount(destination), Asset: asset, Amount: amount,
	}})
}

func (b *envelopeBuilder) addOptions(account uint32, options xdr.SetOptionsOp) {
	b.addOperation(account, xdr.OperationBody{Type: xdr.OperationTypeSetOptions, SetOptionsOp: &options})
}

// buildIssuers creates the issuers and the regulator, each with amount.
func (b *envelopeBuilder) buildIssuers(script *scriptPlan) {
	for account := uint32(firstIssuer); account <= regulatorAccount; account++ {
		b.addCreation(account, script.amount)
	}
	b.addOptions(regulatorAccount, xdr.SetOptionsOp{SetFlags: new(xdr.Uint32(xdr.AccountFlagsAuthRequiredFlag | xdr.AccountFlagsAuthRevocableFlag))})
}

// buildTrader creates account with amount, and as much of every credit. It votes for itself or an earlier trader.
func (b *envelopeBuilder) buildTrader(script *scriptPlan) {
	b.addCreation(script.account, script.amount)
	for asset := 1; asset < len(marketAssets); asset++ {
		b.addTrustLine(script.account, b.catalog.assets[asset].ToChangeTrustAsset())
		b.addPayment(getIssuer(asset), script.account, b.catalog.assets[asset], convertValue(script.amount, asset))
	}
	b.addOptions(script.account, xdr.SetOptionsOp{InflationDest: new(b.keys.getAccountID(firstTrader + (script.account-firstTrader)%24))})
	for index := 0; script.account == firstTrader && index < bookCount; index++ {
		b.addOffer(firstTrader, 0, getBook(index), script.amount/int64(bookCount), maxSpread)
	}
}

func (b *envelopeBuilder) buildInflation(*scriptPlan) {
	b.addOperationBy(b.plan.source, xdr.OperationBody{Type: xdr.OperationTypeInflation})
}

// buildVote makes account the inflation destination of the source.
func (b *envelopeBuilder) buildVote(script *scriptPlan) {
	b.addOptions(b.plan.source.account, xdr.SetOptionsOp{InflationDest: new(b.keys.getAccountID(script.account))})
}

// addClaimableBalance lets recipient claim within a year, and the source from now on.
func (b *envelopeBuilder) addClaimableBalance(asset xdr.Asset, amount xdr.Int64, recipient uint32) {
	const yearSeconds = 365 * 24 * 60 * 60
	withinYear := xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateBeforeRelativeTime, RelBefore: new(xdr.Int64(yearSeconds))}
	beforeNow := &xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateBeforeAbsoluteTime, AbsBefore: new(xdr.Int64(b.ledger.closeTime))}
	fromNow := xdr.ClaimPredicate{Type: xdr.ClaimPredicateTypeClaimPredicateNot, NotPredicate: &beforeNow}
	b.addOperationBy(b.plan.source, xdr.OperationBody{Type: xdr.OperationTypeCreateClaimableBalance, CreateClaimableBalanceOp: &xdr.CreateClaimableBalanceOp{
		Asset: asset, Amount: amount, Claimants: []xdr.Claimant{
			{V0: &xdr.ClaimantV0{Destination: b.keys.getAccountID(recipient), Predicate: withinYear}},
			{V0: &xdr.ClaimantV0{Destination: b.keys.getAccountID(b.plan.source.account), Predicate: fromNow}},
		},
	}})
}

// buildClaimableBalances creates count balances of the asset index. Lumens are for account, and a credit is for any accounts below it.
func (b *envelopeBuilder) buildClaimableBalances(script *scriptPlan) {
	amount := xdr.Int64(1 + b.random.IntN(stroopsPerLumen))
	for range script.count {
		recipient := script.account
		if script.index != lumenAsset {
			recipient = b.random.Uint32N(script.account)
		}
		b.addClaimableBalance(b.catalog.assets[script.index], amount, recipient)
	}
}

func (b *envelopeBuilder) computeBalanceID(creator uint32, sequenceNumber int64, operationIndex int) xdr.ClaimableBalanceId {
	return xdr.ClaimableBalanceId{V0: new(xdr.Hash(b.computeHash(&xdr.HashIdPreimage{Type: xdr.EnvelopeTypeEnvelopeTypeOpId, OperationId: &xdr.HashIdPreimageOperationId{
		SourceAccount: b.keys.getAccountID(creator), SeqNum: xdr.SequenceNumber(sequenceNumber), OpNum: xdr.Uint32(operationIndex),
	}})))}
}

// buildClaims claims the balances of operations index to index+count in the transaction of account with the sequence number amount.
func (b *envelopeBuilder) buildClaims(script *scriptPlan) {
	for offset := range script.count {
		b.addOperationBy(b.plan.source, xdr.OperationBody{Type: xdr.OperationTypeClaimClaimableBalance, ClaimClaimableBalanceOp: &xdr.ClaimClaimableBalanceOp{
			BalanceId: b.computeBalanceID(script.account, script.amount, script.index+offset),
		}})
	}
}

// buildSponsoredAccount creates account and a trust line at the source's expense. Some take over the line's reserve at once.
func (b *envelopeBuilder) buildSponsoredAccount(script *scriptPlan) {
	id, asset := b.keys.getAccountID(script.account), b.catalog.assets[1+b.random.IntN(creditCount)]
	b.addOperationBy(b.plan.source, xdr.OperationBody{
		Type: xdr.OperationTypeBeginSponsoringFutureReserves, BeginSponsoringFutureReservesOp: &xdr.BeginSponsoringFutureReservesOp{SponsoredId: id},
	})
	b.addCreation(script.account, 0)
	b.addTrustLine(script.account, asset.ToChangeTrustAsset())
	b.addOperation(script.account, xdr.OperationBody{Type: xdr.OperationTypeEndSponsoringFutureReserves})
	if b.random.IntN(2) == 0 {
		b.addPayment(b.plan.source.account, script.account, xdr.Asset{}, stroopsPerLumen)
		b.addOperationBy(b.plan.source, xdr.OperationBody{Type: xdr.OperationTypeRevokeSponsorship, RevokeSponsorshipOp: &xdr.RevokeSponsorshipOp{
			LedgerKey: &xdr.LedgerKey{Type: xdr.LedgerEntryTypeTrustline, TrustLine: &xdr.LedgerKeyTrustLine{AccountId: id, Asset: asset.ToTrustLineAsset()}},
		}})
	}
}

// addAuthorization sets the authorization of a trust line of the regulator's asset, whose code has four characters.
func (b *envelopeBuilder) addAuthorization(holder uint32, asset xdr.Asset, flags xdr.TrustLineFlags) {
	const allFlags = xdr.TrustLineFlagsAuthorizedFlag | xdr.TrustLineFlagsAuthorizedToMaintainLiabilitiesFlag
	if b.ledger.protocol >= protocolClawback && b.random.IntN(4) > 0 {
		b.addOperation(regulatorAccount, xdr.OperationBody{Type: xdr.OperationTypeSetTrustLineFlags, SetTrustLineFlagsOp: &xdr.SetTrustLineFlagsOp{
			Trustor: b.keys.getAccountID(holder), Asset: asset, SetFlags: xdr.Uint32(flags), ClearFlags: xdr.Uint32(allFlags &^ flags),
		}})
		return
	}
	b.addOperation(regulatorAccount, xdr.OperationBody{Type: xdr.OperationTypeAllowTrust, AllowTrustOp: &xdr.AllowTrustOp{
		Trustor: b.keys.getAccountID(holder), Asset: xdr.AssetCode{Type: asset.Type, AssetCode4: &asset.AlphaNum4.AssetCode}, Authorize: xdr.Uint32(flags),
	}})
}

// addRegulatedPayment authorizes holder and pays it.
func (b *envelopeBuilder) addRegulatedPayment(holder uint32, code string) xdr.Asset {
	asset := b.keys.buildCredit(code, regulatorAccount)
	b.addTrustLine(holder, asset.ToChangeTrustAsset())
	b.addAuthorization(holder, asset, xdr.TrustLineFlagsAuthorizedFlag)
	b.addPayment(regulatorAccount, holder, asset, maxTradeStroops)
	return asset
}

// buildAuthorization authorizes account for one payment, and sometimes for an offer that the revocation deletes.
func (b *envelopeBuilder) buildAuthorization(script *scriptPlan) {
	asset, flags := b.addRegulatedPayment(script.account, "BOND"), xdr.TrustLineFlags(0)
	if b.random.IntN(4) == 0 {
		b.addSellOffer(script.account, xdr.ManageSellOfferOp{Selling: asset, Amount: minTradeStroops, Price: xdr.Price{N: 7, D: 3}})
	} else if b.ledger.protocol >= protocolFeeBumps {
		flags = xdr.TrustLineFlagsAuthorizedToMaintainLiabilitiesFlag
	}
	b.addAuthorization(script.account, asset, flags)
}

// buildClawback pays account, directly and by a claimable balance, and takes a part back.
func (b *envelopeBuilder) buildClawback(script *scriptPlan) {
	b.addOptions(regulatorAccount, xdr.SetOptionsOp{SetFlags: new(xdr.Uint32(xdr.AccountFlagsAuthClawbackEnabledFlag))})
	asset := b.addRegulatedPayment(script.account, "FUND")
	b.addOperation(regulatorAccount, xdr.OperationBody{Type: xdr.OperationTypeClawback, ClawbackOp: &xdr.ClawbackOp{
		Asset: asset, From: b.drawDestination(script.account), Amount: xdr.Int64(b.drawTradeStroops()),
	}})
	id := b.computeBalanceID(regulatorAccount, b.plan.sequenceNumber, len(b.operations))
	b.addClaimableBalance(asset, minTradeStroops, script.account)
	b.addOperation(regulatorAccount, xdr.OperationBody{Type: xdr.OperationTypeClawbackClaimableBalance, ClawbackClaimableBalanceOp: &xdr.ClawbackClaimableBalanceOp{BalanceId: id}})
}
