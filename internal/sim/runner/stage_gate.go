package runner

import (
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
)

// minUploadReadBytes tells the body of an upload from a handshake or a request without one.
const minUploadReadBytes = 4096

// maxReportDelay is how long one report is withheld, so that the stores keep their sessions.
const maxReportDelay = time.Second

// StageGate keeps a sync in a stage that otherwise lasts milliseconds. For scenario.StageUpload it withholds the end of each
// upload, and for scenario.StageCommit the stores' reports to the coordinators. It is safe for concurrent use.
type StageGate struct {
	mutex sync.Mutex
	hold  *stageHold // nil while the gate is open
}

type stageHold struct {
	stage                    string
	senderRole, receiverRole string
	startedAt                time.Time
	released                 chan struct{}
	// heldNames has both ends of each held connection. The gate's mutex guards it.
	heldNames map[string]bool
}

func (g *StageGate) getHold() *stageHold {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.hold
}

// holdStage starts a hold unless one is active, and returns the names of the processes that a hold of stage has caught.
func (g *StageGate) holdStage(stage string) map[string]bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hold == nil {
		g.hold = &stageHold{
			stage: stage, senderRole: cluster.RoleWorker, receiverRole: cluster.RoleStore,
			startedAt: time.Now(), released: make(chan struct{}), heldNames: map[string]bool{},
		}
		if stage == scenario.StageCommit {
			g.hold.senderRole = cluster.RoleStore
			g.hold.receiverRole = cluster.RoleCoordinator
		}
	}
	if g.hold.stage != stage {
		return nil
	}
	return maps.Clone(g.hold.heldNames)
}

// release ends the hold, if there is one.
func (g *StageGate) release() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.hold != nil {
		close(g.hold.released)
		g.hold = nil
	}
}

// Match returns nil if sizeBytes of data may pass from the process that opened a connection to the one that accepted it.
// Otherwise the caller must call wait before it delivers the end of the data.
func (g *StageGate) Match(senderName, receiverName string, sizeBytes int) (wait func(context.Context)) {
	hold := g.getHold()
	switch {
	case hold == nil, !strings.HasPrefix(senderName, hold.senderRole), !strings.HasPrefix(receiverName, hold.receiverRole):
		return nil
	case hold.stage == scenario.StageUpload && sizeBytes < minUploadReadBytes:
		return nil
	}
	return func(ctx context.Context) {
		g.mutex.Lock()
		hold.heldNames[senderName] = true
		hold.heldNames[receiverName] = true
		g.mutex.Unlock()
		var timeout <-chan time.Time
		if hold.stage == scenario.StageCommit {
			timeout = time.After(maxReportDelay)
		}
		select {
		case <-hold.released:
		case <-timeout:
		case <-ctx.Done():
		}
	}
}
