package consensus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// MaxRecordBytes limits a Record as JSON, so that its State fits the record file. A State that no voter could write would stop the group.
const MaxRecordBytes = 48 << 10

// Member is one process's part in the consensus. It is safe for concurrent use.
type Member struct {
	options Options
	links   linkSet
	// updateSlot serializes Update, whose concurrent proposals would only refuse each other.
	updateSlot chan struct{}
	needsWrite wait.Signal
	fatalError chan error
	view       atomic.Pointer[view]

	mutex   sync.Mutex
	machine *machine
	// readAnswered is closed and replaced when machine.reads.answered grows.
	readAnswered chan struct{}
}

// view is a Status with the State that it describes. changed is closed when the view is replaced.
type view struct {
	status    Status
	committed *State
	saved     storeWrite
	time      time.Time
	changed   chan struct{}
}

// UnavailableError reports that a read or an update did not reach a quorum before its context ended.
type UnavailableError struct {
	// Cause is for the operator.
	Cause        string
	contextError error
}

func (e *UnavailableError) Error() string { return "no quorum: " + e.Cause }
func (e *UnavailableError) Unwrap() error { return e.contextError }

// New returns a member that does nothing until Run is called.
func New(options Options) *Member {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	m := &Member{
		options: options, machine: newMachine(options, time.Now()), updateSlot: make(chan struct{}, 1),
		needsWrite: wait.NewSignal(), fatalError: make(chan error, 1), readAnswered: make(chan struct{}),
	}
	m.links.self = introduction{Version: protocol.Version, NodeID: options.NodeID, Process: m.machine.self.Process}
	m.links.client = transport.NewCallClient(options.Credentials)
	m.links.receive = func(sender Process, messages []*message) {
		for _, received := range messages {
			m.handleEvent(func(now time.Time) { m.machine.receive(now, sender, received) })
		}
	}
	m.links.disconnect = func(processID uint64) { m.handleEvent(func(now time.Time) { m.machine.disconnect(now, processID) }) }
	m.view.Store(&view{status: m.machine.buildStatus(), changed: make(chan struct{})})
	return m
}

// RegisterHandler adds the procedure by which other members reach this one.
func (m *Member) RegisterHandler(mux *http.ServeMux) {
	transport.HandleSession(mux, linkProcedure, m.links.acceptLink)
}

// Run takes part in the consensus until ctx ends, and then returns nil once Options.Save is no longer running.
// It returns an *OtherNodeError, having saved nothing, if the directory is of another node than the running members.
func (m *Member) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	m.links.start(ctx)
	defer m.links.stop()
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() { m.runWrites(ctx) })
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		m.handleEvent(m.machine.tick)
		select {
		case <-ctx.Done():
			return nil
		case err := <-m.fatalError:
			return err
		case now := <-ticker.C:
			m.links.closeIdleLinks(now)
		}
	}
}

// handleEvent passes one event to the machine, and carries out what it has decided.
func (m *Member) handleEvent(event func(now time.Time)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	machine := m.machine
	answered := machine.reads.answered
	now := time.Now()
	event(now)
	if machine.fatalError != nil {
		select {
		case m.fatalError <- machine.fatalError:
		default:
		}
	}
	m.links.send(machine.outbox)
	machine.outbox = machine.outbox[:0]
	if machine.disk.needsWrite() {
		m.needsWrite.Notify()
	}
	m.updateView(now)
	if machine.reads.answered > answered {
		close(m.readAnswered)
		m.readAnswered = make(chan struct{})
	}
}

// updateView publishes a commit or a change of the quorum at once, and other changes within a heartbeat.
func (m *Member) updateView(now time.Time) {
	previous := m.view.Load()
	saved := m.machine.getSavedCommit()
	isUnchanged := previous.committed == m.machine.committed && previous.saved == saved && previous.status.HasQuorum == m.machine.hasQuorum()
	if isUnchanged && now.Sub(previous.time) < protocol.HeartbeatInterval {
		return
	}
	next := &view{status: m.buildStatus(now), committed: m.machine.committed, saved: saved, time: now, changed: previous.changed}
	if isUnchanged && reflect.DeepEqual(next.status, previous.status) {
		m.view.Store(next)
		return
	}
	next.changed = make(chan struct{})
	m.view.Store(next)
	close(previous.changed)
	m.logChange(&previous.status, &next.status)
}

func (m *Member) buildStatus(now time.Time) Status {
	status := m.machine.buildStatus()
	status.Problems = append(status.Problems, m.links.listRefusals(now)...)
	if !status.HasQuorum {
		status.Cause = strings.Join(append([]string{status.Cause}, status.Problems...), ". Also, ")
	}
	return status
}

func (m *Member) logChange(previous, next *Status) {
	switch {
	case !next.HasQuorum && next.Cause != previous.Cause:
		m.options.Logger.Info("no quorum", "cause", next.Cause)
	case next.HasQuorum && (next.RaftLeader != previous.RaftLeader || !reflect.DeepEqual(next.Voters, previous.Voters)):
		m.options.Logger.Info(
			"quorum",
			"generation",
			next.Generation,
			"term",
			next.RaftTerm,
			"raft_leader",
			next.RaftLeader,
			"voters",
			next.Voters,
		)
	}
}

