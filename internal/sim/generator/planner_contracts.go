package generator

import (
	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/stellar/chain"
)

const (
	// maxCallerCount bounds the accounts that call contracts, which are the oldest ones.
	maxCallerCount = 20_000
	// maxCallFee is above the fee of any call.
	maxCallFee = 500_000
	// walletFunding is the first balance of a wallet, and maxTokenAmount bounds what any other call moves.
	walletFunding  = stroopsPerLumen
	maxTokenAmount = walletFunding / 1000
	// callFeeBumpPercent is that of the public network, where a relay service submits most calls.
	callFeeBumpPercent = 94
)

// callPlan is a Soroban transaction. The meaning of its fields depends on build.
type callPlan struct {
	build                  func(*callBuilder, *callPlan)
	account, trader, index uint32
	wallets                [2]walletUse
}

// walletUse names a wallet. Wallet i holds the token i modulo tokenKindCount.
type walletUse struct {
	index      uint32
	hasExpired bool
}

// wallet is the planner's model of a contract account. Its instance and its balance always have the same TTL.
type wallet struct {
	// liveUntil is the last ledger of its entries, and changedIn the ledger that created or restored them.
	liveUntil, changedIn chain.Sequence
}

// plot is a temporary entry of the farm.
type plot struct {
	farmer    uint32
	plantedIn chain.Sequence // 0 if the slot is free
}

// contractModel is the planner's model of the contracts.
type contractModel struct {
	temporaryTTL, persistentTTL chain.Sequence
	// setupCount is the number of planned transactions of contractSetup, and setupLedger the ledger of the last.
	setupCount  int
	setupLedger chain.Sequence
	wallets     []wallet
	plots       [64]plot
}

// contractSetup deploys the programs and the tokens. isFirstOfStep marks a call that needs all earlier ones to be closed.
var contractSetup = func() (steps []setupStep) {
	for program := range uint32(programCount) {
		steps = append(steps, setupStep{call: callPlan{build: (*callBuilder).buildProgramUpload, index: program}})
	}
	for token := range uint32(customToken) {
		steps = append(steps, setupStep{call: callPlan{build: (*callBuilder).buildAssetContract, index: token}})
	}
	for program := range uint32(walletProgram) {
		steps = append(steps, setupStep{call: callPlan{build: (*callBuilder).buildProgramInstance, index: program}, isFirstOfStep: program == 0})
	}
	return steps
}()

type setupStep struct {
	call          callPlan
	isFirstOfStep bool
}

// contractMix holds the contract calls, in 1,000. The farm has 89% of those in 41 public ledgers at protocols 20 to 30.
// The other kinds are raised, so that a short chain has them too. See journal/contract-generation.md.
var contractMix = transactionMix{
	{330, (*planner).planPlant},
	{320, (*planner).planWork},
	{70, (*planner).planHarvest},
	{50, (*planner).planWallet},
	{60, (*planner).planWalletTransfer},
	{20, func(p *planner) bool { return p.planWalletCall((*callBuilder).buildMint, p.drawTokenKind(dollarToken)) }},
	{10, func(p *planner) bool { return p.planWalletCall((*callBuilder).buildClawback, regulatedToken) }},
	{10, func(p *planner) bool { return p.planWalletCall((*callBuilder).buildBurn, p.drawTokenKind(dollarToken)) }},
	{30, func(p *planner) bool {
		return p.planWalletCall((*callBuilder).buildWithdrawal, p.random.Uint32N(regulatedToken))
	}},
	{30, func(p *planner) bool { return p.planTraderCall((*callBuilder).buildAccountTransfer) }},
	{55, func(p *planner) bool { return p.planTraderCall((*callBuilder).buildSwap) }},
	{14, (*planner).planExtension},
	{1, func(p *planner) bool { return p.setCall(callPlan{build: (*callBuilder).buildCodeUpload}) }},
}

