package protocol

// ConfirmSessionProcedure is a store's second session with the leader. It touches no disk, so it never waits for one.
const ConfirmSessionProcedure = "/ledgersync.Coordinator/RunConfirmSession"

// Leadership identifies the leader that wrote a Record.
type Leadership struct {
	NodeID   string
	Epoch    uint64
	LeaderID string
}

// GetLeadership returns the leadership that wrote r.
func (r *Record) GetLeadership() Leadership { return Leadership{r.NodeID, r.Epoch, r.LeaderID} }

// Admits reports whether a store that has persisted l accepts a record of next.
func (l Leadership) Admits(next Leadership) bool {
	return l == next || l.Epoch < next.Epoch && (l.NodeID == "" || l.NodeID == next.NodeID)
}

// ConfirmCommand asks a store for its persisted leadership.
type ConfirmCommand struct{ Sequence uint64 }

// ConfirmReport answers the ConfirmCommand with Sequence. The first one of a session has the Sequence 0.
type ConfirmReport struct {
	Name      string
	Sequence  uint64
	Persisted Leadership
}
