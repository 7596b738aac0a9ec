package testutil

import (
	"os"
	"os/exec"
	"testing"
)

// FindTool returns the path of the first of the named programs that is on PATH.
// If there is none it calls [SkipWithoutTool].
func FindTool(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	SkipWithoutTool(t, names[0]+" is not on PATH")
	return ""
}

// SkipWithoutTool skips a test that lacks an optional tool, or fails it when
// $LEDGERSYNC_REQUIRE_TOOLS is set.
func SkipWithoutTool(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("LEDGERSYNC_REQUIRE_TOOLS") != "" {
		t.Fatalf("a required tool is absent: %s", reason)
	}
	t.Skipf("%s; `.ci/run install` installs it", reason)
}
