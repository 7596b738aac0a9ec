package coreslot

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlotsAreGrantedByPriorityAndThenInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		holder := pool.NewTask()
		holder.Acquire(0)
		var actual []int
		for index, priority := range []int{1, 5, 1, 9, 5} {
			go func() {
				task := pool.NewTask()
				task.Acquire(priority)
				actual = append(actual, index)
				task.Release()
			}()
			synctest.Wait()
		}
		holder.Release()
		synctest.Wait()
		if expected := []int{3, 1, 4, 0, 2}; !slices.Equal(expected, actual) {
			t.Errorf("order: expected %v, actual %v", expected, actual)
		}
	})
}

// startTask acquires a slot on a new goroutine, and closes the channel once it has.
func startTask(pool *Pool, priority int) (*Task, chan struct{}) {
	task, acquired := pool.NewTask(), make(chan struct{})
	go func() {
		task.Acquire(priority)
		close(acquired)
	}()
	synctest.Wait()
	return task, acquired
}

func requireAcquired(t *testing.T, expected bool, acquired chan struct{}) {
	t.Helper()
	synctest.Wait()
	actual := false
	select {
	case <-acquired:
		actual = true
	default:
	}
	if actual != expected {
		t.Errorf("the task has a slot: expected %v, actual %v", expected, actual)
	}
}

func TestStreamYieldsOnlyToAHigherPriorityAndNeverStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		stream := pool.NewTask()
		stream.AcquireForBlock(1)
		_, equalAcquired := startTask(pool, 1)
		for range 10 {
			time.Sleep(idleTimeout / 2)
			stream.AcquireForBlock(1)
		}
		requireAcquired(t, false, equalAcquired)

		higher, higherAcquired := startTask(pool, 2)
		startTime := time.Now()
		stream.AcquireForBlock(1)
		requireAcquired(t, true, higherAcquired)
		if actual := time.Since(startTime); actual != waitTimeout {
			t.Errorf("wait of the stream: expected %v, actual %v", waitTimeout, actual)
		}
		stream.Release()
		requireAcquired(t, false, equalAcquired)
		higher.Release()
		requireAcquired(t, true, equalAcquired)
	})
}

func TestBlockedStreamLosesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(1)
		stream := pool.NewTask()
		stream.AcquireForBlock(9)
		first, firstAcquired := startTask(pool, 1)
		_, secondAcquired := startTask(pool, 1)
		time.Sleep(idleTimeout)
		stream.Release()
		requireAcquired(t, true, firstAcquired)
		requireAcquired(t, false, secondAcquired)
		first.Release()
		requireAcquired(t, true, secondAcquired)
	})
}
