package recovery

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

var seedCount = flag.Int("model-seeds", 500, "number of random histories of each model, and twice that of one with read-only disks")

const modelStepCount = 600

type modelStore struct {
	name string
	disk protocol.Record
	// history holds each earlier content of disk, and the empty one.
	history []protocol.Record
	// unwritten and unacknowledged are messages in flight.
	unwritten, unacknowledged *protocol.Record
	isConnected               bool
	// isRetired is true once the operator has drained the store while it was disconnected, or has seen it leave.
	isRetired bool
	// isCurrent is Disk.IsCurrent.
	isCurrent bool
	// isReadOnly fails each write of disk. hasRecordFailure is true if the last write has failed.
	isReadOnly, hasRecordFailure bool
	// isGone is true once the operator has drained the store while it was disconnected.
	isGone bool
}

// modelMode selects the configuration and the faults.
type modelMode struct {
	// hasNames configures the stores' names, and hasMembersFile keeps them outside the catalog.
	hasNames, hasMembersFile bool
	// With losesStoreDisks, disks are wiped and rolled back. With returnsRetired, a retired store returns with its disk.
	losesStoreDisks, returnsRetired bool
	// spareCount is how many more stores may run than the configuration counts.
	spareCount int
	// With hasReadOnlyDisks, disks become read-only and writable again.
	hasReadOnlyDisks bool
	// isUnrestricted lets non-members connect and be drained at any time, also with only a count.
	isUnrestricted bool
}

// hasOnlyCount reports whether the model omits the histories in which non-members pass for the node; see journal/bugs/k3-count-without-members-file.md.
func (m modelMode) hasOnlyCount() bool { return !m.hasNames && !m.hasMembersFile && !m.isUnrestricted }

// world is the catalog, the stores, the network and an operator around one Machine at a time.
type world struct {
	random *rand.Rand
	modelMode
	// newMachine is New, or a planted defect.
	newMachine func(State, Config, bool) *Machine

	storeCount     int
	stores         []*modelStore
	catalog        State
	catalogHistory []State
	membersFile    []string
	unsaved        *State
	isWarm         bool
	machine        *Machine
	tip            chain.Sequence
	// formerMachines holds the replaced leaders that had reported. After --reform, one may still run.
	formerMachines []*Machine
	exclusionCount int
	// goneNames holds the stores that the present leader has drained before its recovery.
	goneNames []string

	// promised is the highest reported watermark, lowered to the best copy whenever a fault destroys the last one.
	promised    chain.Sequence
	reportCount int
	// reportedMembers is the saved membership at the last report.
	reportedMembers []protocol.Member
	// nodeID is that of the last report, or empty once a fault has destroyed its last copy.
	nodeID string
	log    []string
}

func newWorld(seed int, mode modelMode, newMachine func(State, Config, bool) *Machine) *world {
	w := &world{random: rand.New(rand.NewPCG(uint64(seed), 0)), modelMode: mode, newMachine: newMachine, catalogHistory: []State{{}}, tip: 1}
	for w.storeCount = 1 + w.random.IntN(4); len(w.stores) < w.storeCount; {
		w.addStore()
	}
	w.restartLeader(true)
	return w
}

func (w *world) logf(format string, arguments ...any) {
	w.log = append(w.log, fmt.Sprintf(format, arguments...))
}

func (w *world) addStore() {
	w.stores = append(w.stores, &modelStore{name: fmt.Sprint("s", len(w.stores)), history: []protocol.Record{{}}})
}

func (w *world) listLiveStores() []*modelStore {
	return slices.DeleteFunc(slices.Clone(w.stores), func(store *modelStore) bool { return store.isRetired })
}

func (w *world) restartLeader(isColdStart bool) {
	w.isWarm = w.isWarm && !isColdStart
	w.logf("leader starts, warm %t, %d stores, members file %v, catalog %+v", w.isWarm, w.storeCount, w.membersFile, describeRecord(w.catalog.Record))
	config := Config{StoreCount: w.storeCount, KnownMembers: w.membersFile}
	if w.hasNames {
		config.StoreNames = w.listConfiguredNames()
	}
	if w.machine != nil && w.machine.quorumEpoch > 0 {
		w.formerMachines = append(w.formerMachines, w.machine)
	}
	w.machine, w.unsaved, w.goneNames = w.newMachine(w.catalog, config, !w.isWarm), nil, nil
	for _, store := range w.stores {
		store.isConnected, store.unacknowledged = false, nil // a record of the former leader may still be written
	}
}

