package machine

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"
)

func TestHeapGoalIsAQuarterAboveTheBudgetOrTheLiveHeap(t *testing.T) {
	if debug.SetMemoryLimit(-1) != math.MaxInt64 {
		t.Skip("GOMEMLIMIT is set")
	}
	const budgetBytes = 2 << 30
	release := LimitHeap(budgetBytes)
	for _, liveBytes := range []int64{budgetBytes, 2 * budgetBytes} {
		live := make([]byte, liveBytes) // never touched, so not resident
		goal, goalBytes := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}, int64(0)
		isInRange := func() bool { return goalBytes > liveBytes+liveBytes/8 && goalBytes < liveBytes+liveBytes/3 }
		for deadline := time.Now().Add(time.Minute); !isInRange() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			runtime.GC()
			metrics.Read(goal)
			goalBytes = int64(goal[0].Value.Uint64()) - getHeadroomBytes()
		}
		if runtime.KeepAlive(live); !isInRange() {
			t.Errorf("with %d live bytes the heap goal is %d, expected about a quarter more", liveBytes, goalBytes)
		}
	}
	if release(); debug.SetMemoryLimit(-1) != math.MaxInt64 {
		t.Error("the limit remains after its release")
	}
}