// getCallProbability returns the probability that p.current, which fails or not, is a call. Over both cases it is
// the contract fraction. As on the public network, calls fail two thirds as often as all transactions, if that fraction allows it.
func (p *planner) getCallProbability() float64 {
	calls, failures := p.parameters.ContractFraction, p.parameters.FailedTxFraction
	// The conversion prevents a fused multiply-add, whose rounding differs between architectures.
	failedCalls := max(float64(calls*failures)*2/3, calls+failures-1)
	if p.current.fails {
		return failedCalls / failures
	}
	return (calls - failedCalls) / (1 - failures)
}

// planChannel sends a trader's script through an account that has no other transaction in the ledger.
// From protocol 20 on, consensus accepts one transaction of each source, so traders do that.
func (p *planner) planChannel() {
	transaction := &p.current
	if !transaction.script.acceptsChannel {
		return
	}
	if channel, found := p.lockCaller(); found {
		p.market.accounts[transaction.source.account-regulatorAccount].sequenceNumber--
		p.accounts[channel].sequenceNumber++
		transaction.channel = channel
		transaction.sequenceNumber = p.accounts[channel].sequenceNumber
	}
}

// planContractTransaction makes p.current a Soroban transaction, unless the contracts or a caller are not ready.
func (p *planner) planContractTransaction() bool {
	transaction, model := &p.current, &p.contracts
	isDeployed := model.setupCount == len(contractSetup)
	waitsForSetup := model.setupLedger == p.ledger && (isDeployed || contractSetup[model.setupCount].isFirstOfStep)
	if !p.market.isOpen() || waitsForSetup {
		return false
	}
	caller, found := p.lockCaller()
	if !found {
		return false
	}
	transaction.fails = transaction.fails && isDeployed
	p.setSource(caller)
	transaction.feeSource = transaction.source
	transaction.isFeeBump = p.random.IntN(100) < callFeeBumpPercent
	if transaction.isFeeBump {
		transaction.feeSource = party{account: relayAccount}
	} else {
		p.accounts[caller].balance -= maxCallFee
	}
	switch {
	case !isDeployed:
		p.setCall(contractSetup[model.setupCount].call)
		model.setupCount++
		model.setupLedger = p.ledger
	case transaction.fails && p.random.IntN(4) == 0:
		p.planTraderCall((*callBuilder).buildSwap)
	case transaction.fails:
		p.setCall(callPlan{build: (*callBuilder).buildPlant})
	case !p.planFromMix(contractMix):
		p.planPlant()
	}
	return true
}

// lockCaller reserves an account without signers, so that it has no other transaction in this ledger.
func (p *planner) lockCaller() (index uint32, found bool) {
	for range 4 * drawAttemptCount {
		index = p.random.Uint32N(uint32(min(len(p.accounts), maxCallerCount)))
		account := &p.accounts[index]
		if index >= assetCount && account.signerCount == 0 && account.usedIn != p.ledger && p.usePayer(index, maxCallFee+walletFunding) {
			account.lockedIn = p.ledger
			return index, true
		}
	}
	return 0, false
}

func (p *planner) setCall(call callPlan) bool {
	p.current.call = call
	return true
}

func (p *planner) planTraderCall(build func(*callBuilder, *callPlan)) bool {
	return p.setCall(callPlan{build: build, account: p.drawMaker(), trader: p.drawTaker()})
}

func (p *planner) planPlant() bool {
	p.contracts.plots[p.random.IntN(len(p.contracts.plots))] = plot{farmer: p.current.source.account, plantedIn: p.ledger}
	return p.setCall(callPlan{build: (*callBuilder).buildPlant})
}

// drawPlot returns a live plot of an earlier ledger, or nil.
func (p *planner) drawPlot() *plot {
	for range drawAttemptCount {
		drawn := &p.contracts.plots[p.random.IntN(len(p.contracts.plots))]
		if drawn.plantedIn != 0 && drawn.plantedIn < p.ledger && p.ledger < drawn.plantedIn+p.contracts.temporaryTTL {
			return drawn
		}
	}
	return nil
}

func (p *planner) planWork() bool {
	drawn := p.drawPlot()
	return drawn != nil && p.setCall(callPlan{build: (*callBuilder).buildWork, account: drawn.farmer, index: uint32(drawn.plantedIn)})
}

