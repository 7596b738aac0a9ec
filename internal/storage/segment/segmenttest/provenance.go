package segmenttest

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// SourceURLWithKey is a ClonedFrom of an earlier release, and RedactedSourceURL is its present form.
const (
	SourceURLWithKey  = "https://node.example/v1/SecretKey123"
	RedactedSourceURL = "https://node.example/***3bfc2695/***badd4461"
)

// WriteClonedSegment returns the segment file of ledgers with clonedFrom in its provenance.
func (c *Chain) WriteClonedSegment(t testing.TB, ledgers chain.Range, clonedFrom string) []byte {
	var file bytes.Buffer
	original := c.OpenSegment(t, ledgers)
	require.NoError(t, original.CopyWithProvenance(&file, original.Info().Engine,
		[]chain.Provenance{{Range: ledgers, Method: chain.MethodExecuted, ClonedFrom: clonedFrom}}))
	return file.Bytes()
}
