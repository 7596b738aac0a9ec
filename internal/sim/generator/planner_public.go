package generator

import "github.com/stellar/go-stellar-sdk/xdr"

// scriptPlan is a transaction whose operations the envelope builder draws, because the planner's model does not depend on them.
type scriptPlan struct {
	build func(*envelopeBuilder, *scriptPlan)
	// needsOffers is set if build reads envelopeBuilder.offers.
	needsOffers bool
	// acceptsChannel is set if the source is a trader, and nothing depends on its sequence number.
	acceptsChannel bool
	// The meaning of these depends on build.
	account      uint32
	index, count int
	amount       int64
}

// publicMix holds the successful transactions of scenario.MixPublic, other than the creation of new accounts.
// The weights are in 10,000 such transactions of 13 public ledgers at protocol 19. Kinds that were
// rare or absent there are raised, so that a short chain has them too. See journal/chain-generation.md.
var publicMix = transactionMix{
	{5500, (*planner).planOfferUpdates},
	{2200, (*planner).planTrades},
	{1300, (*planner).planConversion},
	{240, (*planner).planCreditPayment},
	{75, (*planner).planAirdrop},
	{60, (*planner).planNativePayments},
	{90, (*planner).planExchangeDeposit},
	{180, (*planner).planTrustLine},
	{10, (*planner).planTrustLineRemoval},
	{45, (*planner).planClaimableBalances},
	{60, (*planner).planClaims},
	{30, (*planner).planSponsoredAccount},
	{45, (*planner).planAuthorization},
	{15, (*planner).planClawback},
	{20, (*planner).planPoolDeposit},
	{30, (*planner).planStandingOffers},
	{15, (*planner).planDataEntry},
	{20, (*planner).planSigners},
	{10, (*planner).planVote},
	{10, (*planner).planSequenceBump},
	{10, (*planner).planMerge},
	{5, (*planner).planRecreation},
}

// publicFailureMix holds the failed transactions, in 1,000 of the same ledgers.
var publicFailureMix = transactionMix{
	{970, (*planner).planArbitrage},
	{24, (*planner).planFailedOffer},
	{6, func(*planner) bool { return false }}, // planFailure
}

// votePercent is the share of successful transactions that set an inflation destination while inflation exists.
const votePercent = 5

func (p *planner) planPublicTransaction() {
	switch {
	case p.current.fails:
		if !p.market.isOpen() || !p.planFromMix(publicFailureMix) {
			p.planFailure()
		}
	case p.planMarketAccount() || p.planInflation() || p.planPools() || p.planCreations():
	case !p.market.isOpen():
		p.planNativePayments()
	case p.protocol < protocolStrictSend && p.random.IntN(100) < votePercent && p.planVote():
	case !p.planFromMix(publicMix):
		p.planOfferUpdates()
	}
}

// setScript makes p.current a script with an account of the market as its source.
func (p *planner) setScript(source uint32, script scriptPlan) bool {
	model := &p.market.accounts[source-regulatorAccount]
	model.sequenceNumber++
	p.current.source, p.current.sequenceNumber, p.current.script = party{account: source}, model.sequenceNumber, script
	return true
}

// setPayerScript makes p.current a script in which an account of the population spends at most amount.
func (p *planner) setPayerScript(source uint32, amount int64, script scriptPlan) bool {
	p.setSource(source).balance -= amount
	p.current.script = script
	return true
}

func (p *planner) drawMaker() uint32 {
	return firstTrader + 1 + 2*p.zipf.drawRank(p.random, (p.market.usableCount-1)/2)
}

func (p *planner) drawTaker() uint32 {
	return firstTrader + 2 + 2*p.random.Uint32N(uint32(p.market.usableCount-2)/2)
}

// drawOfferCount returns 3.1 on average.
func (p *planner) drawOfferCount() int {
	if p.random.IntN(100) < 58 {
		return 1
	}
	return 2 + p.random.IntN(9)
}

