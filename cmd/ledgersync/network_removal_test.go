package main

import (
	"testing"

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
