package vfs_test

import (
	"errors"
	"strings"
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
