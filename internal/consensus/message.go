package consensus

import (
	"time"

	"ledgersync/internal/stellar/chain"
)

type messageKind uint8

const (
	kindHello    messageKind = iota + 1 // asks for a kindAnswer
	kindAnswer                          // carries only the header and a Cause
	kindRaft                            // Generation, Raft and IsToLearner
	kindProposal                        // Generation, Version and Record
	kindProbe                           // a coordinator without a quorum asks for a kindReport; Cause
	kindReport                          // State
	kindSeal                            // Ballot
	kindSealed                          // Ballot and State; the header says whether the sender accepted
	kindCheck                           // Ballot
	kindChecked                         // Ballot; the header says whether the sender is still sealed
	kindInstall                         // Ballot and State
	kindRelay                           // Relayed, which the recipient passes on
	kindRelayed                         // Relayed, which the sender has passed on
)

// message is what one member sends to another. It may be lost, late or repeated.
type message struct {
	Header header
	Kind   messageKind
	// Recipient is the process ID that Header.EchoTime refers to, or 0.
	Recipient uint64

	Generation uint64 `cbor:",omitempty"`
	Raft       []byte `cbor:",omitempty"`
	// IsToLearner lets the recipient acknowledge Raft before it is durable, so that a failing disk does not stop its reads.
	IsToLearner bool `cbor:",omitempty"`
	// Record is encoded, and replaces the record of Version.
	Version uint64 `cbor:",omitempty"`
	Record  []byte `cbor:",omitempty"`
	Ballot  ballot `cbor:",omitzero"`
	// State is encoded.
	State []byte `cbor:",omitempty"`
	// Cause is why the recipient has no quorum, if the sender knows that.
	Cause   string   `cbor:",omitempty"`
	Relayed *relayed `cbor:",omitempty"`
}

// header is the condition of a message's sender.
type header struct {
	_ struct{} `cbor:",toarray"`

	Incarnation incarnation
	// Position and Lineage are those of its newest State.
	Position Position
	Lineage  lineage
	// Continuity is that of its disk. Watermark is the highest on that disk.
	Continuity Continuity
	Watermark  chain.Sequence
	// StoreWrite is the latest that it knows of.
	StoreWrite storeWrite
	// LeaderAddress is that of its raft leader. It is empty without a quorum.
	LeaderAddress   string
	IsLeadingARound bool
	WriteFailure    string
	// SendTime is on the sender's clock. EchoTime is the last SendTime that the sender received from the
	// recipient, plus the time since then. The recipient's clock is therefore ahead of it by one round trip.
	SendTime, EchoTime time.Duration
}

func (h *header) hasQuorum() bool { return h.LeaderAddress != "" }

// outgoing is a message with its destination. It goes to Address unless a link to ProcessID is open.
type outgoing struct {
	address   string
	processID uint64
	message   *message
}
