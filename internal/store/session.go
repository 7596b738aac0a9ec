package store

import (
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// session is one stream to a leader.
type session struct {
	*server
	inventoryRequests chan protocol.InventoryRequest
	prepared          atomic.Uint32 // not yet reported
	reads             readResults

	hasInitializationFailure atomic.Bool

	endMutex sync.Mutex
	hasEnded bool

	// Used only by applyCommand.
	hasSettings bool
	isDrained   bool
	waiting     string

	// Used only by sendReports.
	sentMirrors   []protocol.MirrorStats
	sentMirrorsAt time.Time
	sentPeers     *protocol.PeerReport
	// initialSegmentBytes is reported until the segments are open, since the leader derives the store's timeout from it.
	initialSegmentBytes uint64
}

func (s *server) newSession() transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand] {
	s.replicas.replicatedLedger.Store(0)
	s.reader.SetMember(false) // until this leader accepts the store
	current := &session{server: s, inventoryRequests: make(chan protocol.InventoryRequest, 1)}
	return transport.SessionHandler[protocol.StoreReport, protocol.StoreCommand]{
		SendReports: current.sendReports, ApplyCommand: current.applyCommand,
	}
}

// end withdraws what the leader has told the reader. applyCommand may still be waiting for the disk.
func (s *session) end() {
	s.endMutex.Lock()
	defer s.endMutex.Unlock()
	s.hasEnded = true
	s.reader.EndSession()
}
