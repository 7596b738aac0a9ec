package vfs_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestWatchdogFailsOnABlockedDiskAndAdaptsToASlowOne(t *testing.T) {
	for _, blockedOperation := range []string{"open", "write", "sync", "rename"} {
		synctest.Test(t, func(t *testing.T) {
			const timeout, delay = time.Second, 20 * time.Second
			fileSystem := memfs.New()
			fileSystem.SetFault(func(operation, _ string) error {
				if operation == blockedOperation {
					time.Sleep(delay)
				}
				return nil
			})
			watchdog := vfs.NewWatchdog(fileSystem)
			watchdog.SetTimeout(timeout, func() bool { return true })
			start := time.Now()
			firstError, secondError := vfs.WriteFile(watchdog, "/first", []byte("content")), vfs.WriteFile(watchdog, "/second", nil)
			_, blockage := watchdog.GetBlockage()
			if !errors.Is(firstError, vfs.ErrBlocked) || !errors.Is(secondError, vfs.ErrBlocked) || time.Since(start) != timeout ||
				blockage == nil || !strings.Contains(blockage.Error(), blockedOperation+" /first") {
				t.Fatalf("%s: expected ErrBlocked after %v, actual %v, %v and %v after %v", blockedOperation, timeout, firstError, secondError, blockage, time.Since(start))
			}
			// The timeout doubles until it exceeds the delay.
			for expected := 2 * timeout; ; expected *= 2 {
				time.Sleep(delay)
				start := time.Now()
				err := vfs.WriteFile(watchdog, "/first", []byte("content"))
				if (err == nil) != (expected > delay) || (err != nil && time.Since(start) != expected) {
					t.Fatalf("%s with a timeout of %v: error %v after %v", blockedOperation, expected, err, time.Since(start))
				}
				if err == nil {
					return
				}
			}
		})
	}
}

func TestWatchdogFindsOneBlockedReadAmongOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, isResumed := memfs.New(), make(chan struct{})
		if err := errors.Join(vfs.WriteFile(fileSystem, "/good", []byte{1}), vfs.WriteFile(fileSystem, "/blocked", []byte{1})); err != nil {
			t.Fatal(err)
		}
		fileSystem.SetFault(func(operation, path string) error {
			if operation == "read" && path == "/blocked" {
				<-isResumed
			}
			return nil
		})
		watchdog := vfs.NewWatchdog(fileSystem)
		watchdog.SetTimeout(time.Second, func() bool { return true })
		requirePolls := func(count int, interval time.Duration, expected bool) {
			t.Helper()
			var actual bool
			for range count {
				_, _ = vfs.ReadFile(watchdog, "/good")
				time.Sleep(interval)
				_, actual = watchdog.GetBlockedReadTime()
			}
			if actual != expected {
				t.Errorf("after %d polls at intervals of %v: expected isBlocked=%v", count, interval, expected)
			}
		}
		requirePolls(10, time.Second, false)
		go func() { _, _ = vfs.ReadFile(watchdog, "/blocked") }()
		requirePolls(2, time.Hour, false) // as after a pause of the process
		requirePolls(10, time.Second, true)
		close(isResumed)
		requirePolls(1, time.Second, false)
	})
}

func TestWatchdogReportsASlowDiskWhileItsCallsExceedTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		fileSystem := memfs.New()
		watchdog := vfs.NewWatchdog(fileSystem)
		watchdog.SetTimeout(timeout, func() bool { return false })
		for _, delay := range []time.Duration{timeout / 2, timeout * 3 / 2, timeout / 2, 8 * timeout} {
			fileSystem.SetFault(func(string, string) error {
				time.Sleep(delay)
				return nil
			})
			for range 20 {
				if err := watchdog.SyncDirectory("/"); err != nil {
					t.Fatal(err)
				}
			}
			if _, actual := watchdog.GetSlowCallTime(); actual != (delay > timeout) {
				t.Errorf("delay of %v: expected isSlow=%t, actual %t", delay, delay > timeout, actual)
			}
		}
	})
}

func TestWatchdogReportsADiskWhoseEverySyncNearsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout, slowDelay = 2500 * time.Millisecond, 2 * time.Second
		fileSystem := memfs.New()
		watchdog := vfs.NewWatchdog(fileSystem)
		watchdog.SetTimeout(timeout, func() bool { return true })
		// isSlowAfter runs eight concurrent syncs for each of delays.
		isSlowAfter := func(delays ...time.Duration) bool {
			for _, delay := range delays {
				fileSystem.SetFault(func(string, string) error {
					time.Sleep(delay)
					return nil
				})
				var syncs sync.WaitGroup
				for range 8 {
					syncs.Go(func() { _ = watchdog.SyncDirectory("/") })
				}
				syncs.Wait()
			}
			_, isSlow := watchdog.GetSlowCallTime()
			return isSlow
		}
		if isSlowAfter(slowDelay, slowDelay, 0, slowDelay, slowDelay) {
			t.Error("expected a busy disk, which also has fast syncs, not to be slow")
		}
		if !isSlowAfter(slowDelay) {
			t.Error("expected a slow disk after three successive slow syncs")
		}
		if isSlowAfter(slices.Repeat([]time.Duration{time.Second}, 11)...) {
			t.Error("expected the report to end after the recovery")
		}
	})
}
