package campaign

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"testing"

	"ledgersync/internal/sim/scenario"
)

func TestDrawnScenariosAreValidRepeatableAndVaried(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint32(2000) {
		drawn := DrawScenario(seed)
		content, err := json.Marshal(drawn)
		if err == nil {
			_, err = scenario.Parse(content)
		}
		if err != nil || !reflect.DeepEqual(drawn, DrawScenario(seed)) {
			t.Fatalf("seed=%d: expected a valid scenario and the same one again, actual %s, error %v", seed, content, err)
		}
		if seed < 1 || seed > 200 {
			continue
		}
		seen[drawn.Trust], seen[drawn.Cluster.Engine], seen[drawn.Expected.Outcome] = true, true, true
		seen["lake"] = seen["lake"] || drawn.Lake != nil && drawn.Cluster.EngineFailureFraction > 0
		for _, file := range drawn.NoGoodCopy {
			seen[file.Category] = true
		}
		for _, fault := range drawn.ProcessFaults {
			seen["store cache"] = seen["store cache"] || fault.IsStoreCacheFault()
			seen[fault.Action+" lookup "+fault.Role] = seen[fault.Action+" lookup "+fault.Role] || drawn.Cluster.HasRemoteLevel()
			seen[fault.Action+" "+fault.Role], seen[fault.Stage], seen[fault.Direction] = true, true, true
			seen["permanent"] = seen["permanent"] || fault.DurationMilliseconds == nil && fault.File == ""
		}
	}
	expected := []string{
		"checkpoints", "one_hash", "network", "replay", "none", "synced", "halted", "upload", "commit", "hand_off", "inbound", "outbound", "permanent", "lake",
		"wipe_disk store", "wipe_disk coordinator", "restore_old_disk store", "restore_old_disk coordinator", "flip_bit store", "delete_file store", "flip_bit worker",
		"deep_state", "deep_bucket", "store cache", "kill lookup store", "pause lookup store", "wipe_disk lookup store",
	}
	for _, role := range []string{"worker", "follower", "store", "coordinator", "all"} {
		expected = append(expected, "kill "+role, "pause "+role, "partition "+role)
	}
	for _, feature := range expected {
		if !seen[feature] {
			t.Errorf("no scenario of seeds 1 to 200 has %q", feature)
		}
	}
}

func TestNamedScenariosAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/faults/*.json")
	if len(paths) == 0 {
		t.Fatalf("no scenario files: %v", err)
	}
	for _, path := range paths {
		if _, err := scenario.ReadFile(path); err != nil {
			t.Error(err)
		}
	}
}
