# A leader that was blocked blames a healthy network

## Found by

The simulator's kind `blocked`, in the run `blocked-13`: one of its first 40 runs. It has not been shown with real processes.

## Symptom

The leader's log was blocked for 20 s. The first status afterwards had an error of the party `trust_source`, "the network has not answered for over 15s". The network had answered every poll.

## Cause

The monitor polls in its own goroutine, and each step copies its view. A status that got the leader's lock before the next step compared the old copy with the present time.

## Fix

A view has the time at which the leader took it, and `View.ListProblems` judges it as of then. `View.DescribeDoubt` still uses the present time, so an old copy never proves that the node is current.

## Test

`TestViewThatTheLeaderHasNotRenewedDoesNotBlameTheNetwork`, and the simulator's check `wrong_blame`.

## Cost

The error of a silent network appears up to one step later.
