package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"
)

// RecoveryTimeout is how long a disk may take to recover from a fault. The timers of its retries and repairs derive from it.
const RecoveryTimeout = time.Minute

const (
	// busyTimeoutFactor multiplies the timeout of an operation while other syncs complete.
	busyTimeoutFactor = 4
	// slowDiskDuration is how long a raised timeout lasts after the last slow operation.
	slowDiskDuration = RecoveryTimeout
	maxDoublingCount = 10
	// slowReportDuration is how long GetSlowCallTime reports a slow operation. It exceeds the interval between two ledgers.
	slowReportDuration = 10 * time.Second
	// slowSyncLimit is the number of successive syncs, each above half of the timeout, that shows a slow disk and not one stall.
	slowSyncLimit = 3
	// checksPerTimeout is the number of timer intervals in a timeout. A pause of the process counts as at most one.
	checksPerTimeout = 10
	// cleanupTimeout bounds a removal on a disk that is known to be blocked.
	cleanupTimeout = 100 * time.Millisecond
)

// ErrBlocked reports a disk on which a modification does not return.
var ErrBlocked = errors.New("disk is blocked")

// Watchdog is an FS whose modifications fail with ErrBlocked instead of waiting for a
// disk that does not respond. Such an operation has an unknown outcome. Until it returns,
// later ones fail at once, so none is reordered with it. If it does return, the disk is
// only slow, and the timeout doubles, so that some retry succeeds.
type Watchdog struct {
	FS
	reads readTracker

	mutex         sync.Mutex
	timeout       time.Duration // zero: disabled
	shouldFail    func() bool
	doublingCount int       // of timeout, valid for slowDiskDuration after slowTime
	slowTime      time.Time // when an operation last exceeded timeout
	slowCallTime  time.Time // see GetSlowCallTime
	syncTime      time.Time // when the last sync completed
	// slowSyncCount counts the successive slow syncs since the last fast one. The last of them ended at slowSyncTime.
	slowSyncCount int
	slowSyncTime  time.Time
	blockedCount  int
	blockedError  error
	blockedSince  time.Time
}

// NewWatchdog returns a Watchdog that waits without a limit until SetTimeout.
func NewWatchdog(fileSystem FS) *Watchdog { return &Watchdog{FS: fileSystem} }

// SetTimeout sets how long a modification may take while no sync completes. While
// shouldFail returns false, a blockage shows only in GetBlockage and callers keep waiting.
func (w *Watchdog) SetTimeout(timeout time.Duration, shouldFail func() bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timeout, w.shouldFail = timeout, shouldFail
}

// GetBlockage returns the error with which modifications fail at present, or nil, and since when.
func (w *Watchdog) GetBlockage() (since time.Time, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.blockedSince, w.blockedError
}

// GetSlowCallTime returns when a modification last ended a blockage, exceeded the argument of SetTimeout
// while the timeout was doubled, or reached slowSyncLimit, and whether that was within slowReportDuration.
func (w *Watchdog) GetSlowCallTime() (lastTime time.Time, isSlow bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.slowCallTime, time.Since(w.slowCallTime) < slowReportDuration
}

// watchedCall is one modification. Its fields are guarded by Watchdog.mutex.
type watchedCall struct {
	operation, path string
	start           time.Time
	// waitedTime is the sum of the timer intervals, without the time by which a timer was late. The process may not have run then.
	// idleTime is the part of it since the last completed sync.
	waitedTime, idleTime time.Duration
	isDone, isOverdue    bool
}

func (w *Watchdog) run(operation, path string, action func() error) error {
	w.mutex.Lock()
	timeout, blockedError, shouldFail := w.timeout, w.blockedError, w.shouldFail
	w.mutex.Unlock()
	switch {
	case timeout == 0:
		return action()
	case blockedError == nil || !shouldFail():
	case operation != "remove":
		return blockedError
	default: // The callers that have failed remove their temporary files.
		timeout = cleanupTimeout
	}
	call, result := &watchedCall{operation: operation, path: path, start: time.Now()}, make(chan error, 1)
	go func() {
		err := action()
		w.finishCall(call)
		result <- err
	}()
	interval := timeout / checksPerTimeout
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		select {
		case err := <-result:
			return err
		case <-timer.C:
		}
		if err := w.checkCall(call, interval); err != nil && shouldFail() {
			return err
		}
		timer.Reset(interval)
	}
}

// checkCall adds interval to the time that call has waited, and returns an error if its time is up.
func (w *Watchdog) checkCall(call *watchedCall, interval time.Duration) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	timeout := w.timeout
	if call.start.Sub(w.slowTime) < slowDiskDuration {
		timeout <<= w.doublingCount
	}
	call.waitedTime, call.idleTime = call.waitedTime+interval, min(call.idleTime+interval, time.Since(w.syncTime))
	if timeout > w.timeout && call.waitedTime >= w.timeout {
		w.slowCallTime = time.Now()
	}
	hasTimeLeft := call.idleTime < timeout && call.waitedTime < busyTimeoutFactor*timeout
	if call.isDone || call.waitedTime < checksPerTimeout*interval || hasTimeLeft && w.blockedError == nil {
		return nil
	}
	if !call.isOverdue {
		call.isOverdue = true
		w.blockedCount++
	}
	if w.blockedError == nil {
		w.blockedSince = call.start
		w.blockedError = &fs.PathError{Op: call.operation, Path: call.path, Err: fmt.Errorf("%w: no response for %v", ErrBlocked, call.waitedTime.Round(time.Second/10))}
	}
	return w.blockedError
}

