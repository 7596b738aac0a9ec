package worker

import (
	"sync"
	"time"
)

// Hundreds of concurrent uploads to one saturated store delay each other, and its
// session, past their timeouts, and every retry adds load. Each lease therefore
// adapts its concurrency to the time that an upload takes. See journal/multi-machine.md.
const (
	// minUploadWindow lets the other segments pass one that is large or on a slow connection.
	minUploadWindow     = 2
	initialUploadWindow = 4
	maxUploadWindow     = 32
	// slowUploadDuration is the duration of an upload above which the window is halved.
	slowUploadDuration = time.Second
)

// uploadWindow admits the uploads of one lease in order. It is safe for concurrent use.
type uploadWindow struct {
	mutex              sync.Mutex
	size, runningCount int
	waiting            []chan struct{}
}

// enqueue returns a channel that is closed when the upload may start. The caller then calls finish.
func (w *uploadWindow) enqueue() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	admitted := make(chan struct{})
	w.waiting = append(w.waiting, admitted)
	w.admitWaiting()
	return admitted
}

// finish ends an admitted upload that took duration.
func (w *uploadWindow) finish(duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.runningCount--; duration > slowUploadDuration {
		w.size = max(w.size/2, minUploadWindow)
	} else if len(w.waiting) > 0 {
		w.size = min(w.size+1, maxUploadWindow)
	}
	w.admitWaiting()
}

func (w *uploadWindow) admitWaiting() {
	for ; len(w.waiting) > 0 && w.runningCount < w.size; w.waiting = w.waiting[1:] {
		w.runningCount++
		close(w.waiting[0])
	}
}
