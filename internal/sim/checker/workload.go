package checker

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/chain"
)

const (
	sampledCheckpoints   = 256
	samplesPerCheckpoint = 16
)

type accountSample struct {
	address string
	ledger  chain.Sequence // a checkpoint at which the reference has its entry
}

// Workload draws requests to every endpoint from a sample of the reference. It is not safe for concurrent use.
type Workload struct {
	passphrase   string
	hasMeta      bool
	random       *rand.Rand
	transactions []transactionSample // by ascending ledger
	accounts     []accountSample
	// cumulativeWeights is the Zipf distribution over ranks, and rankedKeys gives each rank a fixed random key.
	cumulativeWeights []float64
	rankedKeys        []uint32
	applications      *applications
}

// NewWorkload samples the reference up to lastCheckpoint. zipf is the skew of key popularity.
func NewWorkload(ctx context.Context, reference *Reference, lastCheckpoint chain.Sequence, zipf float64, seed int64) (*Workload, error) {
	checkpointCount := lastCheckpoint.CheckpointIndex() + 1
	count := min(checkpointCount, sampledCheckpoints)
	transactions, accounts := make([][]transactionSample, count), make([][]accountSample, count)
	subjects := make([]subjectSample, count)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		checkpoint := chain.Sequence((index+1)*checkpointCount/count*chain.CheckpointLedgers - 1)
		group.Go(func() (err error) {
			transactions[index], accounts[index], err = sampleCheckpoint(ctx, reference, checkpoint, &subjects[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("sample the reference: %w", err)
	}
	w := &Workload{
		passphrase: reference.Passphrase, hasMeta: !reference.HasNoMeta, random: rand.New(rand.NewPCG(uint64(seed), 0)),
		transactions: slices.Concat(transactions...), accounts: slices.Concat(accounts...),
	}
	w.applications = newApplications(w, subjects, checkpointCount, seed)
	sum := 0.0
	for rank := range sampledCheckpoints * samplesPerCheckpoint {
		sum += math.Pow(float64(rank+1), -zipf)
		w.cumulativeWeights, w.rankedKeys = append(w.cumulativeWeights, sum), append(w.rankedKeys, w.random.Uint32())
	}
	return w, nil
}

// sampleCheckpoint also fills subjects.
func sampleCheckpoint(ctx context.Context, reference *Reference, checkpoint chain.Sequence, subjects *subjectSample,
) ([]transactionSample, []accountSample, error) {
	records, err := readRecords[xdr.TransactionHistoryEntry](ctx, reference, getCheckpointPath("transactions", checkpoint))
	if err != nil {
		return nil, nil, err
	}
	var transactions []transactionSample
	step := 1 + len(records)/samplesPerCheckpoint
	for index := 0; index < len(records); index += step {
		envelopes := generator.ListEnvelopes(&records[index])
		subjects.transactionCount += step * len(envelopes)
		for _, envelope := range envelopes[max(len(envelopes)-samplesPerCheckpoint, 0):] {
			subjects.addEnvelope(&envelope)
		}
		for _, envelope := range envelopes[max(len(envelopes)-1, 0):] { // From protocol 20 on, that is a contract call if there is any.
			hash, err := network.HashTransactionInEnvelope(envelope, reference.Passphrase)
			if err != nil {
				return nil, nil, err
			}
			transactions = append(transactions, transactionSample{hash, chain.Sequence(records[index].LedgerSeq), envelope.SourceAccount().ToAccountId().Address()})
		}
	}
	entries, err := reference.readRecentAccounts(ctx, checkpoint)
	var accounts []accountSample
	for _, address := range slices.Sorted(maps.Keys(entries))[:min(len(entries), samplesPerCheckpoint)] {
		accounts = append(accounts, accountSample{address, checkpoint})
	}
	return transactions, accounts, err
}

// drawIndex returns a Zipf-distributed index below count.
func (w *Workload) drawIndex(count int) int {
	rank, _ := slices.BinarySearch(w.cumulativeWeights, w.random.Float64()*w.cumulativeWeights[len(w.cumulativeWeights)-1])
	return int(w.rankedKeys[rank] % uint32(count))
}

// drawLedger returns a ledger next to the watermark, where a stale reply shows, or a popular one below it.
func (w *Workload) drawLedger(watermark chain.Sequence) chain.Sequence {
	if watermark < 2 || w.random.IntN(2) == 0 {
		return max(watermark+chain.Sequence(w.random.IntN(3)), 2) - chain.Sequence(w.random.IntN(2))
	}
	return 1 + chain.Sequence(w.drawIndex(int(watermark)))
}

// drawTransaction returns a transaction next to the watermark or a popular one.
func (w *Workload) drawTransaction(watermark chain.Sequence) transactionSample {
	if w.random.IntN(3) > 0 {
		return w.transactions[w.drawIndex(len(w.transactions))]
	}
	index, _ := slices.BinarySearchFunc(w.transactions, watermark+1, func(sample transactionSample, ledger chain.Sequence) int {
		return cmp.Compare(sample.ledger, ledger)
	})
	return w.transactions[min(max(index-w.random.IntN(2), 0), len(w.transactions)-1)]
}

// listLaterSamples returns first, and the samples of its source in later ledgers.
func (w *Workload) listLaterSamples(first transactionSample) []transactionSample {
	samples := []transactionSample{first}
	for _, sample := range w.transactions {
		if sample.ledger > first.ledger && sample.source == first.source {
			samples = append(samples, sample)
		}
	}
	return samples
}

// request performs one operation.
type request func(client, context.Context) *Operation

// drawRequest returns the next request, given the highest watermark that a reply has shown.
func (w *Workload) drawRequest(watermark chain.Sequence) request {
	ledger := w.drawLedger(watermark)
	var absent transactionSample
	binary.BigEndian.PutUint64(absent.hash[:], w.random.Uint64())
	category := checkpointCategories[w.random.IntN(len(checkpointCategories))]
	probePath := probePaths[w.random.IntN(len(probePaths))]
	getLedger := func(c client, ctx context.Context) *Operation { return c.getLedger(ctx, ledger) }
	// A request that is listed twice is drawn twice as often.
	requests := []request{
		getLedger, getLedger, getLedger, requestStatus, client.getArchiveRoot, client.callGetHealth, client.callGetLatestLedger,
		func(c client, ctx context.Context) *Operation { return c.callGetNetwork(ctx, w.passphrase) },
		func(c client, ctx context.Context) *Operation { return c.getProbe(ctx, probePath) },
		func(c client, ctx context.Context) *Operation { return c.getTransaction(ctx, absent) },
		func(c client, ctx context.Context) *Operation {
			return c.getArchiveFile(ctx, getCheckpointPath(category, ledger.Checkpoint()), ledger.Checkpoint())
		},
	}
	if w.hasMeta {
		requests = append(requests, func(c client, ctx context.Context) *Operation { return c.callGetLedgers(ctx, ledger, 10) })
	}
	if len(w.transactions) > 0 {
		sample := w.drawTransaction(watermark)
		getTransaction := func(c client, ctx context.Context) *Operation { return c.getTransaction(ctx, sample) }
		callGetTransaction := func(c client, ctx context.Context) *Operation { return c.callGetTransaction(ctx, sample) }
		requests = append(requests, getTransaction, getTransaction, getTransaction,
			func(c client, ctx context.Context) *Operation { return c.getAccountHistory(ctx, sample) })
		if sample.ledger < watermark {
			requests = append(requests, func(c client, ctx context.Context) *Operation {
				return c.getLaterHistory(ctx, w.listLaterSamples(sample), watermark)
			})
		}
		if w.hasMeta {
			requests = append(requests, callGetTransaction, callGetTransaction,
				func(c client, ctx context.Context) *Operation { return c.callGetTransactions(ctx, sample.ledger, 20) })
		}
	}
	if len(w.accounts) > 0 && w.hasMeta {
		sample := w.accounts[w.drawIndex(len(w.accounts))]
		requests = append(requests,
			func(c client, ctx context.Context) *Operation {
				return c.getAccount(ctx, sample.address, sample.ledger)
			},
			func(c client, ctx context.Context) *Operation { return c.getAccount(ctx, sample.address, 0) },
			func(c client, ctx context.Context) *Operation { return c.callGetLedgerEntries(ctx, sample.address) })
	}
	return requests[w.random.IntN(len(requests))]
}

func requestStatus(c client, ctx context.Context) *Operation {
	operation, _ := c.getStatus(ctx)
	return operation
}