// listConfiguredNames returns the oldest live stores. It adds stores if there are too few.
func (w *world) listConfiguredNames() (names []string) {
	for len(w.listLiveStores()) < w.storeCount {
		w.addStore()
	}
	for _, store := range w.listLiveStores()[:w.storeCount] {
		names = append(names, store.name)
	}
	return names
}

func describeRecord(record protocol.Record) string {
	return fmt.Sprintf("node %.4s, epoch %d, ledger %d, version %d, members %v, previous %v, draining %v, drained %v", record.NodeID, record.Epoch, record.Watermark.Ledger,
		record.MembershipVersion, listNames(record.Members), listNames(record.PreviousMembers), record.Draining, record.Drained)
}

// isSpare reports whether store runs beside the members of a node that has reported a watermark.
func (w *world) isSpare(store *modelStore) bool {
	return (w.spareCount > 0 || w.isUnrestricted) && len(w.reportedMembers) > 0 && !hasMember(w.reportedMembers, store.name)
}

// isOutdatedSpare reports whether store is a spare that has missed a change of membership, or has lost its disk.
func (w *world) isOutdatedSpare(store *modelStore) bool {
	return w.isSpare(store) && slices.ContainsFunc(w.reportedMembers, func(member protocol.Member) bool { return !hasMember(store.disk.Members, member.Name) })
}

// mayStandInForMember reports whether a leader with only a count would count store in place of a member.
func (w *world) mayStandInForMember(store *modelStore) bool {
	isUnheardMember := func(other *modelStore) bool { return !w.isSpare(other) && !w.machine.wasHeard(other.name) }
	omitsMember := w.isOutdatedSpare(store) || store.isRetired && store.disk.Epoch == 0
	return w.hasOnlyCount() && !w.machine.IsRecovered() && omitsMember && slices.ContainsFunc(w.listLiveStores(), isUnheardMember)
}

func (w *world) connect(store *modelStore) {
	if !store.isConnected && !w.mayStandInForMember(store) && (!store.isRetired || w.returnsRetired) {
		w.logf("%s connects with %s", store.name, describeRecord(store.disk))
		store.isConnected, store.unwritten = true, nil
		w.machine.Connect(protocol.Member{Name: store.name}, Disk{Record: store.disk, IsCurrent: store.isCurrent})
	}
}

func (w *world) disconnect(store *modelStore) {
	if store.isConnected {
		w.logf("%s disconnects", store.name)
		store.isConnected, store.unacknowledged = false, nil
		w.machine.Disconnect(store.name)
	}
}

// deliver advances the exchange of a record with store by one message.
func (w *world) deliver(store *modelStore) {
	switch {
	case store.unacknowledged != nil:
		w.machine.Acknowledge(store.name, *store.unacknowledged)
		store.unacknowledged = nil
	case store.unwritten != nil && store.isReadOnly:
		store.unwritten, store.hasRecordFailure = nil, true
	case store.unwritten != nil:
		if record := *store.unwritten; store.disk.GetLeadership().Admits(record.GetLeadership()) { // as statefile.RecordFile does
			record.Watermark.Ledger = max(record.Watermark.Ledger, store.disk.Watermark.Ledger)
			store.history, store.disk = append(store.history, record), record
			store.isCurrent, store.hasRecordFailure = true, false
			if store.isConnected {
				store.unacknowledged = &record
			}
		}
		store.unwritten = nil
	case store.isConnected:
		store.unwritten = w.machine.GetRecordFor(store.name)
	}
}

// save advances the write of the catalog by one step.
func (w *world) save() {
	if w.unsaved == nil {
		if w.machine.IsRecovered() {
			w.unsaved = new(w.machine.GetState())
		}
		return
	}
	w.catalog, w.catalogHistory = *w.unsaved, append(w.catalogHistory, *w.unsaved)
	if members := w.catalog.Record.Members; w.hasMembersFile && len(members) > 0 {
		w.membersFile = listNames(members)
	}
	w.machine.MarkSaved(w.catalog)
	w.isWarm, w.unsaved = w.isWarm || w.machine.GetPublishedRecord() != nil, nil
}

