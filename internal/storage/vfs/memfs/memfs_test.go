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
