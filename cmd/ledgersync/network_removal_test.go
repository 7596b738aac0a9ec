package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/protocol"
)

func TestNetworkRemovalIsRefusedDuringAnUnfinishedSync(t *testing.T) {
	for status, isRefused := range map[*protocol.Status]bool{
		{State: protocol.StateHalted, Watermark: 1023, Target: 2047}:  true,
		{State: protocol.StateSyncing}:                                true,
		{State: protocol.StateSyncing, Watermark: 2047, Target: 2047}: false,
		{State: protocol.StateSynced, Watermark: 2047, Target: 2048}:  false,
	} {
		if err := checkNetworkRemoval(status); (err != nil) != isRefused {
			t.Errorf("%s at %d of %d: refused: expected %t, actual %v", status.State, status.Watermark, status.Target, isRefused, err)
		}
	}
}

func TestSettingsCommandChecksTheNetworkRemoval(t *testing.T) {
	t.Parallel()
	throttled := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(throttled.Close)
	_, anchor := generateAnchoredArchive(t, 63)
	directory := t.TempDir()
	_, err := startNodeIn(t, directory, "", "--mirror", throttled.URL, "--trusted-hash", anchor).client.GetStatus(t.Context())
	require.NoError(t, err)
	startCommand(t, "settings", "set", "--data", directory, "network=none").requireExit(t, exitFailure, "the sync is unfinished")
}
