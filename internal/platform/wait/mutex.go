package wait

import "sync"

// Mutex is the lock for code that holds it across disk or network I/O. Its zero value is unlocked.
// Virtual time in a testing/synctest bubble advances while a goroutine waits for it, but not for a sync.Mutex.
type Mutex struct {
	mutex    sync.Mutex
	released sync.Cond
	isLocked bool
}

// Lock waits until m is unlocked, and locks it.
func (m *Mutex) Lock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.released.L == nil {
		m.released.L = &m.mutex
	}
	for m.isLocked {
		m.released.Wait()
	}
	m.isLocked = true
}

// TryLock locks m and returns true, unless it is locked.
func (m *Mutex) TryLock() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasLocked := m.isLocked
	m.isLocked = true
	return !wasLocked
}

// Unlock unlocks m.
func (m *Mutex) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isLocked = false
	m.released.Signal()
}
