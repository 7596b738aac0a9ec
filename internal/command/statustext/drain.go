package statustext

import (
	"context"
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// WaitUntilDrained polls until the draining stores with names may be stopped, through failovers and outages. It shows its
// progress on diagnostics. It fails if one of the drains is cancelled. When ctx ends, the error says what is missing.
//
// It never repeats the drain request, which would remove a store that is restarting, and undo a cancellation.
func WaitUntilDrained(
	ctx context.Context, names []string, fetchStatus func(context.Context) (*protocol.Status, error), diagnostics io.Writer,
) error {
	reporter := progress.Start(diagnostics, "draining", "segments")
	defer reporter.Finish()
	obstacle := "the node has not answered"
	var totalCount int
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, waitPollInterval) {
		status, err := fetchStatus(ctx)
		if err != nil && ctx.Err() != nil {
			break
		}
		if err != nil {
			obstacle = Sanitize(err.Error())
			reporter.Update(progress.State{Detail: obstacle, Estimate: &progress.Estimate{}})
			continue
		}
		if obstacle, err = describeDrain(status, names); obstacle == "" {
			return err
		}
		remainingCount := status.Progress.SegmentsUnderReplicated
		totalCount = max(totalCount, remainingCount)
		reporter.Update(progress.State{Done: uint64(totalCount - remainingCount), Total: uint64(totalCount), Detail: obstacle})
	}
	return fmt.Errorf("%w: %s; the drain goes on", context.Cause(ctx), obstacle)
}

// describeDrain returns why one of the stores with names may not be stopped yet. That is empty if all may, and with an error.
func describeDrain(status *protocol.Status, names []string) (obstacle string, _ error) {
	for _, store := range status.Stores {
		if !slices.Contains(names, store.Name) {
			continue
		}
		if !store.Draining {
			return "", fmt.Errorf("the drain of store %s was cancelled; do not stop it", store.Name)
		}
		obstacle = fmt.Sprintf("store %s is draining, and %d segments lack a replica on the other stores",
			store.Name, status.Progress.SegmentsUnderReplicated)
	}
	if obstacle != "" {
		return obstacle, nil
	}
	// Several stores that stop together could take the quorum with them.
	for _, name := range names {
		if slices.Contains(status.Voters, "store "+name) {
			return fmt.Sprintf("store %s still has a vote", name), nil
		}
	}
	// The other copies may have been lost during the commit of the removal.
	if len(status.UnavailableRanges) > 0 {
		return fmt.Sprintf("no connected member has ledgers %s, which a drained store may hold", status.UnavailableRanges[0]), nil
	}
	return "", nil
}
