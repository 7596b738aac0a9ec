package main

import (
	"syscall"
	"testing"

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
		requireNoError(t, process.Process.Signal(syscall.SIGHUP))
		process.waitForOutput(t, "received SIGHUP")
	}
	cluster.requireSynced(source)
}
