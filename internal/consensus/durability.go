package consensus

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/stellar/chain"
)

// The coordinators may be a quorum, and may all lose their disks. So a commit alone is not durable, and nothing is reported or
// acknowledged until a store has saved it. Each message carries the sender's knowledge of that.

// storeWrite describes a State that is on the disk of a store.
type storeWrite struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Settled  chain.Sequence
}

func (s *State) getSettledLedger() chain.Sequence {
	return max(s.Record.Watermark.Ledger, s.Record.Stitched.Ledger)
}

// recordStoreWrite keeps the later of write and the known one.
func (m *machine) recordStoreWrite(write storeWrite) {
	// The write of a later group says nothing about the entries of this one.
	if write.Position.Generation > m.disk.stored.Position.Generation {
		return
	}
	if write.Position.compare(m.storeWrite.Position) > 0 {
		m.storeWrite = write
	}
}

// recordOwnWrite requires that saved is durable.
func (m *machine) recordOwnWrite(saved *State) {
	if m.options.Role == RoleStore {
		m.recordStoreWrite(storeWrite{Position: saved.Position, Settled: saved.getSettledLedger()})
	}
}

// announceOwnWrite tells the coordinators of a store's write if they can commit without it. Otherwise the commit tells them.
func (m *machine) announceOwnWrite(saved *State) {
	if m.options.Role != RoleStore || !saved.canCommitWithoutStores() {
		return
	}
	for _, node := range slices.Concat(saved.Voters, saved.Learners) {
		if node.Role == RoleCoordinator {
			m.sendToProcess(node.Process, &message{Kind: kindAnswer})
		}
	}
}

// getSavedCommit returns the part of the committed State that a store has saved.
func (m *machine) getSavedCommit() storeWrite {
	if m.committed == nil {
		return storeWrite{}
	}
	saved := storeWrite{Position: m.committed.Position, Settled: min(m.storeWrite.Settled, m.committed.getSettledLedger())}
	if m.storeWrite.Position.compare(saved.Position) < 0 {
		saved.Position = m.storeWrite.Position
	}
	return saved
}

// addPendingStores lists the stores that next makes members, and that previous lacks.
func addPendingStores(previous, next *State) {
	for _, store := range next.Record.Stores {
		if next.Record.IsMember(store.Name) && !previous.Record.IsMember(store.Name) {
			next.PendingStores = append(slices.Clip(next.PendingStores), store.Name)
		}
	}
}

// releasePendingStores lets those stores join whose addition a store has saved.
func (m *machine) releasePendingStores(next *State) {
	if applied := m.group.applied; m.storeWrite.Position.compare(applied.Position) >= 0 {
		next.PendingStores = slices.DeleteFunc(slices.Clone(next.PendingStores), func(name string) bool {
			return slices.Contains(applied.PendingStores, name)
		})
	}
}

// AwaitStoreWrite returns nil once a store has saved every change that this process has seen committed.
// If ctx ends first, it returns an error that wraps the cause.
func (m *Member) AwaitStoreWrite(ctx context.Context) error {
	committed := m.view.Load().committed
	for {
		current := m.view.Load()
		if committed != nil && current.saved.Position.compare(committed.Position) >= 0 {
			return nil
		}
		select {
		case <-current.changed:
		case <-ctx.Done():
			causes := append([]string{"no store has saved the record"}, current.status.Problems...)
			return fmt.Errorf("%s: %w", strings.Join(causes, ". Also, "), context.Cause(ctx))
		}
	}
}