func (p *planner) planHarvest() bool {
	drawn := p.drawPlot()
	if drawn == nil {
		return false
	}
	p.setCall(callPlan{build: (*callBuilder).buildHarvest, account: drawn.farmer, trader: p.drawTaker(), index: uint32(drawn.plantedIn)})
	*drawn = plot{}
	return true
}

// planWallet creates and funds a wallet.
func (p *planner) planWallet() bool {
	index := uint32(len(p.contracts.wallets))
	p.contracts.wallets = append(p.contracts.wallets, wallet{liveUntil: p.ledger + p.contracts.persistentTTL - 1, changedIn: p.ledger})
	if index%tokenKindCount == lumenToken {
		p.accounts[p.current.source.account].balance -= walletFunding
	}
	return p.setCall(callPlan{build: (*callBuilder).buildWallet, wallets: [2]walletUse{{index: index}}})
}

func (p *planner) drawTokenKind(first uint32) uint32 {
	return first + p.random.Uint32N(tokenKindCount-first)
}

// drawWallet returns a wallet of a token that this ledger has neither created nor restored. Most are popular or recent.
func (p *planner) drawWallet(tokenKind uint32) (use walletUse, found bool) {
	count := uint32(len(p.contracts.wallets)) / tokenKindCount
	if count == 0 {
		return walletUse{}, false
	}
	rank := p.zipf.drawRank(p.random, int(count))
	switch choice := p.random.IntN(10); {
	case choice == 0:
		rank = p.random.Uint32N(count)
	case choice < 5:
		rank = count - 1 - rank
	}
	use.index = rank*tokenKindCount + tokenKind
	model := &p.contracts.wallets[use.index]
	use.hasExpired = model.liveUntil < p.ledger
	return use, model.changedIn != p.ledger
}

// setWalletCall plans a call that extends the TTLs of wallets. If one has expired, the call restores
// it, or a RestoreFootprint replaces the call, or the call fails because it does neither.
func (p *planner) setWalletCall(call callPlan, wallets ...walletUse) bool {
	copy(call.wallets[:], wallets)
	for index, use := range wallets {
		if !use.hasExpired {
			continue
		}
		switch choice := p.random.IntN(10); {
		case choice == 0:
			call.wallets[0].hasExpired = false
			call.wallets[1].hasExpired = false
			return p.setCall(call)
		case choice < 4 || p.protocol < contractsim.ProtocolHotArchive:
			call = callPlan{build: (*callBuilder).buildRestoration, wallets: [2]walletUse{use}}
			wallets = wallets[index : index+1]
		}
		break
	}
	for _, use := range wallets {
		model := &p.contracts.wallets[use.index]
		if use.hasExpired {
			model.changedIn = p.ledger
		}
		if model.liveUntil < p.ledger+p.contracts.persistentTTL/2 {
			model.liveUntil = p.ledger + p.contracts.persistentTTL - 1
		}
	}
	return p.setCall(call)
}

func (p *planner) planWalletCall(build func(*callBuilder, *callPlan), tokenKind uint32) bool {
	use, found := p.drawWallet(tokenKind)
	return found && p.setWalletCall(callPlan{build: build, trader: p.drawTaker()}, use)
}

func (p *planner) planWalletTransfer() bool {
	tokenKind := p.drawTokenKind(lumenToken)
	from, hasSender := p.drawWallet(tokenKind)
	to, hasRecipient := p.drawWallet(tokenKind)
	return hasSender && hasRecipient && from != to && p.setWalletCall(callPlan{build: (*callBuilder).buildWalletTransfer}, from, to)
}

// planExtension plans an ExtendFootprintTTL of a live wallet.
func (p *planner) planExtension() bool {
	use, found := p.drawWallet(p.drawTokenKind(lumenToken))
	if !found || use.hasExpired {
		return false
	}
	model := &p.contracts.wallets[use.index]
	model.liveUntil = max(model.liveUntil, p.ledger+chain.Sequence(getExtendedTTL(uint32(p.contracts.persistentTTL))))
	return p.setCall(callPlan{build: (*callBuilder).buildExtension, wallets: [2]walletUse{use}})
}
