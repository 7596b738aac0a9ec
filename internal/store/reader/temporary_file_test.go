package reader

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/storage/vfs/memfs"
)

func TestTemporaryFileFailsOnABlockedDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := memfs.New()
		r := &Reader{options: Options{FS: fileSystem, Directory: "/store"}, spillFS: newSpillFS(fileSystem)}
		if err := fileSystem.MkdirAll(r.options.Directory); err != nil {
			t.Fatal(err)
		}
		file, err := r.CreateTemporaryFile()
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		fileSystem.SetFault(func(string, string) error {
			time.Sleep(time.Minute)
			return nil
		})
		_, writeErr := file.WriteAt([]byte{1}, 0)
		_, createErr := r.CreateTemporaryFile()
		if !errors.Is(writeErr, vfs.ErrBlocked) || !errors.Is(createErr, vfs.ErrBlocked) {
			t.Errorf("expected ErrBlocked, actual %v from the write and %v from the creation", writeErr, createErr)
		}
		time.Sleep(time.Hour)
	})
}
