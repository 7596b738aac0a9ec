package mirror

import (
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// RejectFile holds a file against the mirror that Fetch named, for content that was refuted later.
func (p *Pool) RejectFile(mirrorURL string, file archive.File, reason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range p.mirrors {
		if m.name == mirrorURL {
			m.recordFailure(file.Category)
			m.recordRejection(protocol.RejectedFile{Path: file.Path(), Reason: reason})
		}
	}
}
