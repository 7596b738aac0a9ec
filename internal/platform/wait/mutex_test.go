package wait

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestMutexExcludesWhileVirtualTimeAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex Mutex
		var group sync.WaitGroup
		start := time.Now()
		for range 10 {
			group.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				if mutex.TryLock() {
					t.Error("TryLock locked a locked mutex")
				}
				time.Sleep(time.Second)
			})
		}
		group.Wait()
		if actual := time.Since(start); actual != 10*time.Second {
			t.Errorf("expected 10s, actual %v", actual)
		}
	})
}
