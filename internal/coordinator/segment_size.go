package coordinator

import (
	"cmp"
	"fmt"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// A clone inherits its segment size, so neither the configuration nor a lost catalog has it. A leader then assumes a size,
// and neither saves nor distributes its identity until a store has confirmed that size, or no store has one.

// segmentSizeError ends a leadership that has assumed another segment size than a store has.
type segmentSizeError struct{ stored chain.SegmentSize }

func (e *segmentSizeError) Error() string {
	return fmt.Sprintf("the stores have segments of %d ledgers, which the next leadership adopts", e.stored)
}

// assumeSegmentSize gives identity a segment size, and reports whether it lacked one.
func (s *server) assumeSegmentSize(identity *protocol.Identity) bool {
	isAssumed := identity.SegmentSize == 0
	identity.SegmentSize = cmp.Or(identity.SegmentSize, s.storedSegmentSize, s.options.SourceSegmentSize, chain.DefaultSegmentSize)
	return isAssumed
}

// confirmSegmentSize compares an assumed size with that of a store's identity.
func (h *hub) confirmSegmentSize(stored chain.SegmentSize) error {
	if h.isSegmentSizeAssumed && stored != h.identity.SegmentSize {
		err := &segmentSizeError{stored}
		h.end(err)
		return err
	}
	h.isSegmentSizeAssumed = false
	return nil
}

// getCatalogIdentity returns the identity to save. One without a passphrase binds no later leadership.
func (h *hub) getCatalogIdentity() protocol.Identity {
	identity := h.identity
	if h.isSegmentSizeAssumed {
		identity.Passphrase = ""
	}
	return identity
}
