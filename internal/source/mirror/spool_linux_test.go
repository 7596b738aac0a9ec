package mirror_test

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/testutil/bubble"
)

// damageSpools applies damage to each unlinked file of this process in directory, and returns their number.
func damageSpools(t testing.TB, directory string, damage func(*os.File) error) (fileCount int) {
	paths, _ := filepath.Glob("/proc/self/fd/*")
	for _, path := range paths {
		if target, _ := os.Readlink(path); !strings.HasPrefix(target, directory+"/") {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		require.NoError(t, damage(file))
		require.NoError(t, file.Close())
		fileCount++
	}
	return fileCount
}

func TestDamagedSpoolIsNotHeldAgainstTheWinner(t *testing.T) {
	bucket := newTestBucket(t, 16<<20)
	for name, damage := range map[string]func(*os.File) error{
		"truncated": func(file *os.File) error { return file.Truncate(4 << 20) },
		"corrupt": func(file *os.File) error {
			_, err := file.WriteAt(make([]byte, 4<<10), 4<<20)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory, err := filepath.EvalSymlinks(t.TempDir())
			require.NoError(t, err)
			bubble.Run(t, func(t *bubble.T) {
				var sentBytes atomic.Int64
				config := newConfig(startSlowServer(t, &sentBytes, bucket.file), startLateServer(t, &sentBytes, 2<<20, bucket.serve))
				config.SpoolDirectory = directory
				pool, damagedCount := newPool(t, config), 0
				require.NoError(t, pool.GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
					if damagedCount == 0 {
						damagedCount = damageSpools(t, directory, damage)
					}
					_, err := io.Copy(io.Discard, content)
					return err
				}))
				if stats := pool.GetStats(); damagedCount != 1 || stats[1].RejectedCount != 0 || stats[1].FilesVerified != 1 {
					t.Errorf("expected 1 damaged file, and the bucket from the fast mirror without a rejection; actual %d and %+v", damagedCount, stats)
				}
			})
		})
	}
}
