package runner

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestEmulatedDelaysShareOneCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var emulation Emulation
		startTime, chunkTime := time.Now(), make(chan time.Duration)
		go func() {
			_ = emulation.spendTime(context.Background(), startTime, time.Minute, func() {})
			chunkTime <- time.Since(startTime)
		}()
		time.Sleep(time.Second)
		_ = emulation.spendTime(context.Background(), time.Now(), time.Second, func() {})
		if actual := time.Since(startTime); actual < 2900*time.Millisecond || actual > 3100*time.Millisecond {
			t.Errorf("end of the short delay: expected 3s, actual %v", actual)
		}
		if actual := <-chunkTime; actual != 61*time.Second {
			t.Errorf("end of the long delay: expected 1m1s, actual %v", actual)
		}
	})
}
