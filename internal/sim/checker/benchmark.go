package checker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/creachadair/jrpc2"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
)

const (
	// A request of the benchmark that gets no answer is sent again, to the next endpoint.
	maxBenchmarkAttempts = 5
	benchmarkRetryDelay  = 5 * time.Millisecond
	// maxBenchmarkConcurrency bounds the sockets under overload. The wait for a slot counts as latency.
	maxBenchmarkConcurrency = 2048
)

// BenchmarkOptions describes the load of RunBenchmark.
type BenchmarkOptions struct {
	Reference *Reference
	// TransactionCounts has one element for each checkpoint of the reference.
	TransactionCounts []uint64
	Endpoints         []string
	Mix               BenchmarkMix
	PerSecond         float64 // must be positive
	// Zipf is the skew of popularity over all transactions: above 1, or 0 for uniform keys.
	Zipf float64
	Seed uint64
	// The requests of Warmup are checked but not timed. Those of Duration follow.
	Warmup, Duration time.Duration
	// ReportPhase receives a line at the start of each phase.
	ReportPhase func(description string)
}

// BenchmarkLatency describes the timed requests of one kind. Latency runs from
// a request's scheduled time to the last byte of its reply, retries included.
type BenchmarkLatency struct {
	Kind             string  `json:"kind"`
	RequestCount     int     `json:"requests"`
	RetriedCount     int     `json:"retried"`
	MeanReplyBytes   int64   `json:"mean_reply_bytes"`
	P50Milliseconds  float64 `json:"p50_ms"`
	P99Milliseconds  float64 `json:"p99_ms"`
	P999Milliseconds float64 `json:"p999_ms"`
	MaxMilliseconds  float64 `json:"max_ms"`
}

// BenchmarkReport is the result of RunBenchmark. A request without an answer is a violation.
type BenchmarkReport struct {
	Watermark  chain.Sequence     `json:"watermark"`
	Latencies  []BenchmarkLatency `json:"latencies"`
	Violations []Violation        `json:"violations"`
}

// RunBenchmark sends requests on a schedule that does not wait for replies, to
// a node whose watermark does not move. While it measures, it only hashes each
// reply, because decoding costs the client several times the node's work. It
// then sends each distinct request again, compares that reply with the
// reference, and requires every earlier reply to have had the same hash.
func RunBenchmark(ctx context.Context, options BenchmarkOptions) (*BenchmarkReport, error) {
	f := &finalCheck{Options: Options{Reference: options.Reference}}
	f.clients = newClients(options.Endpoints, time.Minute, options.Reference.HasNoMeta)
	defer f.clients[0].http.CloseIdleConnections()
	var err error
	if f.watermark, err = readWatermark(ctx, f.clients[0]); err != nil {
		return nil, err
	}
	options.ReportPhase("Reading keys from the reference")
	schedule, distinct, err := planBenchmark(ctx, &options, f.watermark)
	if err != nil {
		return nil, err
	}
	runtime.GC() // the planner's garbage must not delay the client
	options.ReportPhase(fmt.Sprintf("Sending %d requests", len(schedule)))
	sendSchedule(ctx, f.clients, schedule)

	options.ReportPhase(fmt.Sprintf("Checking the replies to %d distinct requests", len(distinct)))
	if err := f.checkRequests(ctx, distinct); err != nil && !errors.Is(err, errUnavailable) {
		return nil, err
	}
	for _, sent := range schedule {
		switch actual, expected := sent.operation, sent.checked; {
		case !isAnswered(actual):
			f.violations.add(ViolationGap, "%s: no answer in %d attempts: %s", actual, sent.attemptCount, actual.Detail)
		case expected == nil: // the node stopped answering, which is a violation already
		case expected.AtMost != unbounded && expected.AtMost > f.watermark:
			return nil, fmt.Errorf("the watermark moved from %d to %d, so replies cannot be compared; use a synced node without --network", f.watermark, expected.AtMost)
		case actual.Outcome != expected.Outcome || actual.replyHash != expected.replyHash:
			f.violations.add(ViolationWrongBytes, "%s: the reply differs from that of %s", actual, expected)
		}
	}
	timed := slices.DeleteFunc(schedule, func(sent scheduledRequest) bool { return sent.offset < options.Warmup })
	return &BenchmarkReport{Watermark: f.watermark, Latencies: summarizeLatencies(options.Mix, timed), Violations: f.violations.violations}, nil
}

func readWatermark(ctx context.Context, c client) (chain.Sequence, error) {
	operation, status := c.getStatus(ctx)
	if operation.Outcome != OutcomeOK {
		return 0, fmt.Errorf("read the status of %s: %s: %s", c.endpoint, operation.Outcome, operation.Detail)
	}
	return status.Watermark, nil
}

func isAnswered(operation *Operation) bool {
	return operation.Outcome != OutcomeNoReply && operation.Outcome != OutcomeUnavailable
}

var hashBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// sendAndHash returns the operation of one attempt, without claims.
func (r *benchmarkRequest) sendAndHash(ctx context.Context, c client) *Operation {
	buffer := hashBuffers.Get().(*[256 << 10]byte)
	defer hashBuffers.Put(buffer)
	hasher := xxhash.New()
	var sizeBytes int64
	var shortReply struct{ Error *jrpc2.Error }
	operation := c.send(ctx, r.kind, r.path, r.body, func(body io.Reader) error {
		start, err := io.ReadAll(io.LimitReader(body, maxErrorBytes))
		if err != nil {
			return err
		}
		if len(start) < maxErrorBytes {
			_ = json.Unmarshal(start, &shortReply) // a malformed reply fails the check of its hash
		}
		_, _ = hasher.Write(start)
		sizeBytes, err = io.CopyBuffer(hasher, body, buffer[:])
		sizeBytes += int64(len(start))
		return err
	})
	operation.replyHash, operation.replyBytes = hasher.Sum64(), sizeBytes
	if shortReply.Error != nil && shortReply.Error.Code == jrpc2.InternalError {
		operation.Outcome, operation.Detail = OutcomeUnavailable, shortReply.Error.Message
	}
	return operation
}

func sendSchedule(ctx context.Context, clients []client, schedule []scheduledRequest) {
	var group errgroup.Group
	group.SetLimit(maxBenchmarkConcurrency)
	start := time.Now()
	for index := 0; index < len(schedule) && ctx.Err() == nil; index++ {
		sent := &schedule[index]
		time.Sleep(time.Until(start.Add(sent.offset)))
		group.Go(func() error {
			for {
				sent.operation = sent.sendAndHash(ctx, clients[(index+sent.attemptCount)%len(clients)])
				sent.attemptCount++
				if isAnswered(sent.operation) || sent.attemptCount == maxBenchmarkAttempts {
					sent.latency = time.Since(start) - sent.offset
					return nil
				}
				time.Sleep(time.Duration(sent.attemptCount-1) * benchmarkRetryDelay)
			}
		})
	}
	_ = group.Wait() // no task fails
}

// checkRequests sets the checked reply of each request and compares its claims with the reference.
func (f *finalCheck) checkRequests(ctx context.Context, requests []*benchmarkRequest) error {
	if err := runInParallel(ctx, requests, func(ctx context.Context, index int, request *benchmarkRequest) error {
		operation, err := f.requestUntilAnswered(ctx, index, request.sendAndDecode)
		if err == nil {
			request.checked = operation
		}
		return err
	}); err != nil {
		return err
	}
	byCheckpoint := map[chain.Sequence][]observation{}
	for _, request := range requests {
		for _, claim := range request.checked.Claims {
			byCheckpoint[claim.Ledger.Checkpoint()] = append(byCheckpoint[claim.Ledger.Checkpoint()], observation{claim, request.checked})
		}
		request.checked.Claims = nil
	}
	return runInParallel(ctx, slices.Collect(maps.Keys(byCheckpoint)), func(ctx context.Context, _ int, checkpoint chain.Sequence) error {
		c := newCheckpointCheck(f, checkpoint, byCheckpoint[checkpoint])
		return c.runSteps(ctx, c.readObservedMeta, c.deriveBalances, c.deriveFilesAndAccounts)
	})
}

// runInParallel returns the first error of process, or that of ctx.
func runInParallel[Item any](ctx context.Context, items []Item, process func(context.Context, int, Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < len(items) && groupContext.Err() == nil; index++ {
		group.Go(func() error { return process(groupContext, index, items[index]) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// readObservedMeta takes the meta that replies contained from /v1/ledgers, since the reference has none.
func (c *checkpointCheck) readObservedMeta(ctx context.Context) error {
	for sequence := range c.findObservedLedgers(subjectMeta, subjectTransactionMeta) {
		reply := &ledgerReply{}
		operation, err := c.readLedger(ctx, c.checkpoint.CheckpointIndex(), sequence, reply)
		if err != nil {
			return err
		}
		operation.Claims = nil
		c.addMeta(operation, sequence, reply.Meta)
		c.addObservations(operation)
		c.addExpected(newClaim(subjectMeta, sequence, "", reply.Meta))
	}
	return nil
}

func (c *checkpointCheck) deriveBalances(ctx context.Context) error {
	var addresses []string
	for _, observation := range c.observations {
		if observation.Subject == subjectBalances {
			addresses = append(addresses, observation.Key)
		}
	}
	claims, err := c.Reference.readBalances(ctx, c.checkpoint, addresses)
	c.addExpected(claims...)
	return err
}

func summarizeLatencies(mix BenchmarkMix, schedule []scheduledRequest) (summaries []BenchmarkLatency) {
	for _, part := range mix {
		summary := BenchmarkLatency{Kind: part.kind}
		var milliseconds []float64
		for _, sent := range schedule {
			if sent.kind == part.kind {
				milliseconds = append(milliseconds, sent.latency.Seconds()*1000)
				summary.RetriedCount += min(sent.attemptCount-1, 1)
				summary.MeanReplyBytes += sent.operation.replyBytes
			}
		}
		if count := len(milliseconds); count > 0 {
			slices.Sort(milliseconds)
			summary.RequestCount, summary.MeanReplyBytes = count, summary.MeanReplyBytes/int64(count)
			summary.P50Milliseconds, summary.P99Milliseconds = milliseconds[count/2], milliseconds[count*99/100]
			summary.P999Milliseconds, summary.MaxMilliseconds = milliseconds[count*999/1000], milliseconds[count-1]
			summaries = append(summaries, summary)
		}
	}
	return summaries
}
