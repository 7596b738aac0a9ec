package transport

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"ledgersync/internal/storage/vfs"
)

func TestCreateSecretFileAfterAnInterruptedAttempt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := errors.Join(os.WriteFile(path+vfs.TemporarySuffix, []byte("12"), 0o644), CreateSecretFile(path)); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadCredentials(path); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("expected mode 0600, actual %v, %v", info, err)
	}
	if err := CreateSecretFile(path); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("second call: expected fs.ErrExist, actual %v", err)
	}
}
