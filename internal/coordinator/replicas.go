package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgersync/internal/coordinator/proposal"
	"ledgersync/internal/coordinator/stitcher"
	"ledgersync/internal/coordinator/timers"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/replication"
	"ledgersync/internal/source/trust"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// receiverStoreCount is the number of stores that hold the receipts and the summary, beside the coordinators. A copy
// on every store would make the leader's work grow as stores times segments.
const receiverStoreCount = 6

var errOtherInstance = errors.New("the member belongs to another node with the same node_id")

// replicaSet is the sessions that keep the members' replicas equal to the leader's source.
type replicaSet struct {
	*hub
	source *replication.Source
	// stores and coordinators hold the sessions by name.
	stores, coordinators map[string]*replicaSession
	// coordinatorNames is replication.Summary.CoordinatorNames.
	coordinatorNames map[string]string
	// failures holds the errors of the coordinators' disks by name. A store reports its own.
	failures map[string]protocol.Problem
	// wakeOwn wakes writeOwnReplica.
	wakeOwn wait.Signal
	// changeTime is when a member last connected or disconnected, or voters last changed.
	changeTime time.Time
	voters     []string
}

type replicaSession struct {
	session
	replicas *replicaSet
	hello    *replication.Hello
	peer     *replication.Peer
}

func newReplicaSet(h *hub, source *replication.Source) *replicaSet {
	return &replicaSet{
		hub: h, source: source, stores: map[string]*replicaSession{}, coordinators: map[string]*replicaSession{},
		coordinatorNames: map[string]string{}, failures: map[string]protocol.Problem{}, wakeOwn: wait.NewSignal(),
	}
}

func (s *replicaSet) runSession(ctx context.Context, stream transport.Stream[replication.Command, replication.Report]) error {
	report, err := stream.Receive()
	if err != nil {
		return err
	}
	if report.Hello == nil {
		return errNoHello
	}
	current := &replicaSession{session: newSession(ctx, &report.Hello.Hello), replicas: s, hello: report.Hello}
	defer current.end(nil)
	if err := s.connect(current, report); err != nil {
		return err
	}
	return serveSession(s.hub, &current.session, stream, current)
}

func (s *replicaSet) connect(current *replicaSession, report *replication.Report) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	hello := current.hello
	if err := s.checkHello(&hello.Hello); err != nil {
		return err
	}
	if hello.InstanceID != s.record.InstanceID {
		return errOtherInstance
	}
	if previous := current.getSessions()[hello.Name]; previous != nil {
		previous.end(errReplaced)
	}
	current.peer = s.source.NewPeer(report, hello.IsCoordinator)
	current.getSessions()[hello.Name] = current
	s.changeTime = time.Now()
	if hello.IsCoordinator {
		s.coordinatorNames[hello.Address] = hello.Name
	}
	s.selectReceivers()
	s.wakeStep.Notify()
	return nil
}

