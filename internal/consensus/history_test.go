package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

var historyCount = flag.Int("histories", 30, "number of random histories in TestRandomHistories")

// history runs the product's machines, with the real raft library, through random faults on one goroutine.
// It complements the search, which trusts raft and the code around it. Raft's own timeouts are not seeded.
type history struct {
	*rand.Rand
	now        time.Time
	options    Options
	hosts      []*historyHost
	inFlight   []delivery
	hasFaults  bool
	hasClients bool
	// floor is the highest committed watermark of which a copy has survived. No read that begins now may be lower.
	floor                 chain.Sequence
	readCount, coldStarts int
	generation            uint64
	violation             error
}

type historyHost struct {
	key     memberKey
	machine *machine // nil while it is down
	// disks holds every State that it has saved. The last is the present one.
	disks        []State
	writing      *State
	frozenUntil  time.Time
	failingUntil time.Time
	side         int
	// readFloors holds the floor at the beginning of each unanswered read, by request.
	readFloors map[uint64]chain.Sequence
	answerTime time.Time
}

type delivery struct {
	from, to *historyHost
	sender   Process
	message  *message
	dueTime  time.Time
}

func newHistory(seed uint64) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(0, 0), hasFaults: true, hasClients: true}
	for index := range 1 + h.IntN(6) {
		h.hosts = append(h.hosts, &historyHost{key: memberKey{RoleStore, fmt.Sprint("s", index)}, disks: []State{{}}})
		h.options.StoreNames = append(h.options.StoreNames, fmt.Sprint("s", index))
	}
	for index := range 1 + 2*h.IntN(2) {
		h.hosts = append(h.hosts, &historyHost{key: memberKey{RoleCoordinator, fmt.Sprint("c", index)}, disks: []State{{}}})
		h.options.Coordinators = append(h.options.Coordinators, fmt.Sprint("c", index))
	}
	return h
}

func (host *historyHost) getDisk() *State { return &host.disks[len(host.disks)-1] }

func (h *history) startProcess(host *historyHost) {
	options := h.options
	options.Role = host.key.Role
	options.Name = host.key.Name
	options.Address = host.key.Name
	options.State = *host.getDisk()
	host.machine = newMachine(options, h.now)
	host.readFloors = map[uint64]chain.Sequence{}
}

func (h *history) crashProcess(host *historyHost) {
	if host.machine == nil {
		return
	}
	processID := host.machine.self.ProcessID
	host.machine = nil
	host.writing = nil
	// After a kill the others see its links end, and after a power loss they do not.
	for _, other := range h.hosts {
		if h.isRunning(other) && other.side == host.side && h.IntN(2) == 0 {
			other.machine.disconnect(h.now, processID)
			h.collectOutput(other)
		}
	}
	if h.IntN(2) == 0 {
		h.rollBackDisk(host)
	}
}

// rollBackDisk restores an earlier or the empty disk, unless that has the last copy of a watermark on a named member.
func (h *history) rollBackDisk(host *historyHost) {
	earlier := host.disks[h.IntN(len(host.disks))*h.IntN(2)]
	hasOtherCopy := slices.ContainsFunc(h.hosts, func(other *historyHost) bool {
		isAlwaysHeard := other.key.Role == RoleStore || len(h.options.Coordinators) == 1
		return other != host && isAlwaysHeard && other.getDisk().Position.compare(host.getDisk().Position) >= 0
	})
	if hasOtherCopy {
		host.disks = append(host.disks, earlier)
	}
}

func (h *history) isRunning(host *historyHost) bool {
	return host.machine != nil && !h.now.Before(host.frozenUntil)
}

// collectOutput sends the messages of a machine, and checks what it has committed and read.
func (h *history) collectOutput(host *historyHost) {
	m := host.machine
	for _, sent := range m.outbox {
		to := h.hosts[slices.IndexFunc(h.hosts, func(other *historyHost) bool { return other.key.Name == sent.address })]
		h.sendMessage(delivery{from: host, to: to, sender: m.self.Process, message: sent.message, dueTime: h.now})
	}
	m.outbox = nil
	if m.fatalError != nil {
		h.violation = m.fatalError
	}
	if m.committed == nil {
		return
	}
	watermark := m.committed.Record.Watermark.Ledger
	for request, floor := range host.readFloors {
		if request > m.reads.answered {
			continue
		}
		if watermark < floor {
			h.violation = fmt.Errorf("%s read the watermark %d after %d was committed", host.key, watermark, floor)
		}
		delete(host.readFloors, request)
		host.answerTime = h.now
		h.readCount++
	}
	h.floor = max(h.floor, watermark)
	if m.committed.Position.Generation > h.generation {
		h.generation = m.committed.Position.Generation
		h.coldStarts++
	}
}