func (w *world) stitch(last chain.Sequence) {
	if w.machine.IsRecovered() {
		w.machine.Advance(chain.Watermark{Ledger: last})
	}
}

func (w *world) drain(store *modelStore) {
	// Where drained stores return to a node with only a count, one member stays to hear of every drain.
	witness := w.stores[0]
	if w.returnsRetired && w.hasOnlyCount() && (store == witness || !w.machine.IsRecovered() || !witness.isConnected || !hasMember(witness.disk.Members, witness.name)) {
		return
	}
	isNonMember := store.isRetired || len(w.reportedMembers) > 0 && !hasMember(w.reportedMembers, store.name)
	if w.hasOnlyCount() && isNonMember && !w.machine.named[store.name] {
		return // the leader waits for another store, so the statement would be false
	}
	if err := w.machine.Drain(store.name, 1, nil); err != nil || hasMember(w.machine.connected, store.name) {
		return
	}
	w.logf("%s is declared gone", store.name)
	w.goneNames = w.machine.gone
	store.isRetired, store.isGone, store.unwritten = true, true, nil // Its process may keep running.
	for w.unsaved = nil; ; {                                         // the command returns once the catalog has it
		if w.save(); w.unsaved == nil {
			break
		}
	}
}

func (w *world) injectFault(store *modelStore) {
	switch w.random.IntN(9) {
	case 0:
		w.restartLeader(w.random.IntN(2) == 0)
	case 1:
		w.catalog = w.catalogHistory[w.random.IntN(len(w.catalogHistory))*w.random.IntN(2)]
		w.restartLeader(true)
	case 2, 3:
		if w.disconnect(store); w.losesStoreDisks {
			store.disk, store.isCurrent, store.unwritten = store.history[w.random.IntN(len(store.history))*w.random.IntN(2)], false, nil
			w.logf("%s is rolled back to %s", store.name, describeRecord(store.disk))
		}
	case 4:
		w.drain(store)
	case 5:
		if !store.isRetired && w.machine.GetRole(store.name) == Draining {
			_ = w.machine.CancelDrain(store.name) // refused before the recovery
		}
	case 6, 7:
		if liveCount := len(w.listLiveStores()); liveCount < w.storeCount || liveCount < w.storeCount+w.spareCount && len(w.reportedMembers) > 0 {
			w.addStore()
		}
	case 8:
		if w.storeCount < 5 {
			w.storeCount++
			w.restartLeader(w.random.IntN(2) == 0)
		}
	}
}

// runReadOnlyStep may change whether the disk of store is writable, drain it if it is read-only, and exclude such stores.
func (w *world) runReadOnlyStep(store *modelStore) {
	switch draw := w.random.IntN(100); {
	case draw < 1, draw < 8 && store.isReadOnly:
		store.isReadOnly = !store.isReadOnly
		w.logf("%s is read-only: %t", store.name, store.isReadOnly)
	case store.isConnected && store.hasRecordFailure:
		w.drain(store)
	}
	for _, other := range w.stores {
		if !other.isConnected || !other.hasRecordFailure || w.machine.isExcluded(other.name) || w.random.IntN(2) == 0 {
			continue
		}
		if w.machine.ExcludeFromQuorums(other.name); w.machine.isExcluded(other.name) {
			w.logf("%s is excluded with %s", other.name, describeRecord(w.machine.GetState().Record))
			w.exclusionCount++
		}
	}
}

// checkFence returns an error if the stores confirm a former leader with a lower watermark.
func (w *world) checkFence() error {
	persisted := map[string]protocol.Leadership{}
	for _, store := range w.stores {
		if store.isGone || w.losesStoreDisks {
			return nil // A copy of the epoch is lost.
		}
		persisted[store.name] = store.disk.GetLeadership()
	}
	for _, former := range w.formerMachines {
		if reported, _ := former.GetReported(); reported.Ledger < w.promised && former.IsConfirmedByMajority(persisted) {
			return fmt.Errorf("watermark %d is confirmed after %d for the former leader with %s", reported.Ledger, w.promised, describeRecord(former.GetState().Record))
		}
	}
	return nil
}

