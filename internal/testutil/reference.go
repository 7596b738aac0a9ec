// Package testutil holds helpers that tests of several packages share.
package testutil

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// GetModuleDirectory returns the root directory of the source tree.
func GetModuleDirectory() string {
	if _, file, _, _ := runtime.Caller(0); filepath.IsAbs(file) {
		return filepath.Join(filepath.Dir(file), "..", "..")
	}
	// With -trimpath, only the initial directory of the test leads to the source.
	for directory := initialDirectory; ; directory = filepath.Dir(directory) {
		if _, err := os.Stat(filepath.Join(directory, "go.mod")); err == nil || directory == filepath.Dir(directory) {
			return directory
		}
	}
}

var initialDirectory, _ = os.Getwd()

// GetReferenceDirectory returns the directory of real Stellar test data:
// $LEDGERSYNC_REFERENCE_DATA, or shared/reference-data beside the source tree.
// If it is absent the test is skipped, or fails when
// $LEDGERSYNC_REQUIRE_REFERENCE_DATA is set.
func GetReferenceDirectory(t testing.TB) string {
	t.Helper()
	directory := os.Getenv("LEDGERSYNC_REFERENCE_DATA")
	if directory == "" {
		directory = filepath.Join(GetModuleDirectory(), "..", "shared", "reference-data")
	}
	if _, err := os.Stat(directory); err != nil {
		if os.Getenv("LEDGERSYNC_REQUIRE_REFERENCE_DATA") != "" {
			t.Fatalf("reference data is required: %v", err)
		}
		t.Skipf("reference data is absent at %s; set LEDGERSYNC_REFERENCE_DATA to run this test", directory)
	}
	return directory
}
