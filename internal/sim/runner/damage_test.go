package runner

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/store"
	"ledgersync/internal/wire/protocol"
)

func TestBlameMustNameTheFlippedSegment(t *testing.T) {
	fault := &plannedFault{
		unblamedNames: []string{"store-0", "store-1"},
		flippedPaths:  map[string]string{"store-0": "first.segment", "store-1": "second.segment"},
	}
	fault.observeBlame(&protocol.Status{Errors: []protocol.Problem{
		{Party: protocol.PartyLocalDisk, Source: "store-0", Message: "damaged: other.segment"},
		{Party: protocol.PartyLocalDisk, Source: "store-1", Message: "damaged: second.segment"},
	}})
	if expected := []string{"store-0"}; !slices.Equal(fault.unblamedNames, expected) {
		t.Fatalf("stores without blame: expected %v, actual %v", expected, fault.unblamedNames)
	}
}

func TestFlippedBucketIsListedUntilItsStoreDiscardsIt(t *testing.T) {
	store := &Process{Name: "store-0", Role: cluster.RoleStore, BucketDirectory: t.TempDir(), Controller: &localController{}}
	writeBucket := func(name string) string {
		path := filepath.Join(store.BucketDirectory, name+".bucket")
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, 2*sectorBytes), 0o600)); err != nil {
			t.Fatal(err)
		}
		return path
	}
	keptPath, deletedPath, replacedPath := writeBucket("kept"), writeBucket("deleted"), writeBucket("replaced")
	fault := &plannedFault{
		ProcessFault: scenario.ProcessFault{Action: scenario.ActionFlipBit, Role: scenario.RoleStore, File: scenario.FileCache},
		targets:      []*Process{store},
	}
	if err := errors.Join(fault.damageFiles(store, nil), os.Rename(writeBucket("intact"), replacedPath), os.Remove(deletedPath)); err != nil {
		t.Fatal(err)
	}
	injector := &injector{affected: map[*Process]*plannedFault{}}
	if actual := injector.listFlippedBuckets(fault); !slices.Equal(actual, []string{keptPath}) {
		t.Errorf("buckets of a running store: expected only %s, actual %v", keptPath, actual)
	}
	injector.affected[store] = &plannedFault{}
	if actual := injector.listFlippedBuckets(fault); len(actual) > 0 {
		t.Errorf("buckets of a store that is down: expected none, actual %v", actual)
	}
}

func TestFlipsAlwaysChangeTheContentOfASmallBucket(t *testing.T) {
	const contentBytes, fileBytes = 16, 128
	original, path := append([]byte{0x80}, make([]byte, fileBytes-1)...), filepath.Join(t.TempDir(), "small.bucket")
	for seed := range uint64(20) {
		writeError := os.WriteFile(path, original, 0o600)
		damageError := damageFile(existingFiles{}, scenario.ActionFlipBit, path, seed, sectorBytes)
		damaged, readError := os.ReadFile(path)
		if err := errors.Join(writeError, damageError, readError); err != nil {
			t.Fatal(err)
		}
		if slices.Equal(damaged[:contentBytes], original[:contentBytes]) {
			t.Errorf("seed %d: the first %d bytes are unchanged", seed, contentBytes)
		}
	}
}

func TestBlameIsRequiredUnlessTheStoreIsLostBeforeItsScrub(t *testing.T) {
	for name, test := range map[string]struct {
		action, target       string
		durationMilliseconds *int
		damageAge            time.Duration
		isRequired           bool
	}{
		"permanent pause":           {scenario.ActionPause, "store-0", nil, 0, false},
		"permanent partition":       {scenario.ActionPartition, "store-0", nil, 0, false},
		"temporary pause":           {scenario.ActionPause, "store-0", new(1000), 0, true},
		"pause of another store":    {scenario.ActionPause, "store-1", nil, 0, true},
		"pause after the scrub":     {scenario.ActionPause, "store-0", nil, store.DefaultScrubInterval, true},
		"damage to a running store": {scenario.ActionFlipBit, "store-0", nil, 0, true},
	} {
		damage := &plannedFault{
			ProcessFault: scenario.ProcessFault{Action: scenario.ActionFlipBit, Role: scenario.RoleStore, File: scenario.FileCache},
			firedAt:      time.Now().Add(-test.damageAge), unblamedNames: []string{"store-0"},
		}
		later := &plannedFault{
			ProcessFault: scenario.ProcessFault{Action: test.action, DurationMilliseconds: test.durationMilliseconds},
			firedAt:      time.Now(),
		}
		(&injector{faults: []*plannedFault{damage, later}}).cancelExpectedBlame(later, test.target)
		if actual := damage.isBlameMissing(); actual != test.isRequired {
			t.Errorf("%s: blame is required: expected %v, actual %v", name, test.isRequired, actual)
		}
	}
}
