package replay

import (
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Session is implemented by every session of an Engine. Together with
// Engine.Resume it lets another engine close some ledgers of a chain.
type Session interface {
	engine.Session
	engine.GroupAdvancer
	engine.Announcer
	// CloneList returns the bucket list after the last closed ledger, which the caller must close.
	CloneList() *bucketlist.List
}

func (s *session) CloneList() *bucketlist.List { return s.closer.list.Clone() }

// Resume returns a session after last, of which only the header fields are
// read, and which is nil before genesis. It takes ownership of list, the bucket list after last.
func (e *Engine) Resume(list *bucketlist.List, last *chain.Ledger) (Session, error) {
	var previous header
	var lastHash chain.Hash
	if last != nil {
		var err error
		if previous, err = parseHeader(last.Header); err != nil {
			list.Close()
			return nil, err
		}
		lastHash = last.Hash
	}
	s := &session{networkID: archive.ComputeNetworkID(e.options.Passphrase), signatures: e.signatures, source: e.source, closer: newCloser(e.options)}
	s.closer.replaceList(list, &previous, lastHash)
	return s, nil
}
