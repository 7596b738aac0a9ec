package generator

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/contractsim"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
)

// planner decides the transactions of consecutive ledgers. Its output is a
// function of the chain parameters and the fork ledger alone. It uses neither
// keys nor ledger hashes, so it runs ahead of signing and closing, and it
// reaches any ledger of an existing chain quickly by planning again.
type planner struct {
	population
	parameters scenario.Chain
	forkLedger chain.Sequence // 0 for the true chain
	source     *rand.PCG
	// accountsPerTransaction is the creation rate that reaches parameters.Accounts.
	accountsPerTransaction float64
	transactionCount       int
	current                transactionPlan
	protocol               uint32
	closeTime              uint64
	market                 market // used only by the public mix
	contracts              contractModel
}

// newPlanner returns a planner whose next ledger follows genesis.
func newPlanner(parameters scenario.Chain, forkLedger chain.Sequence) *planner {
	source := rand.NewPCG(uint64(parameters.Seed), 0)
	archival := getArchivalSettings(&parameters)
	return &planner{
		contracts: contractModel{
			temporaryTTL: chain.Sequence(archival.MinTemporaryTtl), persistentTTL: chain.Sequence(archival.MinPersistentTtl),
		},
		population: population{
			random:   rand.New(source),
			zipf:     newZipfTable(parameters.Zipf),
			ledger:   1,
			accounts: []account{rootAccount: {exists: true, balance: totalCoins}},
		},
		parameters: parameters,
		forkLedger: forkLedger,
		source:     source,
		// The target is reached at 95% of the expected load, which leaves room for variance.
		accountsPerTransaction: float64(parameters.Accounts) / max(1, 0.95*sumLoad(parameters, 1, parameters.Ledgers)),
	}
}

// sumLoad returns the expected transaction count of the ledgers from first to last.
func sumLoad(parameters scenario.Chain, first, last chain.Sequence) float64 {
	total := 0.0
	for sequence := first; sequence <= last; sequence++ {
		total += parameters.GetMeanLoad(sequence)
	}
	return total
}

// getMaxSetSize returns a maxTxSetSize at which no planned set is surge priced.
func getMaxSetSize(parameters scenario.Chain) uint32 {
	peak := 0.0
	for _, point := range parameters.Load {
		peak = max(peak, point[1])
	}
	operationCount := uint32(maxOperationCount)
	if parameters.Mix == scenario.MixPublic {
		operationCount = xdr.MaxOpsPerTx
	}
	return max(1000, 100+(operationCount+1)*2*uint32(math.Ceil(peak)))
}

// planLedger plans the next ledger.
func (p *planner) planLedger() ledgerPlan {
	plan := p.startLedger()
	plan.transactions = make([]transactionPlan, p.drawTransactionCount())
	for index := range plan.transactions {
		p.planTransaction()
		plan.transactions[index] = p.current
		plan.transactions[index].operations = slices.Clone(p.current.operations)
	}
	return plan
}

// skipLedger has the effect of planLedger on p without building the plan, and returns the number of transactions.
func (p *planner) skipLedger() int {
	p.startLedger()
	count := p.drawTransactionCount()
	for range count {
		p.planTransaction()
	}
	return count
}

func (p *planner) startLedger() ledgerPlan {
	p.advanceLedger()
	closeTime := firstCloseTime + closeIntervalSeconds*uint64(p.ledger) + p.random.Uint64N(2)
	if p.ledger == p.forkLedger {
		p.source.Seed(uint64(p.parameters.Seed), uint64(p.forkLedger))
		closeTime += 2 // the fork differs here even if both ledgers are empty
	}
	p.protocol, p.closeTime = p.parameters.GetProtocolAfter(p.ledger-1), closeTime
	p.market.startLedger(p.ledger)
	return ledgerPlan{sequence: p.ledger, closeTime: closeTime, protocol: p.protocol}
}

