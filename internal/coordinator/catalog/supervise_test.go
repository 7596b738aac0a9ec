package catalog

import (
	"testing"
	"time"
)

func TestPauseDoesNotExpireAConditionTimer(t *testing.T) {
	paused := conditionTimer{sampleTime: time.Now().Add(-time.Hour)}
	if paused.hasHeldFor(true, deadlockTimeout) {
		t.Error("one sample after a pause counts as the whole timeout")
	}
	if !paused.hasHeldFor(true, maxSampleGap) {
		t.Errorf("elapsed: expected at least %v, actual %v", maxSampleGap, paused.elapsed)
	}
	if paused.hasHeldFor(false, 0) || paused.elapsed != 0 {
		t.Errorf("elapsed after a false sample: expected 0, actual %v", paused.elapsed)
	}
}
