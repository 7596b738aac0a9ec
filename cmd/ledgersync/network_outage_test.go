package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/wire/protocol"
)

func TestTrustedLedgersAreSyncedWhileTheNetworkIsDown(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	live, isDown := openNetwork(t, source), new(atomic.Bool)
	network := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		live.ServeHTTP(writer, request)
	}))
	t.Cleanup(network.Close)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--network", network.URL)
	cluster.startStore("store-0")
	cluster.waitForStatus("the first poll of the network", func(status *protocol.Status) bool { return status.State == protocol.StateSyncing })
	isDown.Store(true)
	cluster.startWorker("worker")
	status := cluster.requireSynced(source)
	if len(status.Errors) == 0 || !strings.Contains(status.Errors[0].Message, network.URL) {
		t.Errorf("expected an error of the network, actual %+v", status.Errors)
	}
}
