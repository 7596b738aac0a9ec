package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/transport"
)

func TestMeasureDirectoryStopsAtTheLimit(t *testing.T) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, "segment"), make([]byte, 1<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		directory                 string
		limitBytes, expectedBytes int64
	}{{directory, 1000, 1000}, {directory, 1 << 30, 1 << 20}, {filepath.Join(directory, "absent"), 1000, 0}} {
		if actual := measureDirectory(test.directory, test.limitBytes); actual != test.expectedBytes {
			t.Errorf("%+v: actual %d bytes", test, actual)
		}
	}
}

// A store that joined before each exit would restart its store_timeout, and its segments would never be copied.
func TestStoreWithABusyQueryPortExitsBeforeItOpensItsDirectory(t *testing.T) {
	t.Parallel()
	busy, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer busy.Close()
	_, coordinatorAddress := openInheritableSocket(t)
	directory := filepath.Join(t.TempDir(), "store")
	startCommand(t, "store", "--node-id", "node", "--coordinator-addresses", coordinatorAddress, "--data", directory,
		"--secret-file", writeTestFile(t, "secret", string(transport.GenerateSecret())),
		"--listen", busy.Addr().String(), "--internal-listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
	).requireExit(t, exitFailure, "--listen", "address already in use")
	require.NoDirExists(t, directory)
}
