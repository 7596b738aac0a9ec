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
			time.Sleep(delay)
			if err := vfs.WriteFile(watchdog, "/first", []byte("content")); err != nil {
				t.Fatalf("%s: a retry on the slow disk failed: %v", blockedOperation, err)
			}
		})
	}
}