// selectReceivers takes stores from each zone in turn. Within a zone it prefers those with a working disk, and then those with
// the most receipts, so that a new leader continues the lists of the last one.
func (s *replicaSet) selectReceivers() {
	type candidate struct {
		*replicaSession
		rank int // within the zone
	}
	var candidates []candidate
	zoneCounts := map[string]int{}
	for _, session := range slices.SortedFunc(maps.Values(s.stores), compareReceivers) {
		candidates = append(candidates, candidate{session, zoneCounts[session.zone]})
		zoneCounts[session.zone]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	for index, selected := range candidates {
		selected.peer.IsReceiver = index < receiverStoreCount
	}
}

func compareReceivers(a, b *replicaSession) int {
	return cmp.Or(
		cmp.Compare(a.peer.GetFailure(), b.peer.GetFailure()), // "" is the lowest
		cmp.Compare(b.peer.GetReceiptCount(), a.peer.GetReceiptCount()), cmp.Compare(a.hello.Name, b.hello.Name),
	)
}

// getSessions returns the sessions of the same role.
func (s *replicaSession) getSessions() map[string]*replicaSession {
	if s.hello.IsCoordinator {
		return s.replicas.coordinators
	}
	return s.replicas.stores
}

func (s *replicaSession) applyReport(_ time.Time, report *replication.Report) {
	previousFailure := s.peer.GetFailure()
	if !s.peer.ApplyReport(report) {
		return
	}
	if s.peer.GetFailure() != previousFailure {
		s.replicas.selectReceivers()
	}
	if s.hello.IsCoordinator {
		s.replicas.updateFailure(s.hello.Name, s.peer.GetFailure())
	}
	s.wake.Notify()
}

// updateFailure sets the error of the disk of the coordinator name, which is empty if that works.
func (s *replicaSet) updateFailure(name, failure string) {
	if failure == "" {
		delete(s.failures, name)
		return
	}
	s.failures[name] = protocol.Problem{
		Party: protocol.PartyLocalDisk, Source: name, Time: cmp.Or(s.failures[name].Time, time.Now()),
		Message: fmt.Sprintf("coordinator %s cannot write its copy of the receipts and anchors; free or repair its disk: %s", name, failure),
	}
}

func (s *replicaSet) listProblems() (problems []protocol.Problem) {
	for _, name := range slices.Sorted(maps.Keys(s.failures)) {
		problems = append(problems, s.failures[name])
	}
	return problems
}

func (s *replicaSession) buildCommand() *replication.Command { return s.peer.BuildCommand(time.Now()) }

func (s *replicaSession) disconnect(now time.Time, _ error) {
	if sessions := s.getSessions(); sessions[s.hello.Name] == s {
		delete(sessions, s.hello.Name)
		s.replicas.changeTime = now
		s.replicas.selectReceivers()
		if s.hello.IsCoordinator {
			s.replicas.updateFailure(s.hello.Name, "") // Its absence is the error now.
		}
	}
}

// wakeSessions sends a change of the source at once, instead of with the next heartbeat.
func (s *replicaSet) wakeSessions() {
	s.wakeOwn.Notify()
	for _, sessions := range []map[string]*replicaSession{s.stores, s.coordinators} {
		for _, session := range sessions {
			if session.peer.IsReceiver {
				session.wake.Notify()
			}
		}
	}
}

func (s *replicaSet) addAnchors(anchors []chain.Anchor) {
	if len(anchors) > 0 {
		s.source.AddAnchors(anchors)
		s.wakeSessions()
	}
}

// isSettled reports whether a new leader has fetched what the members hold beyond its own replica, or has waited for long enough.
func (s *replicaSet) isSettled(now time.Time, storeCount int, hasSummary bool) bool {
	age := now.Sub(s.startTime)
	if age >= timers.AbsenceDelay {
		return true
	}
	for _, sessions := range []map[string]*replicaSession{s.stores, s.coordinators} {
		for _, session := range sessions {
			if session.peer.HasMore() {
				return false
			}
		}
	}
	if len(s.stores) >= storeCount {
		return true
	}
	// A leader with an empty disk needs one other replica.
	return age > storeGrace && (hasSummary || len(s.stores) > 0)
}

// writeOwnReplica is the session of the leader's own replica. It executes one more command after stop is closed.
func (s *replicaSet) writeOwnReplica(name string, replica *replication.Replica, stop <-chan struct{}) {
	s.mutex.Lock()
	peer := s.source.NewPeer(replica.GetReport(), true)
	s.mutex.Unlock()
	for isLast := false; !isLast; {
		// The backoff after a failed write ends with the leadership, so a repetition would spin.
		if s.ctx.Err() != nil {
			<-stop
		}
		isLast = isClosed(stop)
		s.mutex.Lock()
		command := peer.BuildCommand(time.Now())
		s.mutex.Unlock()
		if command.Sequence == 0 {
			select {
			case <-stop:
			case <-s.wakeOwn:
			}
			continue
		}
		report := replica.ApplyCommand(s.ctx, command)
		s.mutex.Lock()
		peer.ApplyReport(report)
		s.updateFailure(name, peer.GetFailure())
		s.mutex.Unlock()
	}
}

// updateReplicas passes the settled receipts and the new anchors to the members.
func (l *leader) updateReplicas() {
	receipts := l.prefix.stitcher.GetProvenReceipts()
	if l.replicas.source.SetReceipts(receipts[:min(len(receipts), l.countSettledRanges())]) {
		l.replicas.wakeSessions()
	}
	l.unsavedAnchors = append(l.unsavedAnchors, slices.Concat(l.workers.scheduler.GetWalker().TakeProven()...)...)
	// Until then, a corrected configuration may name another chain.
	if l.hasIdentity() {
		l.replicas.addAnchors(l.unsavedAnchors)
		l.unsavedAnchors = nil
	}
}

// countSettledRanges returns the number of aligned ranges whose content the record has settled.
func (l *leader) countSettledRanges() int { return l.prefix.size.Index(l.getSettled().Ledger + 1) }

// LacksReceipts implements replication.Restorer.
func (l *leader) LacksReceipts() bool {
	return len(l.prefix.stitcher.GetProvenReceipts()) < l.countSettledRanges()
}

// RestoreReceipts implements replication.Restorer.
func (l *leader) RestoreReceipts(receipts []*chain.Receipt) {
	// Otherwise a mistyped trusted hash would have the node discard the segments that it contradicts.
	if err := checkReceiptsAreTrusted(receipts, l.options.TrustedHashes); err != nil {
		l.end(newMismatchError(err))
		return
	}
	if err := l.extendReceipts(receipts); err != nil {
		l.logger.Warn("a member's receipts contradict the node's, and are replaced", "error", err)
	}
	l.updateReplicas()
	l.wakeStep.Notify()
}

func checkReceiptsAreTrusted(receipts []*chain.Receipt, trusted []chain.Anchor) error {
	for _, receipt := range receipts {
		index, isTrusted := slices.BinarySearchFunc(trusted, receipt.Range.Last, compareAnchorLedger)
		if isTrusted && trusted[index].Hash != receipt.End.HeaderHash {
			return &trust.ConflictError{Ledger: receipt.Range.Last, Known: receipt.End.HeaderHash, New: trusted[index].Hash}
		}
	}
	return nil
}

// extendReceipts stitches those of receipts, which is in ascending order, that the record has settled and the prefix lacks.
func (l *leader) extendReceipts(receipts []*chain.Receipt) error {
	p := l.prefix
	if len(p.stitcher.GetProvenReceipts()) < len(p.stitcher.GetReceipts()) {
		p.stitcher.DiscardUnproven()
	}
	p.isStitchingDue = true
	defer proposal.RestoreTail(p.stitcher, &l.record.Tail)
	for _, receipt := range receipts {
		index := p.size.Index(receipt.Range.First)
		if index >= l.countSettledRanges() {
			break
		}
		if index < len(p.stitcher.GetReceipts()) {
			continue
		}
		if err := p.stitcher.ExtendWithEvidence(stitcher.Evidence{IsMarked: true}, receipt); err != nil {
			return err
		}
	}
	return nil
}

// RestoreAnchors implements replication.Restorer.
func (l *leader) RestoreAnchors(anchors []chain.Anchor) bool {
	return l.prefix.anchors.Add(anchors...) == nil
}
