package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"ledgersync/internal/sim/runner"
)

func runTestScenario(t *testing.T, content string, expectedCode int, arguments ...string) *runner.Report {
	t.Helper()
	reportPath := filepath.Join(t.TempDir(), "report.json")
	startCommand(t, slices.Concat([]string{"sim", "run", "--scenario", writeTestFile(t, "scenario.json", content), "--report", reportPath, "--keep", t.TempDir()}, arguments)...).
		requireExit(t, expectedCode)
	encoded, err := os.ReadFile(reportPath)
	report := &runner.Report{}
	if err == nil {
		err = json.Unmarshal(encoded, report)
	}
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestSimRunFiresEveryAction(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a partition needs /proc")
	}
	t.Parallel()
	report := runTestScenario(t, `{
		"chain": {"seed": 5, "ledgers": 6000, "load": [[0, 0], [1, 3]], "failed_tx_fraction": 0.1},
		"live": {"close_interval_ms": 100},
		"cluster": {"coordinators": 3, "stores": 3, "workers": 3, "emulated_replay_ms_per_ledger": 2},
		"mirrors": [{"faults": {"tampered": 0.2}}, {"faults": {"recompressed": 0.2, "reset": 0.1}}],
		"process_faults": [
			{"at_progress": 0.1, "action": "kill", "role": "worker", "duration_ms": 200},
			{"at_progress": 0.2, "action": "pause", "role": "worker", "duration_ms": 1000},
			{"at_progress": 0.3, "action": "partition", "role": "coordinator", "duration_ms": 3000},
			{"at_progress": 0.4, "action": "partition", "role": "store", "direction": "inbound", "duration_ms": 1000},
			{"at_progress": 0.6, "action": "wipe_disk", "role": "store", "duration_ms": 200},
			{"at_progress": 0.7, "action": "restore_old_disk", "role": "coordinator", "duration_ms": 200},
			{"at_progress": 0.9, "action": "kill", "role": "all", "duration_ms": 200}
		],
		"queries": {"per_second": 100, "zipf": 1.2}}`, exitSuccess)
	processFaults := slices.DeleteFunc(report.FaultsFired, func(fault runner.FiredFault) bool { return fault.Role == "mirror" })
	if len(processFaults) != 7 || report.Outcome != "synced" || report.Watermark <= 6000 || !report.ComparedWithCleanRun || report.Figures != "emulated" ||
		report.CoreSeconds == 0 || report.MirrorBytesNeeded == 0 || report.MirrorBytesFetched == 0 || report.Queries["ledger"].P99Milliseconds == 0 {
		t.Fatalf("expected 7 process faults, a followed tip and every figure, actual %+v", report)
	}
}

func TestSimRunChecksAHaltAndItsRepair(t *testing.T) {
	t.Parallel()
	report := runTestScenario(t, `{"chain": {"ledgers": 1023, "load": [[0, 2]]}, "cluster": {"workers": 2}, "mirrors": [{}, {}],
		"no_good_copy": [{"category": "transactions", "at": 0.4}]}`, exitSuccess, "--repair", "--clean-run=false")
	if report.Outcome != "halted" || report.Watermark != 383 || report.SecondsToSynced != nil || report.SecondsToResume == 0 {
		t.Fatalf("expected a halt at ledger 383 and a resumption, actual %+v", report)
	}
}

func TestSimRunFailsIfAFaultDoesNotFireOrTheOutcomeDiffers(t *testing.T) {
	t.Parallel()
	report := runTestScenario(t, `{"chain": {"ledgers": 1023, "load": [[0, 2]]}, "cluster": {"workers": 2}, "expected": {"outcome": "synced"},
		"no_good_copy": [{"category": "ledger", "at": 0.4}],
		"process_faults": [{"at_progress": 1, "action": "kill", "role": "store", "duration_ms": 0}]}`, exitFailure, "--clean-run=false")
	var kinds []string
	for _, violation := range report.Violations {
		kinds = append(kinds, string(violation.Kind))
	}
	if expected := []string{"fault_not_fired", "wrong_outcome"}; !slices.Equal(expected, kinds) {
		t.Fatalf("expected %v, actual %+v", expected, report.Violations)
	}
}