func (w *Watchdog) finishCall(call *watchedCall) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	if call.isDone = true; call.operation == "sync" {
		w.syncTime = now
		w.countSlowSync(call, now)
	}
	if now.Sub(call.start) > w.timeout {
		if call.start.Sub(w.slowTime) >= slowDiskDuration {
			w.doublingCount = 0
		}
		w.slowTime = now
	}
	if call.isOverdue {
		w.slowCallTime = now
		if w.blockedCount--; w.blockedCount == 0 {
			w.blockedError, w.doublingCount = nil, min(w.doublingCount+1, maxDoublingCount)
		}
	}
}

// countSlowSync detects a disk that stays just below the timeout. A busy one completes its small syncs sooner.
func (w *Watchdog) countSlowSync(call *watchedCall, now time.Time) {
	switch {
	case call.waitedTime <= w.timeout/2:
		w.slowSyncCount = 0
	case !call.start.Before(w.slowSyncTime): // Concurrent syncs share one stall.
		w.slowSyncCount++
		w.slowSyncTime = now
	}
	if w.slowSyncCount >= slowSyncLimit {
		w.slowCallTime = now
	}
}

func (w *Watchdog) openFile(path string, open func(string) (File, error)) (File, error) {
	opened := make(chan File, 1)
	err := w.run("open", path, func() error {
		file, err := open(path)
		if err == nil {
			opened <- file // If the call was abandoned, the finalizer of os.File closes it.
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: <-opened, watchdog: w, path: path}, nil
}

// Create implements FS.
func (w *Watchdog) Create(path string) (File, error) { return w.openFile(path, w.FS.Create) }

// OpenReadWrite implements FS.
func (w *Watchdog) OpenReadWrite(path string) (File, error) {
	return w.openFile(path, w.FS.OpenReadWrite)
}

// Rename implements FS.
func (w *Watchdog) Rename(oldPath, newPath string) error {
	return w.run("rename", oldPath, func() error { return w.FS.Rename(oldPath, newPath) })
}

// Remove implements FS.
func (w *Watchdog) Remove(path string) error {
	return w.run("remove", path, func() error { return w.FS.Remove(path) })
}

// MkdirAll implements FS.
func (w *Watchdog) MkdirAll(path string) error {
	return w.run("mkdir", path, func() error { return w.FS.MkdirAll(path) })
}

// SyncDirectory implements FS.
func (w *Watchdog) SyncDirectory(directory string) error {
	return w.run("sync", directory, func() error { return w.FS.SyncDirectory(directory) })
}

// watchedFile is a writable file of a Watchdog. An abandoned write may store other
// bytes than the caller passed, so a file must be discarded or carry checksums.
type watchedFile struct {
	File
	watchdog *Watchdog
	path     string
	// callCount counts the system calls in progress. Close does not free the descriptor of an abandoned one.
	mutex     sync.Mutex
	callCount int
	isClosed  bool
}

// addCalls closes the file once it is both closed and unused.
func (f *watchedFile) addCalls(delta int, isClosing bool) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.callCount, f.isClosed = f.callCount+delta, f.isClosed || isClosing
	if f.isClosed && f.callCount == 0 {
		return f.File.Close()
	}
	return nil
}

func (f *watchedFile) run(operation string, action func() (int, error)) (int, error) {
	var byteCount int
	err := f.watchdog.run(operation, f.path, func() (err error) {
		_ = f.addCalls(1, false) // An error of Close concerns only an abandoned call.
		defer func() { _ = f.addCalls(-1, false) }()
		byteCount, err = action()
		return err
	})
	if errors.Is(err, ErrBlocked) {
		return 0, err
	}
	return byteCount, err
}

func (f *watchedFile) Write(data []byte) (int, error) {
	return f.run("write", func() (int, error) { return f.File.Write(data) })
}

func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.run("write", func() (int, error) { return f.File.WriteAt(data, offset) })
}

// ReadAt is watched too, since a file is read back before it is published. An abandoned read must not write to buffer.
func (f *watchedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	private := make([]byte, len(buffer))
	byteCount, err := f.run("read", func() (int, error) { return f.File.ReadAt(private, offset) })
	return copy(buffer, private[:byteCount]), err
}

func (f *watchedFile) Sync() error {
	_, err := f.run("sync", func() (int, error) { return 0, f.File.Sync() })
	return err
}

func (f *watchedFile) Close() error { return f.addCalls(0, true) }

// watchedWriter is a writer of the file within a watchedFile.
type watchedWriter struct {
	file  *watchedFile
	write func([]byte) (int, error)
}

func (w watchedWriter) Write(data []byte) (int, error) {
	return w.file.run("write", func() (int, error) { return w.write(data) })
}
