package replication

import (
	"slices"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// fetchTimeout is how long one member's answer is awaited before another is asked for the same items.
const fetchTimeout = 4 * protocol.HeartbeatInterval

// Restorer is the leader's state, which takes what other members hold beyond the leader's own replica.
type Restorer interface {
	// LacksReceipts reports whether the record covers aligned ranges of which the leader has no receipt.
	LacksReceipts() bool
	// RestoreReceipts offers the receipts that follow those of the Source. The leader passes those that it accepts to SetReceipts.
	RestoreReceipts([]*chain.Receipt)
	// RestoreAnchors offers anchors of the present revision, and reports whether the leader has accepted them.
	RestoreAnchors([]chain.Anchor) bool
	// RestoreSummary offers a summary that is newer than that of the Source.
	RestoreSummary(Summary)
}

// Source is what the leader distributes. It and its peers do no I/O, and are not safe for concurrent use.
type Source struct {
	epoch    uint64
	restorer Restorer

	receipts       sourceList[*chain.Receipt]
	anchors        sourceList[AnchorBatch]
	anchorRevision uint64
	summary        *Summary
}

type sourceList[Item any] struct {
	list[Item]
	// fetchTime is when the unanswered fetch was sent, or zero.
	fetchTime time.Time
}

// NewSource returns the source of the leadership with the given epoch. It is empty but for summary.
func NewSource(epoch, anchorRevision uint64, summary Summary, restorer Restorer) *Source {
	s := &Source{epoch: epoch, restorer: restorer, anchorRevision: anchorRevision, summary: &summary}
	s.receipts.list = newReceiptList(true)
	s.anchors.list = newAnchorList()
	return s
}

// SetReceipts extends the receipts to all, and reports whether that has added any.
func (s *Source) SetReceipts(all []*chain.Receipt) bool {
	added := all[min(len(all), len(s.receipts.items)):]
	s.receipts.appendItems(added)
	return len(added) > 0
}

// ClearReceipts lets the next SetReceipts replace every receipt.
func (s *Source) ClearReceipts() { s.receipts.truncate(0) }

// AddAnchors appends anchors.
func (s *Source) AddAnchors(anchors []chain.Anchor) {
	for batch := range slices.Chunk(anchors, maxBatchAnchors) {
		s.anchors.appendItems([]AnchorBatch{{Revision: s.anchorRevision, Anchors: batch}})
	}
}

// SetSummary replaces the summary, and gives it the next version. No other member's is restored afterwards.
func (s *Source) SetSummary(summary Summary) {
	summary.Version = Version{Epoch: s.epoch, Sequence: s.summary.Version.Sequence + 1}
	s.summary = &summary
}

// Peer is the leader's end of one member's session.
type Peer struct {
	source        *Source
	isCoordinator bool
	// IsReceiver selects the members to which the receipts and the summary are sent. The others keep what they have.
	IsReceiver bool

	sentSequence, answeredSequence uint64

	receipts, anchors peerList
	summaryVersion    Version
	failure           string
}

// peerList is what the leader knows of one list of a member.
type peerList struct {
	end Position
	// isUnusable is true once a fetch has added nothing to the source.
	isUnusable bool
}

// NewPeer returns the peer of a member whose first report is report.
func (s *Source) NewPeer(report *Report, isCoordinator bool) *Peer {
	p := &Peer{source: s, isCoordinator: isCoordinator, IsReceiver: isCoordinator}
	p.setPositions(report)
	return p
}

func (p *Peer) setPositions(report *Report) {
	p.receipts.end = report.Receipts.End
	p.anchors.end = report.Anchors.End
	p.summaryVersion = report.SummaryVersion
	p.failure = report.Failure
}

// GetFailure returns why the member's disk has refused the last command, or "".
func (p *Peer) GetFailure() string { return p.failure }

// GetReceiptCount returns the number of receipts that the member has last reported.
func (p *Peer) GetReceiptCount() int { return p.receipts.end.Count }

// HasMore reports whether the member holds something that the source has yet to fetch.
func (p *Peer) HasMore() bool {
	return p.hasMoreReceipts() || p.hasMoreAnchors() || p.hasNewerSummary()
}

func (p *Peer) hasMoreReceipts() bool {
	return !p.receipts.isUnusable && p.receipts.end.Count > len(p.source.receipts.items) && p.source.restorer.LacksReceipts()
}

func (p *Peer) hasMoreAnchors() bool {
	return !p.anchors.isUnusable && p.anchors.end.Count > len(p.source.anchors.items)
}

// hasNewerSummary is false once this leadership has set a summary. Only records that were all rolled back allow a later epoch than its own.
func (p *Peer) hasNewerSummary() bool {
	own := p.source.summary.Version
	return own.Epoch != p.source.epoch && p.summaryVersion.IsNewerThan(own)
}

// BuildCommand returns the next command, which is a heartbeat if the last one is unanswered or nothing is due.
func (p *Peer) BuildCommand(now time.Time) *Command {
	s := p.source
	heartbeat := Command{Epoch: s.epoch}
	if p.answeredSequence != p.sentSequence {
		return &heartbeat
	}
	command := heartbeat
	// A leader that lacks receipts must not shorten a list that may have them.
	mayShorten := !s.restorer.LacksReceipts()
	command.Receipts = s.receipts.buildCommand(now, p.receipts.end, p.hasMoreReceipts(), mayShorten)
	if write := command.Receipts.Write; write != nil && !p.IsReceiver {
		// Only a list that contradicts the source is changed: it is emptied.
		write.Items = nil
		if write.Start == p.receipts.end {
			command.Receipts.Write = nil
		}
	}
	if p.isCoordinator {
		command.Anchors = s.anchors.buildCommand(now, p.anchors.end, p.hasMoreAnchors(), true)
	}
	if p.hasNewerSummary() {
		command.FetchesSummary = true
	} else if p.IsReceiver && p.summaryVersion != s.summary.Version {
		command.Summary = s.summary
	}
	// After a failure, even an empty command shows that it has ended.
	if command == heartbeat && p.failure == "" {
		return &heartbeat
	}
	p.sentSequence++
	command.Sequence = p.sentSequence
	return &command
}

func (l *sourceList[Item]) buildCommand(now time.Time, peerEnd Position, hasMore, mayShorten bool) (command ListCommand[Item]) {
	switch {
	case hasMore:
		if now.Sub(l.fetchTime) > fetchTimeout {
			l.fetchTime = now
			command.FetchFrom = new(len(l.items))
		}
	case peerEnd == l.getEnd():
	case l.hasPrefix(peerEnd):
		command.Write = l.getBatch(peerEnd.Count)
	case mayShorten:
		command.Write = l.getBatch(0)
	}
	return command
}

func (l *sourceList[Item]) getBatch(start int) *Batch[Item] {
	return &Batch[Item]{Start: l.getPosition(start), Items: l.items[start:min(len(l.items), start+l.maxBatchSize)]}
}

// ApplyReport reports whether report answers a command, so that another may be due.
func (p *Peer) ApplyReport(report *Report) bool {
	if report.Sequence == 0 {
		return false
	}
	s := p.source
	p.answeredSequence = report.Sequence
	p.setPositions(report)
	s.receipts.restoreBatch(report.Receipts.Fetched, &p.receipts, s.restorer.RestoreReceipts)
	s.anchors.restoreBatch(report.Anchors.Fetched, &p.anchors, s.restoreAnchors)
	if report.Summary != nil && p.hasNewerSummary() {
		s.summary = report.Summary
		s.restorer.RestoreSummary(*report.Summary)
	}
	return true
}

// restoreBatch passes the items of fetched, which may be nil, that continue the list to restore.
func (l *sourceList[Item]) restoreBatch(fetched *Batch[Item], peer *peerList, restore func([]Item)) {
	if fetched == nil {
		return
	}
	l.fetchTime = time.Time{}
	if !l.hasPrefix(fetched.Start) {
		peer.isUnusable = true
		return
	}
	if knownCount := len(l.items) - fetched.Start.Count; knownCount < len(fetched.Items) {
		restore(fetched.Items[knownCount:])
	}
	peer.isUnusable = len(l.items) == fetched.Start.Count
}

func (s *Source) restoreAnchors(batches []AnchorBatch) {
	for _, batch := range batches {
		if batch.Revision != s.anchorRevision || !s.restorer.RestoreAnchors(batch.Anchors) {
			return
		}
		s.anchors.appendItems([]AnchorBatch{batch})
	}
}
