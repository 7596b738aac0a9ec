package generator

import (
	"math"
	"slices"

	"ledgersync/internal/sim/scenario"
)

// planCreations creates up to four accounts if the population is below its
// target. It takes at most 3 of 4 transactions, so that the other kinds occur too.
func (p *planner) planCreations() bool {
	target := int(math.Ceil(float64(p.transactionCount) * p.accountsPerTransaction))
	otherCount := p.market.countAccounts()
	deficit := min(max(min(target, p.parameters.Accounts)-otherCount, 2*assetCount), p.parameters.Accounts) - (len(p.accounts) - 1)
	if deficit <= 0 || p.random.IntN(4) == 0 {
		return false
	}
	first, count := uint32(len(p.accounts)), min(deficit, 4)
	p.accounts = append(p.accounts, make([]account, count)...)
	p.addCreations(first, count)
	return true
}

// planRecreation creates an account that was merged in an earlier ledger.
func (p *planner) planRecreation() bool {
	if len(p.merged) == 0 {
		return false
	}
	mergedIndex := p.random.IntN(len(p.merged))
	index := p.merged[mergedIndex]
	if p.accounts[index].lockedIn == p.ledger {
		return false
	}
	p.merged[mergedIndex] = p.merged[len(p.merged)-1]
	p.merged = p.merged[:len(p.merged)-1]
	p.addCreations(index, 1)
	return true
}

// addCreations creates count accounts from index first. Popular accounts get
// larger balances, because they pay more fees.
func (p *planner) addCreations(first uint32, count int) {
	amount := (50+p.random.Int64N(950))*stroopsPerLumen + 10_000_000*stroopsPerLumen/int64(first)
	source := p.setSource(p.drawPayer(4 * int64(count) * amount))
	for index := first; index < first+uint32(count); index++ {
		source.balance -= amount
		p.accounts[index] = account{
			exists: true, balance: amount, sequenceNumber: int64(p.ledger) << 32,
			lockedIn: p.ledger, holderMask: p.accounts[index].holderMask,
		}
		p.addOperation(operationPlan{kind: createAccount, destination: index, amount: amount})
	}
}

// planNativePayments plans one to four payments, sometimes with a payment in
// return from a second account that signs too.
func (p *planner) planNativePayments() bool {
	amount, count := p.drawAmount(), int64(1)
	if p.random.IntN(10) == 0 {
		count += 1 + p.random.Int64N(3)
	}
	source := p.drawPayer(count * amount)
	p.setSource(source).balance -= count * amount
	for range count {
		destination := p.drawDestination(source)
		p.addDeposit(destination, nativeAsset, amount)
		p.addOperation(operationPlan{kind: payNative, destination: destination, amount: amount})
	}
	if p.random.IntN(30) == 0 {
		amount = p.drawAmount()
		if secondary := p.drawPayer(amount); secondary != source {
			p.current.secondary = p.getParty(secondary)
			p.accounts[secondary].balance -= amount
			p.addDeposit(source, nativeAsset, amount)
			p.addOperation(operationPlan{kind: payNative, bySecondary: true, destination: source, amount: amount})
		}
	}
	return true
}

// planCreditPayment pays a holder from another holder, or from the issuer if
// the other has no balance.
func (p *planner) planCreditPayment() bool {
	asset := uint8(p.random.IntN(assetCount))
	destination, found := p.drawHolder(asset)
	if !found {
		return p.planTrustLine()
	}
	amount := p.drawAmount()
	if source, found := p.drawHolder(asset); found && source != destination && p.accounts[source].credits[asset] > 0 {
		credit := &p.setSource(source).credits[asset]
		amount = min(amount, *credit)
		*credit -= amount
	} else if issuer := uint32(asset); p.usePayer(issuer, 0) {
		p.setSource(issuer)
	} else {
		return false
	}
	p.addDeposit(destination, int8(asset), amount)
	p.addOperation(operationPlan{kind: payCredit, item: asset, destination: destination, amount: amount})
	return true
}

// planTrustLine creates a trust line or changes its limit.
func (p *planner) planTrustLine() bool {
	asset := uint8(p.random.IntN(assetCount))
	issuer, source := uint32(asset), p.drawAnyAccount()
	if source == issuer || !p.useAccount(issuer) || !p.usePayer(source, 0) {
		return false
	}
	limit := int64(math.MaxInt64)
	if p.setSource(source).trustMask&(1<<asset) != 0 {
		limit = totalCoins * (5 + p.random.Int64N(5))
	}
	p.addDeposit(source, int8(asset), 0)
	p.addOperation(operationPlan{kind: changeTrust, item: asset, amount: limit})
	return true
}

func (p *planner) planTrustLineRemoval() bool {
	source, found := p.lockAccount()
	if !found || p.accounts[source].trustMask == 0 {
		return false
	}
	p.addTrustLineRemovals(p.setSource(source))
	return true
}

// addTrustLineRemovals returns every credit of a locked account to its issuer
// and removes the trust lines.
func (p *planner) addTrustLineRemovals(source *account) {
	for asset := range uint8(assetCount) {
		if credit := source.credits[asset]; credit > 0 {
			p.addOperation(operationPlan{kind: payCredit, item: asset, destination: uint32(asset), amount: credit})
		}
		if source.trustMask&(1<<asset) != 0 {
			p.addOperation(operationPlan{kind: changeTrust, item: asset})
		}
	}
	source.trustMask, source.credits = 0, [assetCount]int64{}
}