// planMarketAccount creates the issuers, and then traders with the square root of the transaction count.
// The root account is the source of all of these, which orders them within a ledger.
func (p *planner) planMarketAccount() bool {
	const richCount = 16 // enough of the votes to win inflation
	count := len(p.market.accounts)
	if count > maxTraderCount || count >= 4 && 16*count*count > p.transactionCount {
		return false
	}
	p.market.accounts = append(p.market.accounts, trader{sequenceNumber: int64(p.ledger) << 32})
	script := scriptPlan{build: (*envelopeBuilder).buildTrader, account: regulatorAccount + uint32(count), amount: 20_000_000 * stroopsPerLumen}
	if count == 0 {
		script.build = (*envelopeBuilder).buildIssuers
		return p.setPayerScript(rootAccount, (issuerCount+1)*script.amount, script)
	}
	if count <= richCount {
		script.amount *= 25
	}
	return p.setPayerScript(rootAccount, script.amount, script)
}

// planInflation runs inflation in about 50 ledgers of the chain, where it is due.
// The network starts 65 periods after the first, as the public network did.
func (p *planner) planInflation() bool {
	const firstInflationTime, periodSeconds = 1_404_172_800, 7 * 24 * 60 * 60
	m := &p.market
	if p.protocol >= protocolStrictSend || !m.isOpen() || p.ledger <= m.inflationLedger+p.parameters.Ledgers/50 ||
		p.closeTime < firstInflationTime+m.inflationCount*periodSeconds {
		return false
	}
	m.inflationCount, m.inflationLedger = m.inflationCount+1, p.ledger
	return p.setPayerScript(p.drawPayer(0), 0, scriptPlan{build: (*envelopeBuilder).buildInflation})
}

func (p *planner) planVote() bool {
	voter := p.drawAnyAccount()
	candidate := firstTrader + p.zipf.drawRank(p.random, p.market.usableCount-1)
	return p.usePayer(voter, 0) && p.setPayerScript(voter, 0, scriptPlan{build: (*envelopeBuilder).buildVote, account: candidate})
}

func (p *planner) planOfferUpdates() bool {
	maker, count := p.drawMaker(), p.drawOfferCount()
	done := &p.market.accounts[maker-regulatorAccount].offerOperationCount
	*done += count
	return p.setScript(maker, scriptPlan{
		build: (*envelopeBuilder).buildOfferUpdates, needsOffers: true, acceptsChannel: true, index: *done - count, count: count,
	})
}

func (p *planner) planTrades() bool {
	return p.setScript(p.drawTaker(), scriptPlan{build: (*envelopeBuilder).buildTrades, acceptsChannel: true, count: p.drawOfferCount()})
}

func (p *planner) planFailedOffer() bool {
	return p.setScript(p.drawTaker(), scriptPlan{build: (*envelopeBuilder).buildFailedOffer})
}

// planArbitrage sends half of its transactions through a channel: another account, which signs too.
func (p *planner) planArbitrage() bool {
	script := scriptPlan{build: (*envelopeBuilder).buildArbitrage, acceptsChannel: true, account: p.drawTaker()}
	if p.random.IntN(2) == 0 {
		return p.setScript(p.drawTaker(), script)
	}
	return p.setScript(script.account, script)
}

// planConversion plans a path payment to the taker itself, or between a taker and the population.
// The population sends and receives only lumens, whose model is a lower bound.
func (p *planner) planConversion() bool {
	taker := p.drawTaker()
	script := scriptPlan{build: (*envelopeBuilder).buildConversion, account: taker}
	switch p.random.IntN(4) {
	case 0:
		return p.setPayerScript(p.drawPayer(2*maxTradeStroops), 2*maxTradeStroops, script)
	case 1:
		script.account = p.drawDestination(taker)
	}
	return p.setScript(taker, script)
}

// planAirdrop pays many holders of an asset from its issuer.
func (p *planner) planAirdrop() bool {
	asset := uint8(p.random.IntN(assetCount))
	if !p.usePayer(uint32(asset), 0) {
		return false
	}
	for range min(len(p.holders[asset]), xdr.MaxOpsPerTx-p.random.IntN(20)) {
		holder := p.holders[asset][p.random.IntN(len(p.holders[asset]))]
		if amount := 1 + p.random.Int64N(1000); p.accounts[holder].trustMask&(1<<asset) != 0 && p.useAccount(holder) {
			p.addDeposit(holder, int8(asset), amount)
			p.addOperation(operationPlan{kind: payCredit, item: asset, destination: holder, amount: amount})
		}
	}
	if len(p.current.operations) == 0 {
		return false
	}
	p.setSource(uint32(asset))
	return true
}

