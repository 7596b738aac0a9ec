package mirror

import (
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
)

// RejectFile holds a file against the mirror that Fetch named, for content that was refuted later.
func (p *Pool) RejectFile(mirrorURL string, file archive.File, reason string) {
	p.rejectPath(mirrorURL, file.Category, protocol.RejectedFile{Path: file.Path(), Reason: reason})
}

func (p *Pool) rejectPath(mirrorURL string, category archive.Category, file protocol.RejectedFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, m := range p.mirrors {
		if m.name == mirrorURL {
			m.recordFailure(category)
			m.recordRejection(file)
		}
	}
}
