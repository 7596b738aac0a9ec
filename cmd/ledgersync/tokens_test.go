package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

// secretPrefix starts every token of these tests, so that one search finds any that has leaked.
const secretPrefix = "hunter2-"

// formatToken returns a table of a token file. Its secret is secretPrefix and name.
func formatToken(name, scope string, lines ...string) string {
	return fmt.Sprintf("[[token]]\nname = %q\nsecret = %q\nscopes = [%q]\n%s\n", name, secretPrefix+name, scope, strings.Join(lines, "\n"))
}

// accessLogLine is the fields of a line of the access log that do not vary between runs.
type accessLogLine struct {
	Token, Method, Route, Path string
	Status                     int
}

func readAccessLog(t *testing.T, path string) (lines []accessLogLine) {
	for text := range strings.Lines(readTextFile(t, path)) {
		var line struct {
			accessLogLine
			Time          time.Time
			Store, Client string
		}
		if !strings.HasSuffix(text, "\n") { // It is being written.
			break
		}
		if err := json.Unmarshal([]byte(text), &line); err != nil || line.Time.IsZero() || line.Store == "" || line.Client == "" {
			t.Fatalf("access log: expected JSON with a time, a store and a client, actual %q, %v", text, err)
		}
		lines = append(lines, line.accessLogLine)
	}
	return lines
}

func TestEachTokenHasItsScopesAndLimitsAndIsLogged(t *testing.T) {
	t.Parallel()
	source, directory, backups := generatortest.Generate(t, 255, 1), t.TempDir(), t.TempDir()
	logPath := filepath.Join(directory, "access.log")
	tokenPath := writeTestFile(t, "tokens.toml", formatToken("default", "monitor")+formatToken("support", "query")+
		formatToken("auditor", "audit")+formatToken("cloner", "clone")+formatToken("archiver", "backup")+
		formatToken("former", "query", "expires = 2001-01-01")+formatToken("limited", "query", "requests_per_second = 0.001", "burst = 2"))
	node := startNodeIn(t, directory, secretPrefix+"default", "--mirror", source.ArchiveDirectory,
		"--trusted-hashes", source.TrustedHashesPath, "--token-file", tokenPath, "--access-log", logPath, "--backup-location", backups)
	status := node.waitForLedger(t, 255)
	runAs := func(name string, arguments ...string) *commandProcess {
		return startCommand(t, append(arguments, "--node", node.url, "--token-file", writeTestFile(t, "token", secretPrefix+name))...)
	}

	startCommand(t, "status", "--node", node.url, "--token-file", tokenPath).requireExit(t, exitSuccess)
	runAs("support", "export", "--output", t.TempDir()).requireExit(t, exitSuccess)
	runAs("support", "audit").requireExit(t, exitFailure, "403", "token support has the scopes [query]")
	runAs("support", "backup", "--output", filepath.Join(backups, "refused")).requireExit(t, exitFailure, "scopes")
	runAs("former", "status").requireExit(t, exitFailure, "token former expired at 2001-01-01T00:00:00Z")
	runAs("auditor", "audit").requireExit(t, exitSuccess)
	runAs("auditor", "verify", "--trusted-hashes", source.TrustedHashesPath).requireExit(t, exitSuccess)
	runAs("archiver", "backup", "--output", filepath.Join(backups, "direct")).requireExit(t, exitSuccess)
	runAs("archiver", "backup", "--output", t.TempDir()).requireExit(t, exitSuccess, "passes through this process")
	syncToTarget(t, t.TempDir(), status, "--clone-from", node.url, "--trusted-hashes", source.TrustedHashesPath,
		"--clone-token-file", writeTestFile(t, "token", secretPrefix+"cloner"),
		"--content-digest", fmt.Sprintf("%d:%s", status.Watermark, status.ContentDigest))

	const ledgerPath, ledgerRoute = "/v1/ledgers/2", "GET /v1/ledgers/{sequence}"
	expectedLines := []accessLogLine{{"archiver", "POST", "/v1/clone/backup", "/v1/clone/backup", 200}}
	for _, test := range []struct {
		name, method, target string
		expected             accessLogLine
	}{
		{"limited", "GET", ledgerPath, accessLogLine{"limited", "GET", ledgerRoute, ledgerPath, 200}},
		{"limited", "GET", "/v1/ledgers/" + secretPrefix, accessLogLine{"limited", "GET", ledgerRoute, "", 400}},
		{"limited", "GET", ledgerPath, accessLogLine{"limited", "GET", ledgerRoute, "", 429}},
		{"support", "GET", "/?token=" + secretPrefix, accessLogLine{"support", "GET", "GET /{$}", "/", 200}},
		{"cloner", "POST", "/v1/clone/backup?from=1&to=255&location=" + backups, accessLogLine{"cloner", "POST", "/v1/clone/backup", "", 403}},
		{"unknown", secretPrefix, "/" + secretPrefix, accessLogLine{"", "other", "/", "", 401}},
	} {
		code, body := sendRequest(t, nil, test.method, node.url+test.target, "", "Authorization", "Bearer "+secretPrefix+test.name)
		if expectedLines = append(expectedLines, test.expected); code != test.expected.Status {
			t.Errorf("%+v: actual status %d, %.200s", test, code, body)
		}
	}
	for _, expected := range expectedLines {
		testutil.WaitUntil(t, fmt.Sprint("the line ", expected), func() bool { return slices.Contains(readAccessLog(t, logPath), expected) })
	}
	for _, line := range readAccessLog(t, logPath) {
		isProbe := line.Token == "support" || line.Path == "" && line.Route == "/v1/clone/backup"
		if line.Status == http.StatusForbidden && !isProbe {
			t.Errorf("a command lacked a route of its scope: %+v", line)
		}
	}
	leaks := listFilesContaining(t, directory, []byte(secretPrefix))
	if len(leaks) > 0 || strings.Contains(node.output.String(), secretPrefix) {
		t.Errorf("expected no token in the logs, actual files %v and output:\n%s", leaks, node.output.String())
	}
	requirePrivateFiles(t, directory, []byte(`"token":"support"`), 1)
	if entries, _ := os.ReadDir(filepath.Join(backups, "refused")); len(entries) > 0 {
		t.Errorf("expected nothing in the refused backup, actual %v", entries)
	}
}