// planExchangeDeposit pays one of the most popular accounts, which stand for exchanges.
func (p *planner) planExchangeDeposit() bool {
	amount, exchange := p.drawAmount(), 1+p.random.Uint32N(assetCount-1)
	source := p.drawPayer(amount)
	if source == exchange || !p.useAccount(exchange) {
		return false
	}
	p.setSource(source).balance -= amount
	p.addDeposit(exchange, nativeAsset, amount)
	p.addOperation(operationPlan{kind: payNative, destination: exchange, amount: amount})
	p.current.isDeposit = true
	return true
}

// planClaimableBalances plans a few balances of lumens for one recipient, or many of a credit for as many.
func (p *planner) planClaimableBalances() bool {
	if p.protocol < protocolSponsorship {
		return false
	}
	batch := claimableBatch{creator: p.drawTaker(), ledger: p.ledger, count: 50 + p.random.IntN(51)}
	script := scriptPlan{build: (*envelopeBuilder).buildClaimableBalances, account: uint32(len(p.accounts)), index: 1 + p.random.IntN(creditCount)}
	if p.random.IntN(4) == 0 {
		batch.isNative, batch.recipient, batch.count = true, p.drawAnyAccount(), 1+p.random.IntN(10)
		script.account, script.index = batch.recipient, lumenAsset
	}
	script.count = batch.count
	p.setScript(batch.creator, script)
	batch.sequenceNumber = p.current.sequenceNumber
	p.market.claimable[p.random.IntN(len(p.market.claimable))] = batch
	return true
}

// planClaims claims the last balances of a recent batch. Most balances are never claimed.
func (p *planner) planClaims() bool {
	for range drawAttemptCount {
		batch := &p.market.claimable[p.random.IntN(len(p.market.claimable))]
		if batch.count == 0 || batch.ledger == p.ledger {
			continue
		}
		count := min(batch.count, 1+p.random.IntN(10))
		batch.count -= count
		script := scriptPlan{build: (*envelopeBuilder).buildClaims, account: batch.creator, amount: batch.sequenceNumber, index: batch.count, count: count}
		if batch.isNative && p.usePayer(batch.recipient, 0) {
			return p.setPayerScript(batch.recipient, 0, script)
		}
		return p.setScript(batch.creator, script)
	}
	return false
}

func (p *planner) setOneTimeScript(build func(*envelopeBuilder, *scriptPlan)) bool {
	p.market.oneTimeCount++
	return p.setScript(p.drawTaker(), scriptPlan{build: build, account: oneTimeAccount + p.market.oneTimeCount})
}

func (p *planner) planSponsoredAccount() bool {
	return p.protocol >= protocolSponsorship && p.setOneTimeScript((*envelopeBuilder).buildSponsoredAccount)
}

func (p *planner) planStandingOffers() bool {
	return p.setOneTimeScript((*envelopeBuilder).buildStandingOffers)
}

func (p *planner) planAuthorization() bool {
	return p.setScript(regulatorAccount, scriptPlan{build: (*envelopeBuilder).buildAuthorization, account: p.drawTaker()})
}

func (p *planner) planClawback() bool {
	return p.protocol >= protocolClawback && p.setScript(regulatorAccount, scriptPlan{build: (*envelopeBuilder).buildClawback, account: p.drawTaker()})
}

// planPools creates a pool for each asset pair, once.
func (p *planner) planPools() bool {
	if p.protocol < protocolPools || p.market.poolLedger != 0 || !p.market.isOpen() {
		return false
	}
	p.market.poolLedger = p.ledger
	return p.setScript(firstTrader, scriptPlan{build: (*envelopeBuilder).buildPools})
}

func (p *planner) planPoolDeposit() bool {
	return p.market.poolLedger != 0 && p.market.poolLedger < p.ledger && p.setScript(p.drawTaker(), scriptPlan{build: (*envelopeBuilder).buildPoolDeposit})
}