// runStep makes one random transition, and returns an error if the watermark then moves backward.
func (w *world) runStep() error {
	store := w.stores[w.random.IntN(len(w.stores))]
	if w.hasReadOnlyDisks {
		w.runReadOnlyStep(store)
	}
	switch draw := w.random.IntN(100); {
	case draw < 12:
		w.injectFault(store)
	case draw < 25:
		w.connect(store)
	case draw < 30:
		w.tip += 2
		w.stitch(w.tip - chain.Sequence(min(1, w.random.IntN(4))))
	case draw < 33:
		w.machine.RemoveDrainingStore(store.name)
	case draw < 50:
		w.save()
	default:
		for _, other := range w.stores {
			if w.random.IntN(3) > 0 {
				w.deliver(other)
			}
		}
	}
	return w.check()
}

func (w *world) check() error {
	best, hasNodeID := w.catalog.Record.Watermark.Ledger, w.catalog.Record.NodeID == w.nodeID
	for _, store := range w.listLiveStores() {
		if !w.isSpare(store) { // no leader waits for a spare
			best, hasNodeID = max(best, store.disk.Watermark.Ledger), hasNodeID || store.disk.NodeID == w.nodeID
		}
	}
	if w.promised = min(w.promised, best); !hasNodeID {
		w.nodeID = ""
	}
	w.machine.Step()
	for _, store := range w.listLiveStores() {
		if store.isConnected && w.machine.isDrained(store.name) && w.machine.GetRole(store.name) == Drained && w.machine.IsCommitted() {
			w.logf("%s has left", store.name)
			store.isRetired = true
			w.disconnect(store)
		}
	}
	reported, isReportable := w.machine.GetReported()
	if !isReportable {
		return nil
	}
	if reported.Ledger < w.promised {
		return fmt.Errorf("watermark %d is reported after %d", reported.Ledger, w.promised)
	}
	record := w.machine.GetState().Record
	if w.nodeID = cmp.Or(w.nodeID, record.NodeID); w.nodeID != record.NodeID {
		return fmt.Errorf("node %.4s reports although a disk of node %.4s remains", record.NodeID, w.nodeID)
	}
	for _, store := range w.stores {
		if isForeign := store.isConnected && !hasMember(w.machine.connected, store.name); isForeign && cmp.Or(store.disk.NodeID, w.nodeID) == w.nodeID {
			return fmt.Errorf("%s is foreign with %s", store.name, describeRecord(store.disk))
		}
	}
	if members := w.catalog.Record.Members; len(members) > 0 { // After the drain of the last member, a spare is still none.
		w.reportedMembers = members
	}
	if reported.Ledger > w.promised {
		w.logf("reported %d with %s", reported.Ledger, describeRecord(w.machine.GetState().Record))
		w.promised = reported.Ledger
		w.reportCount++
		return w.checkFence()
	}
	return nil
}

// eraseOtherNodes wipes the backups of nodes that had lost every disk. It uses no role, so a store that is wrongly Foreign stays so.
func (w *world) eraseOtherNodes() {
	nodeID := w.nodeID
	if w.machine.IsRecovered() {
		nodeID = cmp.Or(nodeID, w.machine.GetState().Record.NodeID)
	}
	isOtherNode := func(record protocol.Record) bool {
		nodeID = cmp.Or(nodeID, record.NodeID)
		return record.NodeID != "" && record.NodeID != nodeID
	}
	if isOtherNode(w.catalog.Record) {
		w.catalog = State{}
		w.restartLeader(true)
	}
	for _, store := range w.listLiveStores() {
		if isOtherNode(store.disk) {
			w.disconnect(store)
			store.disk, store.isCurrent, store.unwritten = protocol.Record{}, false, nil
		}
	}
}

