package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// A pipe can be read only once, and status creates a client for each request.
func TestTokenFileIsReadOnce(t *testing.T) {
	t.Parallel()
	flags := nodeFlags{url: "http://127.0.0.1:1", tokenFile: writeTestFile(t, "token", "token-value")}
	for range 2 {
		client, err := flags.newClient()
		require.NoError(t, err)
		client.Close()
		require.NoError(t, os.WriteFile(flags.tokenFile, nil, 0o600))
	}
}
