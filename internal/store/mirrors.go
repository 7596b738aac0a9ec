package store

import (
	"context"
	"errors"
	"io"

	"ledgersync/internal/chain"
	"ledgersync/internal/protocol"
)

// mirrorSource fetches buckets for the read-through cache.
type mirrorSource struct{}

func (m *mirrorSource) configure(*protocol.Settings)     {}
func (m *mirrorSource) isEnabled() bool                  { return false }
func (m *mirrorSource) getStats() []protocol.MirrorStats { return nil }
func (m *mirrorSource) close()                           {}

func (m *mirrorSource) fetchBucket(context.Context, chain.Hash, func() (io.Writer, error)) error {
	return errors.New("read-through is disabled")
}
