package testutil

import (
	"os/exec"
	"strings"
	"testing"
)

// QueryDuckDB runs statements in directory, and returns the rows of their results with "|" between the columns.
// It skips the test without the program duckdb, which may load no extension from the network.
func QueryDuckDB(t testing.TB, directory, statements string) string {
	t.Helper()
	const settings = "SET autoinstall_known_extensions = false; SET threads = 1; "
	command := exec.CommandContext(t.Context(), FindTool(t, "duckdb"), "-no-init", "-bail", "-list", "-noheader", "-c", settings+statements)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("DuckDB: %s: %v: %s", statements, err, output)
	}
	return strings.TrimSuffix(string(output), "\n")
}
