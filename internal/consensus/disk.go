package consensus

import (
	"fmt"
	"time"
)

// slowWriteTimeout is the duration of a write after which a member gives up its vote. A disk that is merely busy stays below it.
const slowWriteTimeout = 2 * FailureTimeout

// disk tracks the writes of a member's State. One is in progress at most, and it takes the newest State.
type disk struct {
	// stored is the State with the highest position that this process has had. savedPosition is that of the durable one.
	stored        *State
	savedPosition Position
	continuity    Continuity
	// writeTime is the start of the write in progress, or zero.
	writeTime time.Time
	// failure describes the last write if it failed or was slow.
	failure string
}

// advance makes state the one to save, unless the position would fall. That happens when a leader replaces an
// uncommitted entry by one of an earlier term, which commits only together with a later entry of that leader.
func (d *disk) advance(state *State) {
	if state.Position.compare(d.stored.Position) > 0 {
		d.stored = state
	}
}

func (d *disk) needsWrite() bool { return d.savedPosition != d.stored.Position }

func (d *disk) beginWrite(now time.Time) *State {
	d.writeTime = now
	return d.stored
}

func (d *disk) endWrite(now time.Time, written *State, err error) {
	duration := now.Sub(d.writeTime)
	d.writeTime = time.Time{}
	if err != nil {
		d.failure = err.Error()
		return
	}
	d.savedPosition = written.Position
	d.continuity = ContinuityMount
	d.failure = ""
	if duration > slowWriteTimeout {
		d.failure = fmt.Sprintf("the last write took %v", duration.Round(tickInterval))
	}
}

// describeFailure returns why this member should not vote, or "".
func (d *disk) describeFailure(now time.Time) string {
	if !d.writeTime.IsZero() && now.Sub(d.writeTime) > slowWriteTimeout {
		return fmt.Sprintf("a write has not returned within %v", slowWriteTimeout)
	}
	return d.failure
}
