package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// availabilityTimeout is how long the final check repeats a request that no endpoint answers.
const availabilityTimeout = 60 * time.Second

// checkpointsPerEndpoint is how many checkpoints are read from each endpoint at once, to hide the round trip.
const checkpointsPerEndpoint = 8

// maxConcurrentCheckpoints bounds the memory of a check. Each checkpoint holds a few copies of one ledger.
const maxConcurrentCheckpoints = 128

// errUnavailable ends the final check after its violation was recorded.
var errUnavailable = errors.New("final data is unavailable")

// Options selects what Check examines.
type Options struct {
	Reference *Reference
	// Endpoints lists the base URLs of the stores that are expected to answer.
	Endpoints []string
	// History must be complete: no client may still be running. Check lowers the AtMost of each reply that omits a record or an account.
	History []*Operation
	// CloseTimes may be zero if they are unknown.
	CloseTimes CloseTimes
	// RecordedOnly limits the data that is read back to the checkpoints that History refers to. Pages and reports are then not compared.
	RecordedOnly bool
	// ReportProgress, if set, receives the count of checked ledgers and their total. It is called concurrently.
	ReportProgress func(checked, total uint64)
}

// Result is the verdict of Check.
type Result struct {
	// Status is the node's final status. Without RecordedOnly, every ledger up to its watermark was checked.
	Status     *protocol.Status
	Violations []Violation
}

// observation is a claim and the operation that made it.
type observation struct {
	Claim
	operation *Operation
}

type finalCheck struct {
	Options
	clients          []client
	watermark        chain.Sequence
	violations       violationList
	transactionCount atomic.Uint64
	paymentStreams   []*Operation // those of the history that have Payments
	scan             *chainScan   // nil if no reply needs it
}

// Check validates the history, then reads every ledger and archive file up to
// the watermark from the node, and compares them and every recorded reply with
// the reference. It returns an error only if it cannot read the reference or ctx ends.
func Check(ctx context.Context, options Options) (*Result, error) {
	f := &finalCheck{Options: options, clients: newClients(options.Endpoints, 5*time.Minute, options.Reference.HasNoMeta)}
	defer f.clients[0].http.CloseIdleConnections()
	result := &Result{}
	last, err := f.requestUntilAnswered(ctx, 0, func(c client, ctx context.Context) (operation *Operation) {
		operation, result.Status = c.getStatus(ctx)
		return operation
	})
	history := append(slices.Clone(options.History), last)
	if err == nil {
		f.watermark = result.Status.Watermark
		err = f.checkData(ctx, history)
	}
	if expected, actual := f.transactionCount.Load(), result.Status.Progress.Transactions; err == nil && !f.RecordedOnly && actual != expected {
		kind := ViolationGap
		if actual > expected {
			kind = ViolationDuplicate
		}
		f.violations.add(kind, "transactions up to ledger %d: the reference has %d, status counts %d", f.watermark, expected, actual)
	}
	if err != nil && !errors.Is(err, errUnavailable) {
		return nil, err
	}
	result.Violations = append(checkHistory(history, options.CloseTimes), f.violations.violations...)
	return result, nil
}

// CheckHistory makes only the checks that need neither the reference nor the node.
func CheckHistory(history []*Operation) []Violation { return checkHistory(history, CloseTimes{}) }

func checkHistory(history []*Operation, closeTimes CloseTimes) []Violation {
	var violations violationList
	for _, operation := range history {
		validateReply(operation, &violations)
	}
	validateWatermark(history, &violations)
	validateHistoryEnds(history, closeTimes, &violations)
	return violations.violations
}

// ReadContentDigest returns the content digest as of a ledger from the first of endpoints that answers.
func ReadContentDigest(ctx context.Context, endpoints []string, ledger chain.Sequence) (chain.Hash, error) {
	f := &finalCheck{clients: newClients(endpoints, requestTimeout, false)}
	defer f.clients[0].http.CloseIdleConnections()
	var reply ledgerReply
	operation, err := f.readLedger(ctx, 0, ledger, &reply)
	if err != nil || operation.Outcome != OutcomeOK {
		return chain.Hash{}, fmt.Errorf("read the content digest: %s: %s", operation, operation.Detail)
	}
	return reply.ContentDigest, nil
}

// requestUntilAnswered sends a request to the endpoints in turn, starting with the one that index selects.
func (f *finalCheck) requestUntilAnswered(ctx context.Context, index int, request request) (*Operation, error) {
	for start := time.Now(); ; index++ {
		operation := request(f.clients[index%len(f.clients)], ctx)
		if isAnswered(operation) {
			validateReply(operation, &f.violations)
			if operation.AtMost < f.watermark {
				f.violations.add(ViolationGap, "%s: data below the final watermark %d is missing", operation, f.watermark)
			}
			return operation, nil
		}
		if !wait.Sleep(ctx, 20*time.Millisecond) {
			return operation, ctx.Err()
		}
		if time.Since(start) > availabilityTimeout {
			f.violations.add(ViolationGap, "%s: no answer within %v: %s", operation, availabilityTimeout, operation.Detail)
			return operation, errUnavailable
		}
	}
}

func (f *finalCheck) readLedger(ctx context.Context, index int, sequence chain.Sequence, reply *ledgerReply) (*Operation, error) {
	return f.requestUntilAnswered(ctx, index, func(c client, ctx context.Context) *Operation {
		return c.getLedgerWithoutMetaClaim(ctx, sequence, reply)
	})
}

// checkData checks each checkpoint that is stitched or that a reply referred to, in parallel.
func (f *finalCheck) checkData(ctx context.Context, history []*Operation) error {
	byCheckpoint := map[chain.Sequence][]observation{}
	for sequence := chain.Sequence(1); sequence <= f.watermark && !f.RecordedOnly; sequence = sequence.Checkpoint() + 1 {
		byCheckpoint[sequence.Checkpoint()] = nil
	}
	for _, operation := range history {
		if operation.Defect != nil {
			continue
		}
		if operation.Payments != nil {
			f.paymentStreams = append(f.paymentStreams, operation)
		}
		for _, claim := range operation.Claims {
			byCheckpoint[claim.Ledger.Checkpoint()] = append(byCheckpoint[claim.Ledger.Checkpoint()], observation{claim, operation})
		}
	}
	if !f.RecordedOnly {
		f.scan = newChainScan(history, f.Reference.Passphrase, f.watermark)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(2*runtime.GOMAXPROCS(0), checkpointsPerEndpoint*len(f.clients)), maxConcurrentCheckpoints))
	var checkedCount atomic.Uint64
	totalCount := min(uint64(len(byCheckpoint))*chain.CheckpointLedgers, uint64(f.watermark))
	for _, checkpoint := range slices.Sorted(maps.Keys(byCheckpoint)) {
		if ctx.Err() != nil {
			group.Go(ctx.Err)
			break
		}
		group.Go(func() error {
			err := newCheckpointCheck(f, checkpoint, byCheckpoint[checkpoint]).run(ctx)
			if f.ReportProgress != nil {
				f.ReportProgress(min(checkedCount.Add(chain.CheckpointLedgers), totalCount), totalCount)
			}
			return err
		})
	}
	err := group.Wait()
	if err == nil && f.scan != nil {
		f.scan.checkAnswers(history, &f.violations)
	}
	return err
}
