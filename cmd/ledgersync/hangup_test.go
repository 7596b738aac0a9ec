package main

import (
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
)

func TestHangupEndsNoRole(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory)
	processes := []*commandProcess{cluster.coordinator, cluster.startStore("store-0"), cluster.startWorker("worker")}
	for _, process := range processes {
		process.waitForOutput(t, adminMarker)
	}
	supervisor := startSync(t, t.TempDir(), source)
	supervisor.waitForOutput(t, "Query endpoint: ")
	for _, process := range append(processes, supervisor) {
		require.NoError(t, process.Process.Signal(syscall.SIGHUP))
		process.waitForOutput(t, "received SIGHUP")
	}
	cluster.requireSynced(source)
}

// A store cannot handle a signal before its runtime has started, so sync must not pass SIGHUP itself on.
func TestHangupsDuringTheStartOfSyncEndNoStore(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 63, 1)
	// The mirror delays the probes of sync, which precede the start of its children, until the signals have begun.
	probed, signalled := make(chan struct{}), make(chan struct{})
	reportProbe := sync.OnceFunc(func() { close(probed) })
	mirror, _ := startHistoryMirror(t, source)
	mirror = startInterceptingProxy(t, mirror, func(_ http.ResponseWriter, request *http.Request) bool {
		reportProbe()
		select {
		case <-signalled:
		case <-request.Context().Done():
		}
		return false
	})
	node := startCommand(t, listSyncArguments(t.TempDir(), []string{
		"--stores", "2", "--mirror", mirror, "--trusted-hashes", source.TrustedHashesPath, "--exit-when-synced",
	})...)
	select {
	case <-probed:
	case <-node.exited:
	}
	close(signalled)
	go func() {
		for node.Process.Signal(syscall.SIGHUP) == nil {
			time.Sleep(2 * time.Millisecond)
		}
	}()
	if output := node.requireExit(t, exitSuccess, "received SIGHUP"); strings.Contains(output, "restarting it") {
		t.Errorf("expected no restart, actual:\n%s", output)
	}
}
