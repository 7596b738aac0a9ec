package checker

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

const (
	// firstClosedLedger is the first ledger of Horizon's history and of a statement.
	firstClosedLedger chain.Sequence = 2
	// maxScannedTransactions is the largest chain that gets requests for pages and reports. Their chainScan is in memory.
	maxScannedTransactions = 500_000
	// maxRequestedAccounts bounds the accounts whose history that scan keeps.
	maxRequestedAccounts = 24
	// maxStatementLedgers is the longest range of a statement.
	maxStatementLedgers = 256
	// The applications send a share of the workload's rate in addition, up to a limit.
	applicationRateShare     = 0.25
	maxApplicationsPerSecond = 10
)

// subjectSample is what the sampled transactions name. An element is repeated for each mention.
type subjectSample struct {
	// assets are issued. contracts are those of assets and of tokens, and tokenHolders the addresses in their calls.
	assets, contracts, tokenHolders []string
	// transactionCount estimates the transactions of the sampled checkpoints.
	transactionCount int
}

func (s *subjectSample) addEnvelope(envelope *xdr.TransactionEnvelope) {
	for _, operation := range envelope.Operations() {
		switch body := operation.Body; body.Type {
		case xdr.OperationTypePayment:
			s.addAsset(body.PaymentOp.Asset)
		case xdr.OperationTypeManageSellOffer:
			s.addAsset(body.ManageSellOfferOp.Selling)
		case xdr.OperationTypeCreateClaimableBalance:
			s.addAsset(body.CreateClaimableBalanceOp.Asset)
		case xdr.OperationTypeInvokeHostFunction:
			s.addCall(body.InvokeHostFunctionOp.HostFunction.InvokeContract)
		}
	}
}

func (s *subjectSample) addAsset(asset xdr.Asset) {
	if !asset.IsNative() {
		s.assets = append(s.assets, asset.StringCanonical())
	}
}

func (s *subjectSample) addCall(call *xdr.InvokeContractArgs) {
	if call == nil || !slices.Contains([]xdr.ScSymbol{"transfer", "mint", "burn", "clawback"}, call.FunctionName) {
		return
	}
	s.contracts = append(s.contracts, formatHolder(xdr.ScVal{Address: &call.ContractAddress}))
	for _, argument := range call.Args {
		if holder := formatHolder(argument); holder != "" {
			s.tokenHolders = append(s.tokenHolders, holder)
		}
	}
}

// applications draws the requests of a program that uses Horizon's API and of an auditor. It has its own
// random stream, so it does not change the requests of its Workload. It is not safe for concurrent use.
type applications struct {
	subjectSample
	random       *rand.Rand
	hasMeta      bool
	transactions []transactionSample
	// accounts is empty if the chain is too large for a scan.
	accounts []string
}

// newApplications takes the samples of some of checkpointCount checkpoints.
func newApplications(workload *Workload, samples []subjectSample, checkpointCount int, seed int64) *applications {
	a := &applications{random: rand.New(rand.NewPCG(uint64(seed), 1)), hasMeta: workload.hasMeta, transactions: workload.transactions}
	for _, sample := range samples {
		a.assets = append(a.assets, sample.assets...)
		a.contracts = append(a.contracts, sample.contracts...)
		a.tokenHolders = append(a.tokenHolders, sample.tokenHolders...)
		a.transactionCount += sample.transactionCount
	}
	nativeContract := computeAssetContract("native", workload.passphrase) // Its holders are refused.
	a.contracts = slices.DeleteFunc(a.contracts, func(contract string) bool { return contract == nativeContract })
	isScanned := len(a.transactions) > 0 && a.transactionCount*checkpointCount/len(samples) <= maxScannedTransactions
	for isScanned && len(a.accounts) < maxRequestedAccounts {
		a.accounts = append(a.accounts, drawElement(a.random, a.transactions).source)
	}
	return a
}

func drawElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// session is the requests of one user, of which the first goes to clients[index]. It passes each operation to record.
type session func(ctx context.Context, clients []client, index int, record func(*Operation))

