package vfs

import (
	"sync/atomic"
	"time"
)

// maxPollInterval is the most that one call of GetBlockedReadTime adds to the age of a read. A longer interval may be a pause of the process.
const maxPollInterval = time.Second

// readTracker finds a read that does not return. Reads are counted in two generations,
// and a new one starts when the older has no read left, so a read needs neither a lock nor the time.
type readTracker struct {
	generation atomic.Uint32
	counts     [2]atomic.Int64

	// The fields below are guarded by Watchdog.mutex.
	startTime, pollTime time.Time
	age                 time.Duration // of the present generation
}

// startRead returns the counter that the caller must decrement after its read.
func (t *readTracker) startRead() *atomic.Int64 {
	count := &t.counts[t.generation.Load()%2]
	count.Add(1)
	return count
}

// GetBlockedReadTime reports whether a read has lasted several times the timeout, and since when. It must be called periodically. Such a read does not fail.
func (w *Watchdog) GetBlockedReadTime() (since time.Time, isBlocked bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	t, now := &w.reads, time.Now()
	if t.counts[(t.generation.Load()+1)%2].Load() == 0 {
		t.generation.Add(1)
		t.startTime, t.age = now, 0
	} else {
		t.age += min(now.Sub(t.pollTime), maxPollInterval)
	}
	t.pollTime = now
	return t.startTime, w.timeout > 0 && t.age >= busyTimeoutFactor*w.timeout
}

// Open implements FS.
func (w *Watchdog) Open(path string) (File, error) {
	defer w.reads.startRead().Add(-1)
	file, err := w.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return &trackedFile{file, &w.reads}, nil
}

// trackedFile is a read-only file of a Watchdog.
type trackedFile struct {
	File
	reads *readTracker
}

func (f *trackedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.reads.startRead().Add(-1)
	return f.File.ReadAt(buffer, offset)
}

// findOSFile returns the file of the operating system that file is or tracks.
func findOSFile(file any) (opened *osFile, isOSFile bool) {
	if tracked, isTracked := file.(*trackedFile); isTracked {
		file = tracked.File
	}
	opened, isOSFile = file.(*osFile)
	return opened, isOSFile
}
