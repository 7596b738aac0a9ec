package campaign

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"math"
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

// A seed in a bug report or in CI must keep its scenario. New faults belong in a new kind.
func TestMixedSeedsKeepTheirScenarios(t *testing.T) {
	const expected = "7651b6e2e922771242eb7eb9c4105df61f0d69a19444d6e0b4ab0f0b052aa210"
	digest := sha256.New()
	for index := range uint32(5000) {
		for _, seed := range []uint32{index, math.MaxUint32 - index*858_993} {
			if err := json.NewEncoder(digest).Encode(DrawScenario(seed)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if actual := hex.EncodeToString(digest.Sum(nil)); actual != expected {
		t.Errorf("SHA-256 of the scenarios of 10000 seeds: expected %s, actual %s", expected, actual)
	}
}