func (h *history) sendMessage(sent delivery) {
	if !h.hasFaults {
		h.inFlight = append(h.inFlight, sent)
		return
	}
	for range [...]int{0, 2, 1}[min(h.IntN(50), 2)] {
		if h.IntN(20) == 0 {
			sent.dueTime = h.now.Add(time.Duration(h.Int64N(int64(4 * FailureTimeout))))
		}
		h.inFlight = append(h.inFlight, sent)
	}
}

func (h *history) deliverMessages() {
	pending := h.inFlight
	h.inFlight = nil
	if h.hasFaults {
		h.Shuffle(len(pending), func(a, b int) { pending[a], pending[b] = pending[b], pending[a] })
	}
	for _, next := range pending {
		switch {
		case next.to.machine == nil || next.to.side != next.from.side:
		case h.now.Before(next.dueTime) || !h.isRunning(next.to):
			h.inFlight = append(h.inFlight, next)
		default:
			next.to.machine.receive(h.now, next.sender, next.message)
			h.collectOutput(next.to)
		}
	}
}

func (h *history) stepDisk(host *historyHost) {
	m := host.machine
	if host.writing == nil && m.disk.needsWrite() {
		host.writing = m.disk.beginWrite(h.now)
	}
	if host.writing == nil || h.hasFaults && h.IntN(3) == 0 {
		return
	}
	var err error = syscall.EIO
	if !h.now.Before(host.failingUntil) {
		err = nil
		host.disks = append(host.disks, *host.writing)
	}
	m.endWrite(h.now, host.writing, err)
	host.writing = nil
}

func (h *history) stepClients(host *historyHost) {
	m := host.machine
	if h.IntN(6) == 0 {
		host.readFloors[m.beginRead(h.now)] = h.floor
	}
	if h.IntN(8) == 0 && m.committed != nil && host.key.Role == RoleCoordinator {
		m.propose(h.now, m.committed, mustSucceed(buildProposal(&m.committed.Record, func(record *protocol.Record) error {
			record.Watermark.Ledger++
			return nil
		})))
	}
	// Safety must not depend on the trigger, so some cold starts begin beside a working group.
	if h.hasFaults && h.IntN(300) == 0 && host.key.Role == RoleCoordinator {
		m.trigger.lastGeneration = max(m.trigger.lastGeneration, m.disk.stored.Position.Generation) + 1
		m.trigger.round = &round{ballot: ballot{Generation: m.trigger.lastGeneration, ProcessID: m.self.ProcessID}, roster: m.trigger.roster}
		for _, other := range h.hosts {
			m.sendToAddress(other.key.Name, &message{Kind: kindSeal, Ballot: m.trigger.round.ballot})
		}
		m.sendRound()
		m.flush()
	}
}

func (h *history) step() {
	h.now = h.now.Add(tickInterval)
	for _, host := range h.hosts {
		if h.isRunning(host) {
			host.machine.tick(h.now)
			if h.hasClients {
				h.stepClients(host)
			}
			h.stepDisk(host)
			h.collectOutput(host)
		}
	}
	for range 3 {
		h.deliverMessages()
	}
}

func (h *history) injectFault(meanSteps int) {
	host := h.hosts[h.IntN(len(h.hosts))]
	duration := time.Duration(h.Int64N(int64(8 * FailureTimeout)))
	switch draw := h.IntN(20 * meanSteps); {
	case draw < 8:
		h.crashProcess(host)
	case draw < 9:
		for _, other := range h.hosts {
			h.crashProcess(other)
		}
	case draw < 11:
		host.frozenUntil = h.now.Add(duration)
	case draw < 13:
		host.failingUntil = h.now.Add(duration)
	case draw < 20:
		sideCount := 1 + (draw-13)/5
		for _, other := range h.hosts {
			other.side = h.IntN(sideCount)
		}
	}
}

func (h *history) run() error {
	meanSteps := []int{10, 30, 100}[h.IntN(3)]
	for range time.Minute / tickInterval {
		for _, host := range h.hosts {
			if host.machine == nil && h.IntN(10) == 0 {
				h.startProcess(host)
			}
		}
		h.injectFault(meanSteps)
		h.step()
	}
	for _, host := range h.hosts {
		if host.machine == nil {
			h.startProcess(host)
		}
	}
	return h.expectRecovery()
}