func newSession(single request) session {
	return func(ctx context.Context, clients []client, index int, record func(*Operation)) {
		record(single(clients[index], ctx))
	}
}

// drawSession returns the next session, given the highest watermark that a reply has shown.
func (a *applications) drawSession(watermark chain.Sequence) session {
	if !a.hasMeta {
		return newSession(client.getWatermark)
	}
	watermark = max(watermark, firstClosedLedger)
	switch variant := a.random.IntN(10); {
	case variant < 4 || len(a.accounts) == 0:
		return newSession(a.drawLookup(watermark))
	case variant < 7:
		page := a.drawPage(watermark)
		return newSession(func(c client, ctx context.Context) *Operation { return c.getHorizonPage(ctx, page) })
	case variant < 8:
		account := drawElement(a.random, a.accounts)
		return newSession(func(c client, ctx context.Context) *Operation { return c.getHorizonAccount(ctx, account) })
	}
	return newReportReader(a.drawReport(watermark), drawElement(a.random, []int{20, 200, 1000})).readPages
}

// drawLookup returns a request that is likely to meet the end of history, and that needs no scan.
func (a *applications) drawLookup(watermark chain.Sequence) request {
	sequence := watermark + chain.Sequence(a.random.IntN(3))
	var sample transactionSample
	binary.BigEndian.PutUint64(sample.hash[:], a.random.Uint64())
	if len(a.transactions) > 0 && a.random.IntN(2) == 0 {
		sample = drawElement(a.random, a.transactions)
	}
	return drawElement(a.random, []request{
		client.getWatermark, client.getHorizonHealth,
		func(c client, ctx context.Context) *Operation { return c.getHorizonLedger(ctx, sequence) },
		func(c client, ctx context.Context) *Operation { return c.getHorizonTransaction(ctx, sample) },
	})
}

// drawLedger returns one of the last stitched ledgers, or any.
func (a *applications) drawLedger(watermark chain.Sequence) chain.Sequence {
	count := int(watermark - firstClosedLedger + 1)
	return watermark - chain.Sequence(a.random.IntN(min(count, drawElement(a.random, []int{4, count}))))
}

func (a *applications) drawPage(watermark chain.Sequence) Page {
	account := drawElement(a.random, a.accounts)
	page := Page{IsDescending: a.random.IntN(2) == 0, Limit: drawElement(a.random, []int{1, 5, 20})}
	page.RecordList = drawElement(a.random, []RecordList{
		{collectionLedgers, ""}, {collectionTransactions, ""}, {collectionOperations, ""}, {collectionPayments, ""},
		{collectionPayments, account}, {collectionPayments, account},
	})
	// As in Horizon, a descending cursor at the start of history is an error.
	if ledger := a.drawLedger(watermark); !page.IsDescending || ledger > firstClosedLedger && a.random.IntN(2) == 0 {
		page.Cursor = toid.New(int32(ledger), a.random.Int32N(3), 0).ToInt64()
	}
	return page
}

func (a *applications) drawReport(watermark chain.Sequence) Report {
	last := a.drawLedger(watermark)
	first := last - chain.Sequence(a.random.IntN(min(int(last-firstClosedLedger+1), maxStatementLedgers)))
	reports := []Report{{Kind: kindStatement, Subject: drawElement(a.random, a.accounts), First: first, Last: last}}
	if a.random.IntN(4) == 0 {
		last = 0
	}
	if len(a.assets) > 0 {
		asset := drawElement(a.random, a.assets)
		reports = append(reports, Report{Kind: kindHolders, Subject: asset, Last: last}, Report{Kind: kindSupply, Subject: asset, Last: last})
	}
	if len(a.contracts) > 0 {
		reports = append(reports, Report{Kind: kindHolders, Subject: drawElement(a.random, a.contracts), Last: last},
			Report{Kind: kindTokens, Subject: drawElement(a.random, a.tokenHolders), Last: last})
	}
	return drawElement(a.random, reports)
}
