package progress

import (
	"math"
	"time"

	"ledgersync/internal/wire/protocol"
)

// limitWindow is the time constant over which waits are compared.
const limitWindow = 40 * protocol.HeartbeatInterval

// WaitMeter finds what the chunks have recently spent most of their time on. The zero value knows nothing.
type WaitMeter struct {
	// These are seconds, weighted by their age.
	input, snapshots, uploads, replay float64
	storeNetwork, storeDisk           float64
}

// AddWorkerWaits adds the difference between two reports of a session.
func (m *WaitMeter) AddWorkerWaits(previous, current protocol.WorkerWaits) {
	m.input += (current.Mirrors - previous.Mirrors).Seconds()
	m.snapshots += (current.Snapshots - previous.Snapshots).Seconds()
	m.uploads += (current.Uploads - previous.Uploads).Seconds()
	m.replay += (current.Replay - previous.Replay).Seconds()
}

// AddStoreWaits adds the difference between two reports of a session.
func (m *WaitMeter) AddStoreWaits(previous, current protocol.StoreWaits) {
	m.storeNetwork += (current.Network - previous.Network).Seconds()
	m.storeDisk += (current.Disk - previous.Disk).Seconds()
}

func (m *WaitMeter) decay(elapsed time.Duration) {
	factor := math.Exp(-elapsed.Seconds() / limitWindow.Seconds())
	for _, seconds := range []*float64{&m.input, &m.snapshots, &m.uploads, &m.replay, &m.storeNetwork, &m.storeDisk} {
		*seconds *= factor
	}
}

// GetComputeShare returns the part of the chunks' time, apart from snapshot loads, in which they did not wait.
func (m *WaitMeter) GetComputeShare() float64 {
	return m.replay / max(m.input+m.uploads+m.replay, progressInterval.Seconds())
}

// FindLimit returns "" if no chunk has run recently.
// Snapshots come from the stores' own data if isSnapshotStored, and else from the mirrors.
func (m *WaitMeter) FindLimit(isSnapshotStored bool) protocol.Limit {
	mirrors, stores := m.input+m.snapshots, m.uploads
	if isSnapshotStored {
		mirrors = m.input
		stores = m.uploads + m.snapshots
	}
	switch highest := max(mirrors, stores, m.replay); {
	case highest < progressInterval.Seconds():
		return ""
	case highest == mirrors:
		return protocol.LimitMirrors
	case highest == m.replay:
		return protocol.LimitWorkers
	case m.storeDisk > m.storeNetwork && m.uploads > stores/2:
		return protocol.LimitStoreDisk
	}
	return protocol.LimitStoreNetwork
}