// runWithOneDeath cuts off and freezes members, and kills one store for good in between. No process restarts.
func (h *history) runWithOneDeath() error {
	h.hasFaults = false
	for _, host := range h.hosts {
		h.startProcess(host)
	}
	for range FailureTimeout / tickInterval {
		h.step()
	}
	generation := h.generation
	for range 100 + h.IntN(300) {
		host := h.hosts[h.IntN(len(h.hosts))]
		switch h.IntN(30) {
		case 0:
			host.frozenUntil = h.now.Add(time.Duration(h.Int64N(int64(3 * FailureTimeout))))
		case 1, 2:
			host.side = h.IntN(3) / 2
		}
		h.step()
	}
	// A death in the middle of a cold start stops the node, by design.
	if slices.ContainsFunc(h.hosts, func(host *historyHost) bool { return host.machine.group == nil }) || h.generation != generation {
		return h.violation
	}
	h.crashProcess(h.hosts[h.IntN(len(h.options.StoreNames))])
	return h.expectRecovery()
}

// expectRecovery ends the faults, and requires that the watermark advances and every running member reads it.
func (h *history) expectRecovery() error {
	h.hasFaults = false
	for _, host := range h.hosts {
		*host = historyHost{key: host.key, machine: host.machine, disks: host.disks, writing: host.writing, readFloors: host.readFloors}
	}
	target := h.floor + 3
	isWaiting := func(host *historyHost) bool {
		return host.machine != nil && host.answerTime.IsZero() || h.floor < target
	}
	for deadline := h.now.Add(time.Minute); h.violation == nil && slices.ContainsFunc(h.hosts, isWaiting); h.step() {
		if h.now.After(deadline) {
			return fmt.Errorf("no progress for a minute after the faults: %+v", h.hosts[len(h.hosts)-1].machine.buildStatus())
		}
	}
	return h.violation
}

func TestRandomHistoriesReadNoLowerWatermarkAndRecover(t *testing.T) {
	t.Parallel()
	readCount, coldStarts := 0, 0
	for seed := range uint64(*historyCount) {
		h := newHistory(seed)
		if err := h.run(); err != nil {
			t.Errorf("seed %d, %d members: %v", seed, len(h.hosts), err)
		}
		readCount += h.readCount
		coldStarts += h.coldStarts
	}
	t.Logf("%d histories, %d reads, %d cold starts", *historyCount, readCount, coldStarts)
}

func TestRandomHistoriesSurviveOneDeadStoreAfterPartitions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4 * *historyCount) {
		h := newHistory(seed)
		if len(h.hosts) < smallVoterCount {
			continue
		}
		if err := h.runWithOneDeath(); err != nil {
			t.Errorf("seed %d, %d members: %v", seed, len(h.hosts), err)
		}
	}
}

// countReadMessages returns the number of messages that 100 reads cost, one after another at a learner.
func countReadMessages(storeCount int) (messageCount int) {
	h := &history{Rand: rand.New(rand.NewPCG(1, 0)), now: time.Unix(0, 0), options: Options{Coordinators: []string{"c0"}}}
	h.hosts = []*historyHost{{key: memberKey{RoleCoordinator, "c0"}, disks: []State{{}}}}
	for index := range storeCount {
		h.hosts = append(h.hosts, &historyHost{key: memberKey{RoleStore, fmt.Sprint("s", index)}, disks: []State{{}}})
		h.options.StoreNames = append(h.options.StoreNames, fmt.Sprint("s", index))
	}
	for _, host := range h.hosts {
		h.startProcess(host)
	}
	for range 2 * FailureTimeout / tickInterval {
		h.step()
	}
	reader := h.hosts[0]
	for len(h.inFlight) > 0 {
		h.deliverMessages()
	}
	for range 100 {
		reader.readFloors[reader.machine.beginRead(h.now)] = h.floor
		for h.collectOutput(reader); len(h.inFlight) > 0; h.deliverMessages() {
			messageCount += len(h.inFlight)
		}
	}
	if h.readCount != 100 {
		return 0
	}
	return messageCount
}

func TestReadCostsOneRoundToTheVotersWhateverTheNumberOfStores(t *testing.T) {
	t.Parallel()
	for storeCount, voterCount := range map[int]int{4: smallVoterCount, 5: largeVoterCount, 64: largeVoterCount} {
		// The request and its reply, and a heartbeat and its reply for each other voter.
		if expected, actual := 100*2*voterCount, countReadMessages(storeCount); actual != expected {
			t.Errorf("messages for 100 reads with %d stores: expected %d, actual %d", storeCount, expected, actual)
		}
	}
}
