package bucketlist

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil"
)

// slowUnmapFile blocks in Unmap until isAllowed is closed.
type slowUnmapFile struct {
	vfs.CacheFile
	isAllowed chan struct{}
}

func (f slowUnmapFile) Unmap([]byte) { <-f.isAllowed }

func TestReleaseOfALargeBucketDoesNotWaitForItsPagesToBeFreed(t *testing.T) {
	file := &bucketFile{directory: openTestDirectory(t, DirectoryOptions{}), footer: fileFooter{ContentSize: 2 << 30}}
	handle, err := vfs.OS{}.OpenCacheFile(file.getPath(), true)
	require.NoError(t, err)
	isAllowed, isReleased := make(chan struct{}), make(chan struct{}, 1)
	file.handle = slowUnmapFile{handle, isAllowed}
	go func() {
		(&bucket{file: file}).retain().releaseSuperseded()
		isReleased <- struct{}{}
	}()
	testutil.WaitUntil(t, "the release returns", func() bool { return len(isReleased) == 1 })
	close(isAllowed)
	testutil.WaitUntil(t, "the file is removed", func() bool {
		_, err := os.Stat(file.getPath())
		return os.IsNotExist(err)
	})
}
