package segmentstore

import (
	"slices"

	"ledgersync/internal/wire/protocol"
)

// changeQueue holds the changes of an entryTable that its subscriber has not taken. The table's mutex guards it.
type changeQueue struct {
	table   *entryTable
	notify  func()
	changes []protocol.SegmentChange
	// omitted holds the members that the subscriber's inventory lacks because they were unreadable.
	omitted []*entry
}

// subscribe ends the previous queue. It returns the members, and a queue of every later change.
func (t *entryTable) subscribe(notify func()) ([]*entry, *changeQueue) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.subscriber = &changeQueue{table: t, notify: notify}
	return t.collectEntries(), t.subscriber
}

// takeOmitted returns the current queue, and removes its omitted members. Both are nil without a subscriber.
func (t *entryTable) takeOmitted() (*changeQueue, []*entry) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.subscriber == nil {
		return nil, nil
	}
	omitted := t.subscriber.omitted
	t.subscriber.omitted = nil
	return t.subscriber, omitted
}

// add requires the table's mutex. A nil q is allowed.
func (q *changeQueue) add(change protocol.SegmentChange) {
	if q != nil {
		q.changes = append(q.changes, change)
		q.notify()
	}
}

func (q *changeQueue) omit(held *entry) {
	q.table.mutex.Lock()
	defer q.table.mutex.Unlock()
	q.omitted = append(q.omitted, held)
}

// announce adds changes, which describe held. If held has left the table, they would follow its removal, so it stays omitted.
func (q *changeQueue) announce(held *entry, changes []protocol.SegmentChange) {
	q.table.mutex.Lock()
	defer q.table.mutex.Unlock()
	if !slices.Contains(q.table.getGroup(held.id.Range.First), held) {
		q.omitted = append(q.omitted, held)
		return
	}
	for _, change := range changes {
		q.add(change)
	}
}

func (q *changeQueue) take() []protocol.SegmentChange {
	q.table.mutex.Lock()
	defer q.table.mutex.Unlock()
	count := min(len(q.changes), protocol.MaxBatchItems)
	taken := q.changes[:count:count]
	q.changes = q.changes[count:]
	if len(q.changes) > 0 {
		q.notify()
	} else {
		q.changes = nil
	}
	return taken
}

func (q *changeQueue) close() {
	q.table.mutex.Lock()
	defer q.table.mutex.Unlock()
	if q.table.subscriber == q {
		q.table.subscriber = nil
	}
}
