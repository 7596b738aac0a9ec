package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// GroupMember is what a store needs of consensus.Member.
type GroupMember interface {
	reader.Group
	RegisterHandler(mux *http.ServeMux)
	Run(ctx context.Context) error
	GetStatus() (consensus.Status, <-chan struct{})
}

// reportingGroup is the reader's view of the consensus. It returns no record whose watermark is withheld.
type reportingGroup struct{ GroupMember }

// Read waits for the end of a recovery, as it does for a quorum.
func (g reportingGroup) Read(ctx context.Context) (*protocol.Record, error) {
	for {
		_, changed := g.GetStatus()
		record, err := g.GroupMember.Read(ctx)
		if err != nil || !record.IsWatermarkWithheld() {
			return record, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("%s: %w", protocol.WithheldCause, context.Cause(ctx))
		}
	}
}

// membership is a store's part in the consensus. It is safe for concurrent use.
type membership struct {
	GroupMember
	directory *nodestate.Directory
	problems  *problemList

	// epoch is the highest that the store has seen committed since its start.
	epoch atomic.Uint64
	// hasRecord is closed once the store has seen a committed record.
	hasRecord        chan struct{}
	hasRecordFailure atomic.Bool
}

func newMembership(options *Options, directory *nodestate.Directory, logger *slog.Logger, problems *problemList) *membership {
	m := &membership{directory: directory, problems: problems, hasRecord: make(chan struct{})}
	memberOptions := consensus.Options{
		NodeID: options.NodeID, Role: consensus.RoleStore, Name: options.Name, Address: options.Address, Zone: options.Zone,
		Coordinators: options.Coordinators, Credentials: options.Credentials, Logger: logger,
		State: directory.GetSnapshot().Consensus, Continuity: directory.GetContinuity(), Committed: directory.GetSnapshot().Committed,
		Save: m.saveState,
	}
	if options.NewMember != nil {
		m.GroupMember = options.NewMember(memberOptions)
	} else {
		m.GroupMember = consensus.New(memberOptions)
	}
	return m
}

func (m *membership) saveState(state consensus.State) error {
	err := m.directory.SaveState(state)
	m.hasRecordFailure.Store(err != nil)
	m.problems.reportDiskError(err)
	return err
}

// getCommittedRecord returns nil until the store has joined the consensus.
func (m *membership) getCommittedRecord() *protocol.Record {
	status, _ := m.GetStatus()
	return status.Record
}

// followRecord passes each committed record to apply until ctx ends. It never waits for the disk.
func (m *membership) followRecord(ctx context.Context, apply func(*protocol.Record)) {
	var previous *protocol.Record
	for {
		status, changed := m.GetStatus()
		if status.Record != previous {
			m.raiseEpoch(status.Record.Epoch)
			apply(status.Record)
			if previous == nil {
				close(m.hasRecord)
			}
			previous = status.Record
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// raiseEpoch records a committed epoch, and returns the highest one.
func (m *membership) raiseEpoch(epoch uint64) uint64 {
	for {
		known := m.epoch.Load()
		if known >= epoch {
			return known
		}
		if m.epoch.CompareAndSwap(known, epoch) {
			return epoch
		}
	}
}

// checkLeader returns an error unless the store may obey command.
func (m *membership) checkLeader(ctx context.Context, command *protocol.StoreCommand) error {
	// A store that has just started knows no epoch, so it removes no segment before it has caught up.
	if !command.Requests.Removals.IsEmpty() {
		select {
		case <-m.hasRecord:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(joinTimeout):
			return errors.New("the store removes no segment until it has joined the consensus")
		}
	}
	if highest := m.raiseEpoch(command.Epoch); command.Epoch < highest {
		return fmt.Errorf("stale epoch %d: this store has seen epoch %d", command.Epoch, highest)
	}
	return nil
}
