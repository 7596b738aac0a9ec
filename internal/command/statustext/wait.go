package statustext

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const waitPollInterval = 2 * protocol.HeartbeatInterval

// ErrHalted reports a node that cannot become synced without a repair.
var ErrHalted = errors.New("the node is halted")

// WaitUntilSynced polls until the node is synced, every segment has all its replicas and its index, and a store or zone may be stopped.
// A node that is down or has no status yet is asked again. It shows its progress on diagnostics, and returns the
// status of the last poll, which is nil if that failed. When ctx ends, the error says what is missing.
func WaitUntilSynced(ctx context.Context, fetchStatus func(context.Context) (*protocol.Status, error), diagnostics io.Writer) (latest *protocol.Status, err error) {
	reporter := progress.Start(diagnostics, "waiting", "ledgers")
	defer reporter.Finish()
	obstacle := "the node has not answered"
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, waitPollInterval) {
		status, err := fetchStatus(ctx)
		if err != nil && ctx.Err() != nil {
			break
		}
		switch latest = status; {
		case isPermanent(err):
			return nil, err
		case HasHalt(err):
			return nil, fmt.Errorf("%w: %s", ErrHalted, Sanitize(err.Error()))
		case err != nil:
			obstacle = Sanitize(err.Error())
			reporter.Update(progress.State{Detail: obstacle, Estimate: &progress.Estimate{}})
			continue
		case status.State.NeedsRepair(status.Halt):
			return status, ErrHalted
		case status.State != protocol.StateSynced:
			obstacle = fmt.Sprintf("the state is %s, at ledger %d of %d", Sanitize(string(status.State)), status.Watermark, status.Target)
		case status.Progress.SegmentsUnderReplicated > 0:
			obstacle = fmt.Sprintf("%d segments have fewer than %d replicas", status.Progress.SegmentsUnderReplicated, status.Replicas)
		case countUnindexed(status) > 0:
			obstacle = fmt.Sprintf("the stores are indexing %d segments", countUnindexed(status))
		case len(status.RestartRisks) > 0:
			obstacle = Sanitize(status.RestartRisks[0])
		default:
			return status, nil
		}
		reporter.Update(GetProgress(status))
	}
	return latest, fmt.Errorf("%w: %s", context.Cause(ctx), obstacle)
}

// countUnindexed omits the absent stores, whose segments count as under-replicated until others have them.
func countUnindexed(status *protocol.Status) (count int) {
	for _, store := range status.Stores {
		if store.Connected {
			count += store.UnindexedSegments
		}
	}
	return count
}

// HasHalt reports whether err is the refusal of status by a halted node that withholds its watermark.
func HasHalt(err error) bool {
	if refusal, isRefusal := errors.AsType[*transport.RefusedError](err); isRefusal && refusal.Halt != nil {
		return true
	}
	failure, isReply := errors.AsType[*nodeclient.StatusError](err)
	return isReply && failure.Halt != nil
}

// isPermanent reports whether err is a refusal of the request itself, as for a wrong token or path.
func isPermanent(err error) bool {
	failure, isReply := errors.AsType[*nodeclient.StatusError](err)
	return isReply && failure.StatusCode < http.StatusInternalServerError && failure.StatusCode != http.StatusTooManyRequests
}
