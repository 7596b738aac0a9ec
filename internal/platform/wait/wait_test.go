package wait

import (
	"context"
	"testing"
	"time"
)

func TestSleepReportsWhetherTheContextIsActive(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	if !Sleep(ctx, 0) || !Sleep(ctx, time.Microsecond) {
		t.Error("active context: expected true, actual false")
	}
	if cancel(); Sleep(ctx, 0) || Sleep(ctx, time.Hour) {
		t.Error("cancelled context: expected false, actual true")
	}
}

func TestNotificationsMerge(t *testing.T) {
	signal := NewSignal()
	signal.Notify()
	signal.Notify()
	if actual := len(signal); actual != 1 {
		t.Fatalf("pending notifications: expected 1, actual %d", actual)
	}
}
