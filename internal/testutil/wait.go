package testutil

import (
	"testing"
	"time"
)

// WaitTimeout bounds [WaitUntil]. It only keeps a failing test from hanging.
const WaitTimeout = TimeoutFactor * time.Minute

// WaitUntil polls condition until it holds, and fails the test after [WaitTimeout].
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	WaitUntilWithin(t, WaitTimeout, description, condition)
}

// WaitUntilWithin is [WaitUntil] for a test that needs another timeout.
func WaitUntilWithin(t testing.TB, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	interval := time.Millisecond
	for deadline := time.Now().Add(timeout); !condition(); interval = min(2*interval, 20*time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
		time.Sleep(interval)
	}
}
