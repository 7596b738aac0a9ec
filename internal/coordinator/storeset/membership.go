package storeset

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/dustin/go-humanize"

	"ledgersync/internal/coordinator/inventory"
	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/proposal"
	"ledgersync/internal/coordinator/survival"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// RecordChange is an argument of consensus.Term.Update.
type RecordChange func(*protocol.Record) error

// maxStoreListBytes is the share of the record that the list of stores may use, which suffices for over 100.
const maxStoreListBytes = proposal.MaxRecordBytes - nodesettings.MaxSizeBytes

func listMemberNames(record *protocol.Record) (names []string) {
	for _, store := range record.Stores {
		if store.State != protocol.MemberRemoved {
			names = append(names, store.Name)
		}
	}
	return names
}

// PlanAddition returns the change that makes name an active member.
func PlanAddition(name string) RecordChange {
	return func(record *protocol.Record) error {
		if store := record.FindStore(name); store != nil {
			store.State = protocol.MemberActive
			return nil
		}
		record.Stores = append(record.Stores, protocol.StoreMember{Member: protocol.Member{Name: name}, State: protocol.MemberActive})
		if encoded, _ := json.Marshal(record.Stores); len(encoded) > maxStoreListBytes {
			return refuseChange("the list of the node's stores would take %d bytes, and the limit is %d; reuse the name of a drained one",
				len(encoded), maxStoreListBytes)
		}
		return nil
	}
}

// PlanCancellation returns the change that makes a draining or drained store active again.
func (s *Set) PlanCancellation(name string) (RecordChange, error) {
	if s.record.FindStore(name) == nil {
		return nil, refuseChange("store %q is neither a member nor drained; the members are %v", name, listMemberNames(s.record))
	}
	return PlanAddition(name), nil
}

// PlanDrain returns the change that starts to move the segments of a connected member. It
// removes a disconnected one at once: the drain is the operator's statement that the store is gone.
func (s *Set) PlanDrain(name string, replicaCount int, discardsLastCopies bool) (RecordChange, error) {
	store := s.record.FindStore(name)
	if store == nil {
		return nil, refuseChange("store %q is not a member; the members are %v", name, listMemberNames(s.record))
	}
	isConnected := s.sessions[name] != nil
	// The command repeats its request until the store has left.
	isUnderWay := store.State == protocol.MemberDraining && isConnected
	if store.State == protocol.MemberRemoved || isUnderWay {
		return func(*protocol.Record) error { return nil }, nil
	}
	// A running store must not be taken for a gone one. The caller tries again.
	if !isConnected && time.Since(s.startTime) < timers.PeerSilenceTimeout {
		return nil, fmt.Errorf("store %s may not have found this leader yet", name)
	}
	if err := checkRemainingStores(s.record, name, replicaCount); err != nil {
		return nil, err
	}
	next := protocol.MemberRemoved
	if isConnected {
		next = protocol.MemberDraining
		if err := s.CheckWritable(replicaCount, name); err != nil {
			return nil, refuseChange("draining store %s would stop the watermark: without it, %v", name, err)
		}
		isLeaving := func(other survival.Member) bool { return other.Name == name || other.IsDraining }
		node := survival.Node{Members: s.ListMembers(), Replicas: replicaCount, Holdings: s.prefix.Table.ListHoldings()}
		if missingBytes := node.ComputeMissingBytes(isLeaving); missingBytes > 0 {
			return nil, refuseChange("the other stores lack %s for the segments of store %s; add a store first, or enlarge their disks",
				humanize.IBytes(uint64(missingBytes)), name)
		}
	} else if !discardsLastCopies {
		if err := s.checkLastCopies(name); err != nil {
			return nil, err
		}
	}
	return func(record *protocol.Record) error {
		store := record.FindStore(name)
		if store.State == next || store.State == protocol.MemberRemoved {
			return nil
		}
		store.State = next
		return checkRemainingStores(record, name, record.Settings.Replicas) // Another request may have been committed since.
	}, nil
}

// checkRemainingStores refuses a drain of name after which the active stores could not hold replicaCount copies.
func checkRemainingStores(record *protocol.Record, name string, replicaCount int) error {
	remainingCount := nodesettings.CountActiveStores(record)
	if record.FindStore(name).State == protocol.MemberActive {
		remainingCount--
	}
	if remainingCount >= max(replicaCount, 1) {
		return nil
	}
	return refuseChange("draining store %s would leave %d stores for %d replicas; add a store first, or lower replicas",
		name, remainingCount, replicaCount)
}

// checkLastCopies refuses the removal of the disconnected store name if it may hold settled ledgers that no connected member has.
func (s *Set) checkLastCopies(name string) error {
	missing := s.findLastCopies(name)
	if missing.IsEmpty() {
		return nil
	}
	return refuseChange("store %s is not connected and may hold the last copies of %d ledgers, starting with %d; start it and "+
		"drain it then, or pass --discard-last-copies to replay them from the sources", name, missing.GetCardinality(), missing.Minimum())
}

// findLastCopies returns the settled ledgers that the store name may hold, and no other connected member has.
func (s *Set) findLastCopies(name string) *roaring.Bitmap {
	ledgers := newLedgerSet([]chain.Range{{First: 1, Last: s.getSettled().Ledger}})
	if store := s.members[name]; store != nil && store.hasInventory {
		ledgers.And(newLedgerSet(s.prefix.Table.ListCopies(store.Store)))
	}
	for otherName, store := range s.members {
		if otherName != name && store.Condition == inventory.Connected {
			ledgers.AndNot(newLedgerSet(s.prefix.Table.ListCopies(store.Store)))
		}
	}
	return ledgers
}

// isNeededAgain reports whether the record has removed the store name at the end of its drain, but other copies were lost
// during that commit, so that it holds the last ones. It then remains a member, and the next commit resumes its drain.
func (s *Set) isNeededAgain(name string) bool {
	store := s.members[name]
	if store == nil || !store.isRemovalProposed || store.Condition != inventory.Connected {
		return false
	}
	return s.record.FindStore(name).State == protocol.MemberRemoved && !s.findLastCopies(name).IsEmpty()
}

func newLedgerSet(ranges []chain.Range) *roaring.Bitmap {
	set := roaring.New()
	for _, ledgers := range ranges {
		set.AddRange(uint64(ledgers.First), uint64(ledgers.Last)+1)
	}
	return set
}

// UpdateDrains marks the draining stores whose segments have all their replicas on other stores.
func (s *Set) UpdateDrains() {
	for _, store := range s.members {
		store.isDispensable = store.Draining && s.prefix.IsAvailable() && s.prefix.Table.IsDispensable(store.Store)
	}
}

// PlanRemovals returns the stores whose drain ends, and those whose drain resumes, with the next commit. Until the next call, which
// follows that commit, their copies do not count: a late upload to one of them must not advance the watermark.
func (s *Set) PlanRemovals() (drainedNames, resumedNames []string) {
	for name, store := range s.members {
		state := s.record.FindStore(name).State
		isDue := store.isDispensable && state == protocol.MemberDraining
		if isDue {
			drainedNames = append(drainedNames, name)
		}
		if s.isNeededAgain(name) {
			resumedNames = append(resumedNames, name)
		}
		if state != protocol.MemberRemoved {
			store.isRemovalProposed = isDue
		}
		s.prefix.Table.SetLeaving(store.Store, isDue || state == protocol.MemberRemoved)
	}
	return drainedNames, resumedNames
}

// refuseChange returns an error after which the caller does not try again.
func refuseChange(format string, arguments ...any) error {
	return &transport.RefusedError{Reason: fmt.Sprintf(format, arguments...)}
}
