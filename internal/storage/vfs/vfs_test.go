package vfs_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestPublishIsAtomicAtEveryPowerLoss(t *testing.T) {
	for writeCount := range 7 {
		for seed := range uint64(20) {
			fs := memfs.New()
			require.NoError(t, vfs.WriteFile(fs, "/file", []byte("old")))
			fs.CutPowerAfter(writeCount)
			publishError := vfs.WriteFile(fs, "/file", []byte("new content"))
			actual, err := vfs.ReadFile(fs.Reboot(rand.New(rand.NewPCG(seed, 0))), "/file")
			require.NoError(t, err)
			if string(actual) != "new content" && (publishError == nil || string(actual) != "old") {
				t.Fatalf("writeCount=%d seed=%d: content %q after publish returned %v", writeCount, seed, actual, publishError)
			}
		}
	}
}

func TestRebootDropsUnsyncedWrites(t *testing.T) {
	fs := memfs.New()
	file, err := fs.Create("/unsynced-content")
	require.NoError(t, err)
	_, err = file.Write([]byte("content"))
	require.NoError(t, errors.Join(err, fs.SyncDirectory("/")))
	file, err = fs.Create("/unsynced-entry")
	require.NoError(t, errors.Join(err, file.Sync()))
	fs = fs.Reboot(nil)
	names, err := fs.List("/")
	require.NoError(t, err)
	content, err := vfs.ReadFile(fs, "/unsynced-content")
	if err != nil || len(content) != 0 || !slices.Equal(names, []string{"unsynced-content"}) {
		t.Fatalf("names %q, content %q, error %v; expected one empty file", names, content, err)
	}
}

func TestPublishOnFullDiskLeavesNothing(t *testing.T) {
	fs := memfs.New()
	fs.SetCapacity(3)
	err := vfs.WriteFile(fs, "/file", []byte("content"))
	if names, _ := fs.List("/"); !vfs.IsDiskFull(err) || len(names) != 0 {
		t.Fatalf("error %v and names %q, expected a full disk and no file", err, names)
	}
}

func TestImplementationsPublishAndLock(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"os": vfs.OS{}, "memory": memfs.New()} {
		t.Run(name, func(t *testing.T) {
			directory := filepath.Join(t.TempDir(), "a", "b")
			require.NoError(t, fs.MkdirAll(directory))
			lock, err := fs.Lock(directory)
			require.NoError(t, err)
			if _, err := fs.Lock(directory); !errors.Is(err, vfs.ErrLocked) {
				t.Fatalf("second lock: expected ErrLocked, actual %v", err)
			}
			expected := slices.Repeat([]byte("12345"), 1<<20)
			require.NoError(t, vfs.WriteFile(fs, filepath.Join(directory, "file"), expected))
			actual, err := vfs.ReadFile(fs, filepath.Join(directory, "file"))
			require.NoError(t, err)
			if names, _ := fs.List(directory); !slices.Equal(actual, expected) || !slices.Equal(names, []string{"file"}) {
				t.Fatalf("read %d bytes and names %q, expected %d bytes in one file", len(actual), names, len(expected))
			}
			require.NoError(t, lock.Close())
			lock, err = fs.Lock(directory)
			require.NoError(t, errors.Join(err, lock.Close()))
		})
	}
}

func TestMemoryFileKeepsItsSyncedContentWhenItIsOverwritten(t *testing.T) {
	fs := memfs.New()
	file, err := fs.Create("/file")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("synced"), 0)
	require.NoError(t, errors.Join(err, file.Sync(), fs.SyncDirectory("/")))
	_, err = file.WriteAt([]byte("lost"), 1)
	require.NoError(t, err)
	if actual, err := vfs.ReadFile(fs.Reboot(nil), "/file"); err != nil || string(actual) != "synced" {
		t.Errorf("expected %q, actual %q, %v", "synced", actual, err)
	}
}