func (m *Member) runWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.needsWrite:
		}
		var state *State
		m.mutex.Lock()
		if m.machine.disk.needsWrite() {
			state = m.machine.disk.beginWrite(time.Now())
		}
		m.mutex.Unlock()
		if state == nil {
			continue
		}
		err := m.options.Save(*state)
		m.handleEvent(func(now time.Time) { m.machine.endWrite(now, state, err) })
		if err != nil {
			wait.Sleep(ctx, protocol.HeartbeatInterval)
		}
	}
}

// GetStatus returns the present view, and a channel that is closed when it changes. It never blocks.
func (m *Member) GetStatus() (Status, <-chan struct{}) {
	current := m.view.Load()
	return current.status, current.changed
}

// GetLinkDelay returns by how much the measured round trips have extended FailureTimeout.
func (m *Member) GetLinkDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.machine.timeout - FailureTimeout
}

// Read returns the committed record, linearizably. Concurrent calls share one round to the voters.
// If ctx ends first, it returns an *UnavailableError.
func (m *Member) Read(ctx context.Context) (*protocol.Record, error) {
	var request uint64
	m.handleEvent(func(now time.Time) { request = m.machine.beginRead(now) })
	for {
		m.mutex.Lock()
		isAnswered := m.machine.reads.answered >= request
		committed := m.machine.committed
		answered := m.readAnswered
		m.mutex.Unlock()
		if isAnswered {
			return &committed.Record, nil
		}
		select {
		case <-answered:
		case <-ctx.Done():
			return nil, m.newUnavailableError(ctx)
		}
	}
}

func (m *Member) newUnavailableError(ctx context.Context) error {
	status := m.view.Load().status
	cause := status.Cause
	if status.HasQuorum {
		cause = fmt.Sprintf("a majority of the voters (%s) has not answered in time", strings.Join(status.Voters, ", "))
		cause = strings.Join(append([]string{cause}, status.Problems...), ". Also, ")
	}
	return &UnavailableError{Cause: cause, contextError: context.Cause(ctx)}
}

// Update applies change to a copy of the committed record and proposes the result, until change leaves the committed record
// as it is. It returns that record. So change must be idempotent, and free of other effects. An error of change is returned.
// If ctx ends first, Update returns an *UnavailableError, and the change may still be committed.
//
// The committed record of this process may be stale, so call Read first if "nothing to change" must be current.
func (m *Member) Update(ctx context.Context, change func(*protocol.Record) error) (*protocol.Record, error) {
	select {
	case m.updateSlot <- struct{}{}:
		defer func() { <-m.updateSlot }()
	case <-ctx.Done():
		return nil, m.newUnavailableError(ctx)
	}
	for {
		current := m.view.Load()
		if base := current.committed; base != nil {
			proposal, err := buildProposal(&base.Record, change)
			if err != nil {
				return nil, err
			}
			// A removed store may be stopped once Update returns, so no cold start may still need it.
			if proposal == nil && len(base.listRemovedVoters()) == 0 {
				return &base.Record, nil
			}
			if proposal != nil {
				m.handleEvent(func(now time.Time) { m.machine.propose(now, base, proposal) })
			}
		}
		select {
		case <-current.changed:
		case <-time.After(protocol.HeartbeatInterval):
		case <-ctx.Done():
			return nil, m.newUnavailableError(ctx)
		}
	}
}

// buildProposal returns the encoded result of change, or nil if that equals base.
func buildProposal(base *protocol.Record, change func(*protocol.Record) error) ([]byte, error) {
	before := encodeValue(base)
	next := decodeValue[protocol.Record](before)
	if err := change(next); err != nil {
		return nil, err
	}
	after := encodeValue(next)
	if bytes.Equal(before, after) {
		return nil, nil
	}
	if next.Watermark.Ledger < base.Watermark.Ledger {
		return nil, fmt.Errorf("the proposed watermark %d is below the committed one, %d", next.Watermark.Ledger, base.Watermark.Ledger)
	}
	for _, store := range base.Stores {
		// Without its entry, the configuration would add a removed store again, and nothing would take a member's vote.
		if next.FindStore(store.Name) == nil {
			return nil, fmt.Errorf("the proposed record lacks the store %s; expected it in the state %s", store.Name, protocol.MemberRemoved)
		}
	}
	stored, err := json.Marshal(next)
	if err != nil {
		return nil, err
	}
	if len(stored) > MaxRecordBytes {
		return nil, fmt.Errorf("the proposed record has %d bytes, limit %d", len(stored), MaxRecordBytes)
	}
	return after, nil
}

// DeclareLost lets this coordinator's next cold start proceed without the absent members of the given name, or the coordinator
// with that address. isUnsafe states that the lost members no longer run, and is needed for several, or if no report has a record.
// It returns ErrHasQuorum while the group works. Any other error tells the operator why the request is refused.
func (m *Member) DeclareLost(name string, isUnsafe bool) (err error) {
	m.handleEvent(func(now time.Time) { err = m.machine.declareLost(now, name, isUnsafe) })
	return err
}

// HasSuccessor reports whether a cold start hears another process in place of the voter with the given name.
// DeclareLost then concerns only the former process, and the member stays.
func (m *Member) HasSuccessor(name string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(findDisplaced(m.machine.listReports(), name)) > 0
}
