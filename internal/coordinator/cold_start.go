package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/coordinator/catalog"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// recoverState reports whether the cold start has ended. Until then the leader knows neither its node nor
// what was reported, so it only tells the stores each other's addresses.
func (l *leader) recoverState(now time.Time) (isRecovered bool, err error) {
	if l.machine.IsRecovered() {
		return true, nil
	}
	names, _ := l.listKnownMembers()
	l.machine.SetKnownMembers(names)
	if l.term.HasReformOption() {
		l.machine.AcceptReplacement()
	}
	l.machine.Step()
	l.stores.updateRoles(now)
	if l.machine.IsRecovered() {
		for _, name := range l.machine.ListHeard() {
			err = cmp.Or(err, l.stores.adoptIdentity(name))
		}
		l.startTime = now // The grace periods for inventories and leases begin with the first settings.
		return true, err
	}
	var list []protocol.StoreInfo
	for _, store := range l.machine.ListStores() {
		list = append(list, protocol.StoreInfo{Member: store, Connected: l.stores.getSession(store.Name) != nil})
	}
	if l.distribute(nil, list) {
		l.stores.wakeSessions()
	}
	return false, nil
}

// listKnownMembers returns the stores in the members file of any coordinator, and the coordinators
// that have such a file. That of the leader is outdated if it was stopped while the members changed.
func (l *leader) listKnownMembers() (stores, coordinators []string) {
	for _, peer := range append(l.term.ListPeers(), catalog.PeerStatus{Name: l.options.Name, StoreNames: l.membersFile.getNames()}) {
		if len(peer.StoreNames) > 0 {
			stores, coordinators = append(stores, peer.StoreNames...), append(coordinators, peer.Name)
		}
	}
	slices.Sort(stores)
	slices.Sort(coordinators)
	return slices.Compact(stores), coordinators
}

// runStoreSession confirms the term first, so that no record of the session is older than
// one that an earlier process of the store has acknowledged. See recovery.Disk.IsCurrent.
func (l *leader) runStoreSession(ctx context.Context, stream transport.Stream[protocol.StoreCommand, protocol.StoreReport]) error {
	if err := l.term.Confirm(ctx); err != nil {
		return err
	}
	return l.stores.runSession(ctx, stream)
}

// describeColdStart returns why an unrecovered leader waits, and what its catalog states of the sync.
func (l *leader) describeColdStart() string {
	cause, record := l.stores.describeWait(), l.machine.GetState().Record
	if names, coordinators := l.listKnownMembers(); len(names) > 0 && record.Epoch == 0 && !l.machine.HasConflict() {
		cause += fmt.Sprintf(". The file %s on %s lists the members %v. If they belonged to a deleted node, delete that file to start a new one", l.membersFile.path, strings.Join(coordinators, ", "), names)
	}
	if halt := l.condition.lastHalt; halt.Message != "" && record.Watermark.Ledger <= halt.Boundary {
		cause += ". Also, the sync was halted before this cold start: " + halt.Message
	}
	return cause
}

// describeForeign returns why the connected store name has the role Foreign.
func (s *storeSet) describeForeign(name string) string {
	session := s.sessions[name]
	return fmt.Sprintf("store %s at %s has the directory of another node, %s, and is not used; start it on its own or an empty directory. "+
		"If that node is the right one, stop the other stores, and restart the coordinators on empty directories", name, session.address.Address, session.describeNode())
}

func (s *storeSession) describeNode() string {
	return fmt.Sprintf("with ID %q and watermark %d", s.disk.Record.NodeID, s.disk.Record.Watermark.Ledger)
}

// describeWait returns why a leader that cannot report its watermark waits for the stores.
func (s *storeSet) describeWait() string {
	var parts []string
	if s.machine.HasConflict() {
		for _, store := range s.machine.ListForeign() {
			session := s.sessions[store.Name]
			parts = append(parts, fmt.Sprintf("%s of %q %s", store.Name, session.disk.Passphrase, session.describeNode()))
		}
		return "waiting for stores of one node: " + strings.Join(parts, ", ") + " have connected. Stop those of the other node"
	}
	parts = append(parts, s.describeAbsence())
	for _, store := range s.machine.ListForeign() {
		parts = append(parts, s.describeForeign(store.Name))
	}
	for _, store := range slices.DeleteFunc(s.machine.ListWaiting(), s.isAboutToJoin) {
		parts = append(parts, s.describeWaiting(store.Name))
	}
	for _, name := range slices.Sorted(maps.Keys(s.members)) {
		if session := s.getSession(name); session != nil && session.hasRecordFailure {
			parts = append(parts, fmt.Sprintf("store %s cannot write its record; repair its disk", name))
		}
	}
	return strings.Join(parts, ". Also, ")
}

func (s *storeSet) describeAbsence() string {
	if replaced := s.machine.ListReplacedCoordinators(); len(replaced) > 0 {
		return fmt.Sprintf("waiting for --reform: the node's coordinators with the peer addresses %v are no longer configured, and may still lead. "+
			"Make sure that they are stopped, and restart one coordinator once with --reform", replaced)
	}
	absence := s.machine.GetAbsence()
	if s.machine.IsRecovered() || absence.IsEmpty() {
		if s.machine.HasConnectedMajority() {
			return "waiting for the stores to list their segments, and to persist and confirm the watermark"
		}
		var absent []string
		for _, store := range s.listStatus() {
			if !store.Connected {
				absent = append(absent, store.Name)
			}
		}
		return fmt.Sprintf("waiting for a majority of the %d stores: %v are not connected; start them, or run 'ledgersync store drain NAME' for each that is gone", len(s.members), absent)
	}
	var missing, unnamed string
	if len(absence.Names) > 0 {
		missing = fmt.Sprintf(", not %v", absence.Names)
	}
	if drained := s.machine.GetState().Record.Drained; absence.UnnamedCount > 0 && len(drained) > 0 {
		unnamed = fmt.Sprintf(". If one of the drained stores %v was not replaced, drain it again or lower --stores", drained)
	} else if absence.UnnamedCount > 0 {
		unnamed = ", or lower --stores if it counts too many"
	}
	return fmt.Sprintf("waiting for stores: %d of %d have connected%s. An absent one may hold a higher watermark, so the node neither reports nor syncs. "+
		"Start them, or run 'ledgersync store drain NAME' for each that is gone%s", absence.HeardCount, absence.HeardCount+len(absence.Names)+absence.UnnamedCount, missing, unnamed)
}
