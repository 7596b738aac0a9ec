package checker

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stellar/go-stellar-sdk/network"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/chain"
)

const (
	kindPastBalance = "past_balance"

	benchmarkPageTransactions = 200
	benchmarkPageHistory      = 50
	benchmarkPageLedgers      = 10
	// balanceCheckpointCount is how many checkpoints past balances are read at.
	// The check reads the whole state of the reference at each.
	balanceCheckpointCount = 6
)

// BenchmarkMix lists kinds of request with their rates, as shares of BenchmarkOptions.PerSecond.
type BenchmarkMix []struct {
	kind  string
	share float64
}

// BenchmarkMixes has each mix by name. The methods of "rpc" make up the rate, and past balances are sent in addition.
var BenchmarkMixes = map[string]BenchmarkMix{
	"rpc":  {{rpc.GetTransactionMethodName, 0.75}, {rpc.GetTransactionsMethodName, 0.19}, {rpc.GetLedgersMethodName, 0.06}, {kindPastBalance, 0.05}},
	"rest": {{kindTransaction, 0.7}, {kindLedger, 0.2}, {kindAccountHistory, 0.08}, {kindArchiveFile, 0.02}},
}

// benchmarkKey identifies a distinct request by a transaction: its hash, its ledger or its source account.
type benchmarkKey struct {
	kind    string
	ordinal uint64 // among all transactions of the chain
}

type benchmarkRequest struct {
	benchmarkKey
	sample transactionSample // for a past balance, its ledger is the one to read at
	path   string
	body   []byte
	// checked is the reply that was decoded and compared with the reference.
	checked *Operation
}

// scheduledRequest is one sending of a request.
type scheduledRequest struct {
	*benchmarkRequest
	offset time.Duration // from the start of the warm-up
	// The fields below are set when the request ends.
	latency      time.Duration
	attemptCount int
	operation    *Operation // of the last attempt
}

// planBenchmark returns the requests in the order of their times, and the distinct ones among them.
func planBenchmark(ctx context.Context, options *BenchmarkOptions, watermark chain.Sequence) ([]scheduledRequest, []*benchmarkRequest, error) {
	// ends[i] is the number of transactions up to checkpoint index i.
	var ends []uint64
	var total uint64
	for _, count := range options.TransactionCounts[:min(len(options.TransactionCounts), int(watermark+1)/chain.CheckpointLedgers)] {
		total += count
		ends = append(ends, total)
	}
	if total == 0 {
		return nil, nil, fmt.Errorf("the checkpoints up to the watermark %d have no transactions to query", watermark)
	}
	findCheckpointIndex := func(ordinal uint64) int {
		index, _ := slices.BinarySearch(ends, ordinal+1)
		return index
	}

	random := rand.New(rand.NewPCG(options.Seed, 0))
	drawRank := func() uint64 { return random.Uint64N(total) }
	if options.Zipf > 0 {
		drawRank = rand.NewZipf(random, options.Zipf, 1, total-1).Uint64
	}
	var schedule []scheduledRequest
	var distinct []*benchmarkRequest
	byKey, byCheckpoint := map[benchmarkKey]*benchmarkRequest{}, map[int][]*benchmarkRequest{}
	for _, part := range options.Mix {
		// Arrivals are a Poisson process. Each kind has its own popular keys, which do not depend on the seed.
		drawGap := func() time.Duration {
			return time.Duration(random.ExpFloat64() / (part.share * options.PerSecond) * float64(time.Second))
		}
		for offset := drawGap(); offset < options.Warmup+options.Duration; offset += drawGap() {
			key := benchmarkKey{part.kind, xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(part.kind), drawRank())) % total}
			request := byKey[key]
			if request == nil {
				request = &benchmarkRequest{benchmarkKey: key}
				index := findCheckpointIndex(key.ordinal)
				byKey[key], byCheckpoint[index], distinct = request, append(byCheckpoint[index], request), append(distinct, request)
			}
			schedule = append(schedule, scheduledRequest{benchmarkRequest: request, offset: offset})
		}
	}
	slices.SortFunc(schedule, func(a, b scheduledRequest) int { return int(a.offset - b.offset) })

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, requests := range byCheckpoint {
		group.Go(func() error {
			records, err := readRecords[xdr.TransactionHistoryEntry](ctx, options.Reference, getCheckpointPath("transactions", getCheckpoint(index)))
			if err != nil {
				return err
			}
			for _, request := range requests {
				if request.sample, err = findSample(records, request.ordinal-(ends[index]-options.TransactionCounts[index]), options.Reference.Passphrase); err != nil {
					return fmt.Errorf("reference checkpoint %d: %w", getCheckpoint(index), err)
				}
				if request.kind == kindPastBalance {
					part := request.ordinal * balanceCheckpointCount / total
					request.sample.ledger = getCheckpoint(findCheckpointIndex(max(request.ordinal, max((part+1)*total/balanceCheckpointCount, 1)-1)))
				}
				request.format()
			}
			return ctx.Err()
		})
	}
	return schedule, distinct, group.Wait()
}

