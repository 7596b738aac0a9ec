package clonesource

import (
	"context"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/objectstore"
)

// unreadableStore fails every Get.
type unreadableStore struct{ objectstore.Store }

func (unreadableStore) Get(context.Context, string, int64) (io.ReadCloser, int64, error) {
	return nil, 0, syscall.ECONNRESET
}

func TestUnreadableMetaDoesNotCountAsComplete(t *testing.T) {
	_, err := NewBackup(unreadableStore{}).hasIncompleteMeta(t.Context(), 64)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestAbsentTemporaryDirectoryIsNotAnAbsentSegment(t *testing.T) {
	_, err := copySegment(io.NopCloser(strings.NewReader("")), maxMemoryBytes+1, filepath.Join(t.TempDir(), "absent"))
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}
