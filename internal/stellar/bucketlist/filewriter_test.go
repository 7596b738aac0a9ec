package bucketlist

import (
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestDownloadWithoutDataKeepsItsClaim(t *testing.T) {
	directory, hash := openTestDirectory(t, DirectoryOptions{StallTimeout: 80 * time.Millisecond}), chain.Hash{1}
	_, _ = directory.loadBucket(t.Context(), hash, func(context.Context, chain.Hash, func(io.Reader) error) error {
		path, start := directory.getTemporaryPath(hash.String()+"-0"), time.Now()
		for ; time.Since(start) < time.Minute; time.Sleep(time.Millisecond) {
			if info, err := os.Stat(path); err == nil && info.ModTime().Sub(start) > directory.options.StallTimeout {
				return context.Canceled
			}
		}
		t.Errorf("expected a new modification time of %s", path)
		return context.Canceled
	})
}

func TestFileOfAnotherVersionIsDroppedWithoutBlame(t *testing.T) {
	directory := openTestDirectory(t, DirectoryOptions{ReportDamage: func(err error) { t.Errorf("unexpected damage: %v", err) }})
	footer := fileFooter{Magic: fileMagic - 1, Hash: chain.Hash{1}}
	path := directory.getBucketPath(footer.Hash)
	require.NoError(t, os.WriteFile(path, footer.encode(), 0o600))
	opened, err := directory.openBucket(footer.Hash)
	if _, statErr := os.Stat(path); opened != nil || err != nil || statErr == nil {
		t.Fatalf("expected no bucket, no error and no file, actual %v, %v and %v", opened, err, statErr)
	}
}