// heal ends the faults as an operator would, and returns an error unless the tip is then reported.
func (w *world) heal() error {
	w.tip++
	for _, store := range w.stores {
		store.isReadOnly = false
	}
	for range 50 {
		w.eraseOtherNodes()
		for _, store := range w.stores {
			if store.isRetired {
				w.disconnect(store)
				if w.machine.named[store.name] {
					_ = w.machine.Drain(store.name, 1, nil) // refused until a replacement is connected
				}
			} else {
				w.connect(store)
				if w.deliver(store); w.machine.GetRole(store.name) == Drained {
					_ = w.machine.Drain(store.name, 1, nil) // repeated, since the configuration still counts it
				}
			}
		}
		if len(w.listLiveStores()) < w.storeCount {
			w.addStore()
		}
		if w.hasNames && !slices.Equal(w.machine.config.StoreNames, w.listConfiguredNames()) {
			w.restartLeader(false)
		}
		w.stitch(w.tip)
		w.save()
		if err := w.check(); err != nil {
			return err
		}
	}
	if w.promised != w.tip {
		return fmt.Errorf("watermark after the faults: expected %d, actual %d with %s", w.tip, w.promised, describeRecord(w.machine.GetState().Record))
	}
	for _, store := range w.listLiveStores() {
		if w.isOutdatedSpare(store) {
			return fmt.Errorf("spare %s: expected the members %v, actual %s", store.name, listNames(w.reportedMembers), describeRecord(store.disk))
		}
	}
	return nil
}

func (w *world) run() error {
	for range modelStepCount {
		if err := w.runStep(); err != nil {
			return err
		}
	}
	return w.heal()
}

var modelModes = map[string]modelMode{
	"count and lost disks":            {losesStoreDisks: true},
	"count and drained stores return": {returnsRetired: true},
	"count, lost disks and spares":    {losesStoreDisks: true, spareCount: 2},
	"file and drained stores return":  {hasMembersFile: true, returnsRetired: true, spareCount: 2},
	"file and every fault":            {hasMembersFile: true, losesStoreDisks: true, returnsRetired: true, spareCount: 2},
	"names and drained stores return": {hasNames: true, returnsRetired: true, spareCount: 2},
	"names and every fault":           {hasNames: true, losesStoreDisks: true, returnsRetired: true, spareCount: 2},
}

func TestModelNeverMovesTheWatermarkBackward(t *testing.T) {
	modes := maps.Clone(modelModes)
	for name, mode := range modelModes {
		mode.hasReadOnlyDisks = true
		modes["read-only disks, "+name] = mode
	}
	for name, mode := range modes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reportCount, exclusionCount := 0, 0
			seeds := []int{351, 610, 632, 989, 4493, 5760, 15655, 18299, 30572, 55881, 70304, 107405} // each found a defect of the machine or of the model
			historyCount, minReportCount := *seedCount, 2
			if mode.hasReadOnlyDisks { // They stop the watermark for part of each history.
				historyCount, minReportCount = *seedCount/2, 1
			}
			for seed := range historyCount {
				seeds = append(seeds, seed)
			}
			for _, seed := range seeds {
				w := newWorld(seed, mode, New)
				if err := w.run(); err != nil {
					t.Fatalf("seed %d: %v\n%s", seed, err, strings.Join(w.log, "\n"))
				}
				reportCount, exclusionCount = reportCount+w.reportCount, exclusionCount+w.exclusionCount
			}
			if mode.hasReadOnlyDisks && exclusionCount == 0 {
				t.Errorf("expected an exclusion in %d histories, actual none", len(seeds))
			}
			if t.Logf("%d reports, %d exclusions", reportCount, exclusionCount); reportCount < minReportCount*historyCount {
				t.Fatalf("expected at least %d reports in a history, actual %d in %d", minReportCount, reportCount, historyCount)
			}
		})
	}
}

func TestModelFindsPlantedDefects(t *testing.T) {
	for name, newMachine := range map[string]func(State, Config, bool) *Machine{
		"an old catalog is trusted": func(state State, config Config, _ bool) *Machine {
			return New(state, config, state.Record.Epoch == 0)
		},
		"one store is not awaited": func(state State, config Config, isColdStart bool) *Machine {
			m := New(state, config, isColdStart)
			m.Connect(protocol.Member{Name: "s0"}, Disk{})
			return m
		},
	} {
		isFound := false
		for seed := 0; seed < 2000 && !isFound; seed++ {
			err := newWorld(seed, modelMode{losesStoreDisks: true}, newMachine).run()
			isFound = err != nil && strings.Contains(err.Error(), "is reported after")
		}
		if !isFound {
			t.Errorf("%s: expected a backward watermark, actual none", name)
		}
	}
}
