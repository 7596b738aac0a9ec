package memfs

import (
	"errors"
	"syscall"
	"testing"

	"ledgersync/internal/storage/vfs"
)

func TestCopyIsDurableAndIndependent(t *testing.T) {
	original := New()
	if err := errors.Join(original.MkdirAll("/a/b"), vfs.WriteFile(original, "/a/b/file", []byte("old"))); err != nil {
		t.Fatal(err)
	}
	copied := original.Copy("/a", "/c")
	original.SetFault(func(string, string) error { return syscall.EIO })
	if err := vfs.WriteFile(original.NewView(), "/a/b/file", []byte("new")); err != nil {
		t.Fatalf("a view has the fault of its origin: %v", err)
	}
	if actual, err := vfs.ReadFile(copied.Reboot(nil), "/c/b/file"); err != nil || string(actual) != "old" {
		t.Errorf("content of the copy: expected old, actual %q and error %v", actual, err)
	}
}

func TestOverwritesAreDurableOnlyOnceSynced(t *testing.T) {
	files := New()
	if err := vfs.WriteFile(files, "/file", []byte("....")); err != nil {
		t.Fatal(err)
	}
	file, _ := files.OpenReadWrite("/file")
	for _, offset := range []int64{2, 0, 3} {
		_, _ = file.WriteAt([]byte("x"), offset)
		_ = file.Sync()
	}
	_, _ = file.WriteAt([]byte("y"), 1)
	if actual, _ := vfs.ReadFile(files.Reboot(nil), "/file"); string(actual) != "x.xx" {
		t.Errorf("expected x.xx, actual %q", actual)
	}
}
