package meta

import (
	"errors"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
)

func TestOversizedSizeWindowIsRejectedBeforeItsSuccessorsAreTried(t *testing.T) {
	c := newArchivalChain(t, 23, wholeScan)
	previous := wholeScan
	previous.StartingEvictionScanLevel, previous.LiveSorobanStateSizeWindowSamplePeriod = 1, 1000
	forged, window := previous, make([]xdr.Uint64, 1025)
	forged.LiveSorobanStateSizeWindowSamplePeriod = 1
	const archivalID, windowID = xdr.ConfigSettingIdConfigSettingStateArchival, xdr.ConfigSettingIdConfigSettingLiveSorobanStateSizeWindow
	c.appendLedger(ledgerPlan{updated: [][2]xdr.LedgerEntry{{
		newSettingEntry(1, xdr.ConfigSettingEntry{ConfigSettingId: archivalID, StateArchivalSettings: &previous}),
		newSettingEntry(2, xdr.ConfigSettingEntry{ConfigSettingId: archivalID, StateArchivalSettings: &forged}),
	}, {
		newSettingEntry(1, xdr.ConfigSettingEntry{ConfigSettingId: windowID, LiveSorobanStateSizeWindow: &[]xdr.Uint64{0}}),
		newSettingEntry(2, xdr.ConfigSettingEntry{ConfigSettingId: windowID, LiveSorobanStateSizeWindow: &window}),
	}}})
	err := c.proveLedgers()
	if _, isInvalid := errors.AsType[*engine.InvalidMetaError](err); !isInvalid || !strings.Contains(err.Error(), "1025 samples") {
		t.Errorf("expected invalid meta with 1025 samples, actual %v", err)
	}
}