func getCheckpoint(index int) chain.Sequence {
	return chain.Sequence((index+1)*chain.CheckpointLedgers - 1)
}

// findSample returns the transaction at index among those of records.
func findSample(records []xdr.TransactionHistoryEntry, index uint64, passphrase string) (transactionSample, error) {
	for _, record := range records {
		envelopes := generator.ListEnvelopes(&record)
		if count := uint64(len(envelopes)); index >= count {
			index -= count
			continue
		}
		envelope := envelopes[index]
		hash, err := network.HashTransactionInEnvelope(envelope, passphrase)
		return transactionSample{hash, chain.Sequence(record.LedgerSeq), envelope.SourceAccount().ToAccountId().Address()}, err
	}
	return transactionSample{}, fmt.Errorf("its transactions file lacks at least %d transactions of the manifest", index+1)
}

func (r *benchmarkRequest) format() {
	r.path = "/rpc"
	switch start := uint32(r.sample.ledger); r.kind {
	case rpc.GetTransactionMethodName:
		r.body = encodeRPCRequest(r.kind, rpc.GetTransactionRequest{Hash: r.sample.hash.String()})
	case rpc.GetTransactionsMethodName:
		r.body = encodeRPCRequest(r.kind, rpc.GetTransactionsRequest{StartLedger: start, Pagination: &rpc.LedgerPaginationOptions{Limit: benchmarkPageTransactions}})
	case rpc.GetLedgersMethodName:
		r.body = encodeRPCRequest(r.kind, rpc.GetLedgersRequest{StartLedger: start, Pagination: &rpc.LedgerPaginationOptions{Limit: benchmarkPageLedgers}})
	case kindTransaction:
		r.path = "/v1/transactions/" + r.sample.hash.String()
	case kindLedger:
		r.path = fmt.Sprintf("/v1/ledgers/%d", start)
	case kindAccountHistory:
		r.path = fmt.Sprintf("/v1/accounts/%s/transactions?from=%d&limit=%d", r.sample.source, start, benchmarkPageHistory)
	case kindArchiveFile:
		r.path = "/archive/" + getCheckpointPath("transactions", r.sample.ledger.Checkpoint())
	default:
		r.path = fmt.Sprintf("/v1/accounts/%s?ledger=%d", r.sample.source, start)
	}
}

// sendAndDecode sends the same request as path and body, and returns the claims of its reply.
func (r *benchmarkRequest) sendAndDecode(c client, ctx context.Context) *Operation {
	switch r.kind {
	case rpc.GetTransactionMethodName:
		return c.callGetTransaction(ctx, r.sample)
	case rpc.GetTransactionsMethodName:
		return c.callGetTransactions(ctx, r.sample.ledger, benchmarkPageTransactions)
	case rpc.GetLedgersMethodName:
		return c.callGetLedgers(ctx, r.sample.ledger, benchmarkPageLedgers)
	case kindTransaction:
		return c.getTransaction(ctx, r.sample)
	case kindLedger:
		operation := c.getLedger(ctx, r.sample.ledger)
		// Only sim check, which reads every ledger, can compute a content digest.
		operation.Claims = slices.DeleteFunc(operation.Claims, func(claim Claim) bool { return claim.Subject == subjectContentDigest })
		return operation
	case kindAccountHistory:
		operation, _ := c.getHistoryPage(ctx, r.path, r.sample, unbounded, benchmarkPageHistory)
		return operation
	case kindArchiveFile:
		return c.getArchiveFile(ctx, strings.TrimPrefix(r.path, "/archive/"), r.sample.ledger.Checkpoint())
	default:
		return c.getBalances(ctx, r.path, r.sample.source, r.sample.ledger)
	}
}
