package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
)

func TestStoreOfALoopbackClusterBindsLoopback(t *testing.T) {
	for _, test := range []struct{ coordinator, advertise, expected string }{
		{"127.0.0.1:7700", "", "127.0.0.1:7702"},
		{"127.0.0.1:7700", "store.example:7702", ":7702"},
		{"coordinator.example:7700", "", ":7702"},
	} {
		options := storeOptions{advertise: test.advertise}
		options.CoordinatorAddresses = []string{test.coordinator}
		if actual := options.getDefaultListenAddress(); actual != test.expected {
			t.Errorf("%+v: actual %s", test, actual)
		}
	}
}

func TestSyncKeepsATrustedHashFileInItsDirectory(t *testing.T) {
	t.Parallel()
	directory, expected := t.TempDir(), []byte("the hashes of the operator")
	path := filepath.Join(directory, "trusted-hashes.json")
	if err := os.WriteFile(path, expected, 0o644); err != nil {
		t.Fatal(err)
	}
	startSync(t, directory, generatortest.Generate(t, 127, 1), "--exit-when-synced").requireExit(t, exitSuccess, "Synced to ledger 127")
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s: expected %q, actual %.100q, %v", path, expected, actual, err)
	}
}
