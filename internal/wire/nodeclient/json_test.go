package nodeclient

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Only a truncated reply is retried, so it must be told from a malformed one wherever it ends.
func TestEveryPrefixOfAReplyIsTruncated(t *testing.T) {
	const reply = `{"to": -12.5e3, "notes": ["a\"\u00e9 é", true, false], "page": {"next_cursor": null}}`
	decode := func(content string) error { return newJSONConsumer(new(map[string]any))(strings.NewReader(content)) }
	for sizeBytes := range len(reply) {
		require.ErrorIs(t, decode(reply[:sizeBytes]), errTruncatedJSON, "prefix %q", reply[:sizeBytes])
	}
	require.NoError(t, decode(reply))
	for _, malformed := range []string{"<html></html>", `{"to": 1,, "notes": []}`, "[1, 2]"} {
		err := decode(malformed)
		require.Error(t, err, malformed)
		require.NotErrorIs(t, err, errTruncatedJSON, malformed)
	}
}
