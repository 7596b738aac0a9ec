package main

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// startSimServer runs a serving command until the test ends and returns the URL that it prints.
func startSimServer(t *testing.T, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	exitCodes := make(chan int, 1)
	go func() {
		exitCodes <- runCommandLine(ctx, arguments, writer, os.Stderr)
		writer.Close()
	}()
	t.Cleanup(func() {
		cancel()
		if exitCode := <-exitCodes; exitCode != 0 {
			t.Errorf("exit code of %q: expected 0, actual %d", arguments, exitCode)
		}
	})
	line, err := bufio.NewReader(reader).ReadString('\n')
	if err != nil {
		t.Fatalf("read the URL of %q: %v", arguments, err)
	}
	return strings.TrimSpace(line)
}

func TestSimGenerateMirrorAndNetwork(t *testing.T) {
	scenarioPath, directory := filepath.Join(t.TempDir(), "scenario.json"), t.TempDir()
	if err := os.WriteFile(scenarioPath, []byte(`{"chain":{"ledgers":200},"mirrors":[{},{"fork_from":0.5}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		arguments []string
		exitCode  int
		output    string
	}{
		{[]string{"network", "--data", directory}, 2, "is not the output of"},
		{[]string{"mirror", "--data", directory}, 2, "is not a history archive"},
		{[]string{"generate", "--scenario", scenarioPath, "--output", filepath.Dir(scenarioPath)}, 2, "not empty"},
		{[]string{"generate", "--scenario", scenarioPath, "--output", directory}, 0, "Generated 200 ledgers"},
		{[]string{"mirror", "--data", directory, "--scenario", scenarioPath, "--index", "2"}, 2, "--index=2"},
		{[]string{"mirror", "--data", directory, "--listen", "8000"}, 2, `--listen="8000"`},
		{[]string{"mirror", "--data", directory, "--index", "0", "--index", "0", "--listen", "127.0.0.1:8100"}, 2, "one port for 2 mirrors"},
		{[]string{"network", "--data", directory, "--retention", "1"}, 2, "--retention=1"},
	} {
		var output strings.Builder
		exitCode := runCommandLine(t.Context(), append([]string{"sim"}, test.arguments...), &output, &output)
		if exitCode != test.exitCode || !strings.Contains(output.String(), test.output) {
			t.Fatalf("%q: expected exit code %d and %q, actual %d and %q", test.arguments, test.exitCode, test.output, exitCode, output.String())
		}
	}
	fetchRootState := func(url string) string {
		reply, err := http.Get(url + "/.well-known/stellar-history.json")
		if err != nil {
			t.Fatal(err)
		}
		defer reply.Body.Close()
		body, err := io.ReadAll(reply.Body)
		if err != nil || reply.StatusCode != http.StatusOK {
			t.Fatalf("root state of %s: status %d, error %v", url, reply.StatusCode, err)
		}
		return string(body)
	}
	upstream := startSimServer(t, "sim", "network", "--data", directory, "--scenario", scenarioPath) + "/archive"
	expected := fetchRootState(upstream)
	if actual := fetchRootState(startSimServer(t, "sim", "mirror", "--data", directory, "--upstream", upstream)); actual != expected {
		t.Errorf("root state: expected %s, actual %s", expected, actual)
	}
	if fetchRootState(startSimServer(t, "sim", "mirror", "--data", directory, "--scenario", scenarioPath, "--index", "1")) == expected {
		t.Error("the fork has the root state of the true chain")
	}
	urls := strings.Fields(startSimServer(t, "sim", "mirror", "--data", directory, "--scenario", scenarioPath, "--index", "1", "--index", "0"))
	if len(urls) != 2 || fetchRootState(urls[0]) == expected || fetchRootState(urls[1]) != expected {
		t.Errorf("expected the URLs of the fork and of the true chain, actual %q", urls)
	}
}
