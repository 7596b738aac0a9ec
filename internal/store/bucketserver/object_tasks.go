package bucketserver

import (
	"context"
	"sync"
	"time"

	"ledgersync/internal/storage/segment"
)

// objectTaskKey names the work that requests for an object share. An encoding never waits for a
// copy, and a copy waits only for an encoding, so no two stores wait for each other.
type objectTaskKey struct {
	id segment.ObjectID
	// peerAddress is the source of a copy, or empty for an encoding.
	peerAddress string
}

// objectTask makes one object.
type objectTask struct {
	started chan struct{} // closed once an encoding has a file
	done    chan struct{} // closed once err is set
	err     error
	cancel  context.CancelFunc

	// objectTaskTable.mutex guards these. A task that is not required ends with its last waiter.
	waiterCount int
	isRequired  bool
}

// objectTaskTable holds the running tasks.
type objectTaskTable struct {
	running sync.WaitGroup
	mutex   sync.Mutex
	tasks   map[objectTaskKey]*objectTask
}

// joinObjectTask returns the task of key, and starts it with run if there is none. The caller must call leave.
func (s *Server) joinObjectTask(
	key objectTaskKey, isRequired bool, run func(context.Context, *objectTask) error,
) (_ *objectTask, leave func()) {
	t := &s.objectTasks
	t.mutex.Lock()
	defer t.mutex.Unlock()
	task := t.tasks[key]
	if task == nil {
		ctx, cancel := context.WithCancel(s.options.Context)
		task = &objectTask{started: make(chan struct{}), done: make(chan struct{}), cancel: cancel}
		t.tasks[key] = task
		t.running.Go(func() {
			defer close(task.done)
			startTime := time.Now()
			task.err = s.options.HandlePutError(run(ctx, task))
			s.options.Logger.Debug("object produced", "id", key.id, "peer", key.peerAddress, "duration", time.Since(startTime), "error", task.err)
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.endTask(key, task)
		})
	}
	task.waiterCount++
	task.isRequired = task.isRequired || isRequired
	return task, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		task.waiterCount--
		if task.waiterCount == 0 && !task.isRequired {
			t.endTask(key, task)
		}
	}
}

// releaseCopies makes the copies of object id no longer required.
func (t *objectTaskTable) releaseCopies(id segment.ObjectID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, task := range t.tasks {
		if key.id != id {
			continue
		}
		if key.peerAddress == "" { // An encoding stays required.
			continue
		}
		task.isRequired = false
		if task.waiterCount == 0 {
			t.endTask(key, task)
		}
	}
}

// endTask requires the mutex.
func (t *objectTaskTable) endTask(key objectTaskKey, task *objectTask) {
	task.cancel()
	if t.tasks[key] == task {
		delete(t.tasks, key)
	}
}

// waitForResult returns the error of the task, or the cause of ctx.
func (t *objectTask) waitForResult(ctx context.Context) error {
	select {
	case <-t.done:
		return t.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
