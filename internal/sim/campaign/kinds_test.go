package campaign

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"ledgersync/internal/sim/scenario"
)

// addFeatures adds the faults of drawn to features.
func addFeatures(features map[string]bool, drawn *scenario.Scenario) {
	for _, fault := range drawn.ProcessFaults {
		features[fault.Action+" "+fault.Role], features[fault.Stage], features[fmt.Sprint("progress ", fault.AtProgress)] = true, true, true
		if fault.DurationMilliseconds == nil {
			features["permanent "+fault.Action+" "+fault.Role], features["permanent "+fault.Direction+" "+fault.Role] = true, true
		}
	}
	for _, mirror := range drawn.Mirrors {
		features["lag"] = features["lag"] || mirror.LagCheckpoints > 20
		features["bandwidth"] = features["bandwidth"] || mirror.MegabitsPerSecond > 0
		features["refusals"] = features["refusals"] || mirror.Faults[scenario.FaultHTTP429] == 1
	}
	if drawn.Clone != nil {
		features[fmt.Sprint(drawn.Clone.From, " mirrors=", drawn.UsesMirrors())] = true
		for _, fault := range drawn.Clone.Faults {
			features[fault.Action+" source"] = true
		}
	}
}

func TestEachKindDrawsItsFaults(t *testing.T) {
	cloneFeatures := []string{
		"kill all", "kill worker", "pause store", "partition coordinator", "wipe_disk coordinator", "wipe_disk store", "restore_old_disk coordinator",
		"flip_bit store", "fail_writes store", "progress 0", "upload", "commit", "hand_off", "damage source", "partition source",
	}
	expectedFeatures := map[string][]string{
		KindMixed:      {"kill all"},
		"store-writes": {"permanent fail_writes store", "kill coordinator"},
		"store-reads":  {"permanent fail_reads store", "kill coordinator"},
		"worker":       {"permanent fail_chunks worker", "permanent stores worker", "permanent fail_writes worker", "kill worker"},
		"source":       {"lag", "bandwidth", "refusals"},
		"one-way":      {"permanent inbound worker", "permanent outbound store", "permanent accepted store", "permanent accepted coordinator", "permanent dialed coordinator"},
		"restore":      append([]string{"s3 mirrors=false", "s3 mirrors=true", "backup mirrors=false", "throttle source"}, cloneFeatures...),
		"clone":        append([]string{"node mirrors=false", "node mirrors=true", "kill source", "pause source"}, cloneFeatures...),
	}
	for _, kind := range ListKinds() {
		features := map[string]bool{}
		for seed := range uint32(200) {
			drawn, _ := DrawScenarioOfKind(kind, seed)
			repeated, _ := DrawScenarioOfKind(kind, seed)
			content, err := json.Marshal(drawn)
			if err == nil {
				_, err = scenario.Parse(content)
			}
			if err != nil || !reflect.DeepEqual(drawn, repeated) {
				t.Fatalf("kind=%s seed=%d: expected a valid scenario and the same one again, actual %s, error %v", kind, seed, content, err)
			}
			addFeatures(features, drawn)
		}
		for _, feature := range expectedFeatures[kind] {
			if !features[feature] {
				t.Errorf("no scenario of kind %s and seeds 0 to 199 has %q", kind, feature)
			}
		}
	}
	if _, err := DrawScenarioOfKind("unknown", 1); err == nil {
		t.Error("expected an error for an unknown kind")
	}
}