// planDataEntry creates, changes or deletes a data entry. It needs no lock,
// because the transactions of one source apply in sequence order.
func (p *planner) planDataEntry() bool {
	index := p.drawAnyAccount()
	if !p.hasData() || !p.usePayer(index, 0) {
		return false
	}
	source, name := p.setSource(index), uint8(p.random.IntN(dataNameCount))
	if source.dataMask&(1<<name) != 0 && p.random.IntN(2) == 0 {
		source.dataMask &^= 1 << name
		p.addOperation(operationPlan{kind: deleteData, item: name})
	} else {
		source.dataMask |= 1 << name
		p.addOperation(operationPlan{kind: setData, item: name})
	}
	return true
}

func (p *planner) hasData() bool {
	return p.protocol >= protocolData && p.protocol != protocolWithoutData
}

func (p *planner) planHomeDomain() bool {
	p.setSource(p.drawPayer(0))
	p.addOperation(operationPlan{kind: setHomeDomain})
	return true
}

// planSigners converts an account to 2-of-2 or 2-of-3 signing, or back. The
// probabilities keep about a sixth of the often drawn accounts converted.
func (p *planner) planSigners() bool {
	index, found := p.lockAccount()
	if !found {
		return false
	}
	source := p.setSource(index)
	signerCount, weight := source.signerCount, int64(0)
	switch {
	case signerCount > 0:
		source.signerCount = 0
	case p.random.IntN(5) == 0:
		signerCount, weight = 1+uint8(p.random.IntN(maxSignerCount)), 1
		source.signerCount = signerCount
	default:
		p.addOperation(operationPlan{kind: setHomeDomain})
		return true
	}
	for signer := range signerCount {
		p.addOperation(operationPlan{kind: setSigner, item: 1 + signer, amount: weight})
	}
	p.addOperation(operationPlan{kind: setThresholds, amount: 2 * weight})
	if weight == 0 && p.protocol < protocolLiabilities {
		slices.Reverse(p.current.operations) // each operation is authorized by the signers that remain
	}
	return true
}

func (p *planner) planSequenceBump() bool {
	index, found := p.lockAccount()
	if !found || p.protocol < protocolLiabilities {
		return false
	}
	source := p.setSource(index)
	source.sequenceNumber += p.random.Int64N(100)
	p.addOperation(operationPlan{kind: bumpSequence, amount: source.sequenceNumber})
	return true
}

// planMerge removes the subentries of an account and merges it.
func (p *planner) planMerge() bool {
	index, found := p.lockAccount()
	if !found || p.accounts[index].dataMask != 0 && !p.hasData() {
		return false
	}
	source := p.setSource(index)
	p.addTrustLineRemovals(source)
	for name := range uint8(dataNameCount) {
		if source.dataMask&(1<<name) != 0 {
			p.addOperation(operationPlan{kind: deleteData, item: name})
		}
	}
	destination := p.drawDestination(index)
	p.addDeposit(destination, nativeAsset, source.getSpendableBalance())
	p.addOperation(operationPlan{kind: mergeAccount, destination: destination})
	source.exists = false
	p.merged = append(p.merged, index)
	return true
}

// planFailure plans a valid transaction with an operation that fails in any
// apply order. Sometimes a successful operation precedes it and is rolled back.
func (p *planner) planFailure() {
	source := p.drawPayer(1)
	p.setSource(source)
	destination, absent := p.drawDestination(source), absentAccount+p.random.Uint32N(1024)
	if p.random.IntN(8) == 0 {
		p.addOperation(operationPlan{kind: payNative, destination: destination, amount: 1})
	}
	// An operation from an account to itself is malformed or succeeds, so those cases fall through.
	switch choice := p.random.IntN(20); {
	case choice < 9 && destination != source: // UNDERFUNDED
		p.addOperation(operationPlan{kind: payNative, destination: destination, amount: totalCoins + p.drawAmount()})
	case choice < 10 && destination != source: // ALREADY_EXIST
		p.addOperation(operationPlan{kind: createAccount, destination: destination, amount: 2 * baseReserve})
	case choice < 13: // NO_DESTINATION
		p.addOperation(operationPlan{kind: payNative, destination: absent, amount: p.drawAmount()})
	case choice < 16 && p.mayPlanMissingTrust(source, destination): // NO_TRUST
		p.addOperation(operationPlan{kind: payCredit, item: unissuedAsset, destination: destination, amount: p.drawAmount()})
	case choice < 17: // LOW_RESERVE
		p.addOperation(operationPlan{kind: createAccount, destination: absent, amount: baseReserve})
	case choice < 18: // NO_ISSUER
		p.addOperation(operationPlan{kind: changeTrust, item: unissuedAsset, amount: math.MaxInt64})
	case choice < 19 && p.hasData(): // NAME_NOT_FOUND
		p.addOperation(operationPlan{kind: deleteData, item: dataNameCount})
	default: // NO_ACCOUNT
		p.addOperation(operationPlan{kind: mergeAccount, destination: absent})
	}
}

// mayPlanMissingTrust reports whether a payment of an asset that destination does not trust may be planned as a failure.
// In the first protocols any payment to the source succeeds. The failure count of scenario.MixPublic is not exact anyway.
func (p *planner) mayPlanMissingTrust(source, destination uint32) bool {
	return destination != source || p.protocol >= protocolSelfPaymentChecks || p.parameters.Mix == scenario.MixPublic
}