// drawTransactionCount varies the mean load by a triangular factor between 0.5
// and 1.5, and rounds the result up or down so that the mean is preserved.
func (p *planner) drawTransactionCount() int {
	if p.ledger <= upgradeLedger {
		return 0 // these execute under protocol 0
	}
	const unit = 1 << 16
	mean := uint64(p.parameters.GetMeanLoad(p.ledger) * unit * unit)
	factor := unit/2 + p.random.Uint64N(unit/2) + p.random.Uint64N(unit/2)
	return int((mean*factor/unit + p.random.Uint64N(unit*unit)) / (unit * unit))
}

// transactionMix lists kinds of transactions with their weights. A function returns
// false, without planning anything, if no account is eligible or the protocol lacks the kind.
type transactionMix []struct {
	weight int
	plan   func(*planner) bool
}

// paymentsMix holds the successful transactions of scenario.MixPayments, other than the creation of new accounts.
var paymentsMix = transactionMix{
	{540, (*planner).planNativePayments},
	{240, (*planner).planCreditPayment},
	{60, (*planner).planTrustLine},
	{10, (*planner).planTrustLineRemoval},
	{60, (*planner).planDataEntry},
	{15, (*planner).planHomeDomain},
	{30, (*planner).planSigners},
	{20, (*planner).planSequenceBump},
	{13, (*planner).planMerge},
	{12, (*planner).planRecreation},
}

// The share of transactions whose fee another account pays.
const (
	paymentsFeeBumpPercent = 5
	publicFeeBumpPercent   = 2
	recentFeeBumpPercent   = 6 // of the public mix from protocol 20
)

// planTransaction plans one transaction into p.current.
func (p *planner) planTransaction() {
	p.transactionCount++
	transaction := &p.current
	*transaction = transactionPlan{
		operations: transaction.operations[:0],
		variation:  p.random.Uint64(),
		feeRate:    baseFee << p.random.UintN(4),
		fails:      p.random.Float64() < p.parameters.FailedTxFraction,
	}
	hasContracts := p.protocol >= contractsim.ProtocolContracts
	if hasContracts && p.random.Float64() < p.getCallProbability() && p.planContractTransaction() {
		return
	}
	feeBumpPercent := paymentsFeeBumpPercent
	switch {
	case p.parameters.Mix == scenario.MixPublic && hasContracts:
		feeBumpPercent = recentFeeBumpPercent
		p.planPublicTransaction()
		p.planChannel()
	case p.parameters.Mix == scenario.MixPublic:
		feeBumpPercent = publicFeeBumpPercent
		p.planPublicTransaction()
	case transaction.fails:
		p.planFailure()
	case !p.planCreations() && !p.planFromMix(paymentsMix):
		p.planNativePayments()
	}
	transaction.feeSource = transaction.getSender()
	if p.random.IntN(100) < feeBumpPercent && p.protocol >= protocolFeeBumps {
		transaction.isFeeBump = true
		transaction.feeSource = p.getParty(p.drawPayer(0))
	}
	if payer := transaction.feeSource.account; payer < oneTimeAccount {
		// A script's length is decided later, so its bid is bounded by that of the longest transaction.
		p.accounts[payer].balance -= transaction.getFeeBid(cmp.Or(len(transaction.operations), xdr.MaxOpsPerTx))
	}
}

func (p *planner) planFromMix(mix transactionMix) bool {
	totalWeight := 0
	for _, kind := range mix {
		totalWeight += kind.weight
	}
	point := p.random.IntN(totalWeight)
	for _, kind := range mix {
		if point -= kind.weight; point < 0 {
			return kind.plan(p)
		}
	}
	return false
}

// setSource makes an account the source of p.current and consumes a sequence
// number. The pointer is valid until an account is appended.
func (p *planner) setSource(index uint32) *account {
	account := &p.accounts[index]
	account.sequenceNumber++
	p.current.source = p.getParty(index)
	p.current.sequenceNumber = account.sequenceNumber
	return account
}

func (p *planner) addOperation(operation operationPlan) {
	p.current.operations = append(p.current.operations, operation)
}

// drawAmount returns a positive amount, roughly log-uniform up to 1000 units.
func (p *planner) drawAmount() int64 {
	amount := 1 + p.random.Int64N(1000)
	for range p.random.IntN(8) {
		amount *= 10
	}
	return amount
}
