package meta

import (
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/chain"
)

// ProveTrusted is Prove for the copy of a trusted source.
func (p *Prover) ProveTrusted(ledger *chain.Ledger) error { return p.proveLedger(ledger, true) }

// Clone returns an independent prover with the same state.
func (p *Prover) Clone() *Prover {
	clone := &Prover{networkID: p.networkID, state: state{live: p.state.live.Clone(), version: p.state.version}}
	if p.state.hotArchive != nil {
		clone.state.hotArchive = p.state.hotArchive.Clone()
	}
	return clone
}

// CheckEvictedKeys checks the evicted keys of a ledger that follows one of the given protocol version.
func CheckEvictedKeys(version uint32, keys [][]byte) error {
	return (&changeSet{version: version}).checkEvictedKeys(keys)
}

// GetProver returns the prover of opened, a session that closes its ledgers from meta.
func GetProver(opened engine.Session) *Prover { return &opened.(*session).prover }
