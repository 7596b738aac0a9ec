package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
)

// ErrSuperseded reports that a Term has ended, because the record names another leader or none.
var ErrSuperseded = errors.New("this coordinator no longer leads")

// Term is one epoch in which this coordinator schedules. It is independent of raft's terms and of cold starts.
type Term struct {
	Epoch uint64
	// Record is the committed record as of the claim.
	Record *protocol.Record

	member *Member
}

// Lead claims the next epoch whenever no other coordinator holds one, and calls lead. It returns when ctx ends.
// The context of lead ends when the term is superseded, or when this coordinator has no quorum and another one may have.
// If lead returns earlier, the coordinator resigns, and the others have the first chance to claim.
func (m *Member) Lead(ctx context.Context, lead func(ctx context.Context, term *Term)) {
	for {
		term := m.claimTerm(ctx)
		if term == nil {
			return
		}
		termContext, cancel := context.WithCancelCause(ctx)
		watcherDone := make(chan struct{})
		go func() {
			defer close(watcherDone)
			cancel(term.waitForEnd(termContext))
		}()
		lead(termContext, term)
		hasResigned := termContext.Err() == nil
		cancel(nil)
		<-watcherDone
		if hasResigned {
			term.resign(ctx)
		}
	}
}

func (m *Member) getOwnLeader() protocol.Leader {
	return protocol.Leader{Name: m.options.Name, ProcessID: m.links.self.Process.ProcessID}
}

// claimTerm returns nil if ctx ends.
func (m *Member) claimTerm(ctx context.Context) *Term {
	self := m.getOwnLeader()
	isVacant := func(record *protocol.Record) bool { return record.Leader == protocol.Leader{} || record.Leader == self }
	for ctx.Err() == nil {
		status, changed := m.GetStatus()
		if status.HasQuorum && isVacant(status.Record) {
			epoch := status.Record.Epoch + 1
			record, err := m.Update(ctx, func(record *protocol.Record) error {
				if record.Epoch == epoch-1 && isVacant(record) {
					record.Epoch = epoch
					record.Leader = self
				}
				return nil
			})
			if err == nil && record.Epoch == epoch && record.Leader == self {
				return &Term{Epoch: epoch, Record: record, member: m}
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (t *Term) checkRecord(record *protocol.Record) error {
	if record.Epoch != t.Epoch || record.Leader != t.member.getOwnLeader() {
		return ErrSuperseded
	}
	return nil
}

// waitForEnd returns why the term has ended, or nil if ctx ends first.
func (t *Term) waitForEnd(ctx context.Context) error {
	var isolation <-chan time.Time
	for {
		status, changed := t.member.GetStatus()
		if err := t.checkRecord(status.Record); err != nil {
			return err
		}
		switch {
		case status.HasQuorum:
			isolation = nil
		case isolation == nil && len(t.member.options.Coordinators) > 1:
			// Its workers leave it only when it ends their sessions. The delay outlasts an election.
			isolation = time.After(3 * FailureTimeout)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-isolation:
			return fmt.Errorf("no quorum: %s", status.Cause)
		case <-changed:
		}
	}
}

func (t *Term) resign(ctx context.Context) {
	// An error means that the term has ended anyway.
	_, _ = t.member.Update(ctx, func(record *protocol.Record) error {
		if t.checkRecord(record) == nil {
			record.Leader = protocol.Leader{}
		}
		return nil
	})
	delay := tickInterval
	if status, _ := t.member.GetStatus(); len(status.Coordinators) > 1 {
		delay = FailureTimeout
	}
	wait.Sleep(ctx, delay)
}

// Read is Member.Read, but returns ErrSuperseded if the term has ended.
func (t *Term) Read(ctx context.Context) (*protocol.Record, error) {
	record, err := t.member.Read(ctx)
	if err != nil {
		return nil, err
	}
	if err := t.checkRecord(record); err != nil {
		return nil, err
	}
	return record, nil
}

// Update is Member.Update, but changes nothing and returns ErrSuperseded if the term has ended.
func (t *Term) Update(ctx context.Context, change func(*protocol.Record) error) (*protocol.Record, error) {
	return t.member.Update(ctx, func(record *protocol.Record) error {
		if err := t.checkRecord(record); err != nil {
			return err
		}
		return change(record)
	})
}
