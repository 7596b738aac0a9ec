package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
)

// A read that begins during a request needs the next one. That is sent at once if the last
// is older than readSpacing, unless maxPendingReads are in flight, and otherwise with the next confirmation.
const (
	readSpacing     = 2 * time.Millisecond
	maxPendingReads = 4
)

// reads numbers the requests for raft's read index. A read is answered by any request that was sent after the read began.
type reads struct {
	// requested is the request that the latest read needs, and sent the last one that was sent.
	requested, sent uint64
	// confirmed is the last request that a quorum has confirmed, and answered the last one whose entry is applied as well.
	confirmed, answered uint64
	sendTime            time.Time // of sent
}

type confirmedRead struct{ request, index uint64 }

func (r *reads) canSend(now time.Time) bool {
	pendingCount := r.sent - r.confirmed
	return pendingCount == 0 || pendingCount < maxPendingReads && now.Sub(r.sendTime) >= readSpacing
}

// beginRead returns a request number. Once reads.answered reaches it, committed is linearizable for this read.
func (m *machine) beginRead(now time.Time) uint64 {
	m.now = now
	request := m.reads.sent + 1
	m.reads.requested = request
	if m.reads.canSend(now) {
		m.repeatRead()
		m.flush()
	}
	return request
}

// repeatRead sends a new request if a read is waiting. Requests may be lost, and on a slow link several are in flight.
func (m *machine) repeatRead() {
	if m.group == nil || m.reads.answered >= m.reads.requested {
		return
	}
	m.reads.sent++
	m.reads.sendTime = m.now
	m.group.ReadIndex(binary.LittleEndian.AppendUint64(nil, m.reads.sent))
}

func (m *machine) confirmReads(readStates []raft.ReadState) {
	g := m.group
	for _, state := range readStates {
		request := binary.LittleEndian.Uint64(state.RequestCtx)
		m.reads.confirmed = max(m.reads.confirmed, request)
		g.confirmedReads = append(g.confirmedReads, confirmedRead{request, state.Index})
	}
	for g.applied != nil && len(g.confirmedReads) > 0 && g.confirmedReads[0].index <= g.applied.Position.Index {
		m.reads.answered = max(m.reads.answered, g.confirmedReads[0].request)
		g.confirmedReads = g.confirmedReads[1:]
	}
	if len(readStates) > 0 && m.reads.requested > m.reads.sent {
		m.repeatRead()
	}
}
