package meta

// Clone returns an independent prover with the same state.
func (p *Prover) Clone() *Prover {
	clone := &Prover{state: state{live: p.state.live.Clone(), version: p.state.version}}
	if p.state.hotArchive != nil {
		clone.state.hotArchive = p.state.hotArchive.Clone()
	}
	return clone
}
