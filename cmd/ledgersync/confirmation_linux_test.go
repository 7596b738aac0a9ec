package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ledgersync/internal/sim/generator/generatortest"
)

// runOnTerminal runs a command on a pseudoterminal with typed input, and checks its exit code and whether it asked.
func runOnTerminal(t *testing.T, input string, expectedCode int, expectsQuestion bool, arguments ...string) {
	t.Helper()
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skipf("this machine has no pseudoterminal: %v", err)
	}
	defer master.Close()
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], arguments...)
	command.Stdin, command.Stdout, command.Stderr = terminal, terminal, terminal
	require.NoError(t, command.Start())
	require.NoError(t, terminal.Close())
	_, err = master.WriteString(input)
	require.NoError(t, err)
	output, _ := io.ReadAll(master) // It ends with EIO.
	_ = command.Wait()
	hasAsked := strings.Contains(string(output), "from 2 to 1 deletes copies")
	if code := command.ProcessState.ExitCode(); code != expectedCode || hasAsked != expectsQuestion {
		t.Fatalf("%v with input %q: expected exit code %d and question=%t, actual %d and:\n%s",
			arguments, input, expectedCode, expectsQuestion, code, output)
	}
}

func TestSettingsAskBeforeTheyDeleteCopies(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--stores", "2", "--replicas", "1")
	cluster.startStore("store-0")
	cluster.startStore("store-1")
	cluster.startWorker("worker")
	cluster.requireSynced(source)
	for _, step := range []struct {
		command, input             string
		expectedCode, replicaCount int
		expectsQuestion            bool
	}{
		{"set replicas=2", "", exitSuccess, 2, false},
		{"set replicas=1", "\n", exitFailure, 2, true},
		{"apply", "no\n", exitFailure, 2, true},
		{"apply", " Y\n", exitSuccess, 1, true},
		{"set replicas=2", "", exitSuccess, 2, false},
		{"set replicas=1 --yes", "", exitSuccess, 1, false},
	} {
		arguments := append(strings.Fields("settings "+step.command), "--config", cluster.configPath)
		runOnTerminal(t, step.input, step.expectedCode, step.expectsQuestion, arguments...)
		if actual := cluster.requireSynced(source).Replicas; actual != step.replicaCount {
			t.Errorf("%+v: actual %d replicas", step, actual)
		}
	}
}

func TestSyncAsksBeforeItDeletesCopies(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 1)
	arguments := listSyncArguments(t.TempDir(), []string{
		"--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath, "--stores", "2", "--exit-when-synced",
	})
	runOnTerminal(t, "", exitSuccess, false, append(arguments, "--replicas", "2")...)
	runOnTerminal(t, "n\n", exitFailure, true, append(arguments, "--replicas", "1")...)
	runOnTerminal(t, "yes\n", exitSuccess, true, append(arguments, "--replicas", "1")...)
}
