package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/store/segmentstore"
)

var foundSubdirectories = []string{"segments", "objects"}

// foundFiles is segmentstore.FoundDirectoryName: the segments that are not known to belong to the node. It is safe for concurrent use.
type foundFiles struct {
	fileSystem     vfs.FS
	storeDirectory string
	segments       *segmentstore.Future
	logger         *slog.Logger
	problems       *problemList

	directory atomic.Pointer[clonesource.Directory]
	// isStale is true if directory lacks a file.
	isStale atomic.Bool
}

func (f *foundFiles) getDirectory() *clonesource.Directory { return f.directory.Load() }

// setAsideSegments moves the segments of a directory that has never been part of a
// node out of the store's reach. The coordinator has them proven and stored like those of a clone.
func (f *foundFiles) setAsideSegments() error {
	fileSystem, found := f.fileSystem, filepath.Join(f.storeDirectory, segmentstore.FoundDirectoryName)
	for _, name := range foundSubdirectories {
		source, target := filepath.Join(f.storeDirectory, name), filepath.Join(found, name)
		names, err := fileSystem.List(source)
		isEmpty := err == nil && len(names) == 0
		if isEmpty {
			continue
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		err = cmp.Or(err, fileSystem.MkdirAll(target))
		for _, name := range names {
			err = cmp.Or(err, fileSystem.Rename(filepath.Join(source, name), filepath.Join(target, name)))
		}
		if err := cmp.Or(err, fileSystem.SyncDirectory(target), fileSystem.SyncDirectory(source)); err != nil {
			return err
		}
	}
	return nil
}

// listFiles lists the segments that are set aside, by this or an earlier run.
func (f *foundFiles) listFiles(ctx context.Context) {
	found, err := clonesource.OpenDirectory(ctx, filepath.Join(f.storeDirectory, segmentstore.FoundDirectoryName))
	if ctx.Err() == nil {
		f.problems.reportDiskError(err) // found has the files that could be listed
	}
	if len(found.ListReceipts()) > 0 && f.getDirectory() == nil {
		f.logger.Info("found segments that are not part of the node; they are used once they are proven", "count", len(found.ListReceipts()))
	}
	found.OpenOtherObject = func(_ context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
		return f.segments.GetStore().Objects.OpenRawObject(id, offset) // of a segment that was set aside
	}
	f.directory.Store(found)
}

// releaseFiles removes the found files whose ledgers have all their replicas.
func (f *foundFiles) releaseFiles(ctx context.Context, segments *segmentstore.Store, replicas *replicaChecker) {
	isStale := f.isStale.Swap(false) || segments.TakeHasNewFound()
	if isStale {
		f.listFiles(ctx)
	}
	f.getDirectory().ReleaseThrough(replicas.getReplicatedLedger(), func(file clonesource.DirectoryFile) bool {
		isReleased := f.releaseFile(ctx, segments, replicas, file)
		if !isReleased {
			wait.Sleep(ctx, recheckInterval)
		}
		return isReleased
	})
}

// releaseFile deletes file once its replacement is verified, or keeps it as foreign if it has other
// content than was stitched and the node has not produced it. It reports whether file has left the directory.
func (f *foundFiles) releaseFile(
	ctx context.Context, segments *segmentstore.Store, replicas *replicaChecker, file clonesource.DirectoryFile,
) bool {
	checks := replicas.reader.VerifyStitched(ctx, file.Ledgers)
	if !replicas.hasAllReplicas(file.Ledgers, checks) {
		return false
	}
	dispose := f.fileSystem.Remove
	for _, receipt := range file.Receipts {
		if segments.WasReceived(receipt.GetSegmentID()) {
			continue
		}
		if slices.ContainsFunc(checks, func(check reader.SegmentCheck) bool { return check.Receipt.Equal(receipt) }) {
			continue
		}
		if isStitched, err := replicas.hasStitchedContent(ctx, receipt); err != nil {
			return false
		} else if !isStitched {
			dispose = segments.Foreign.MoveFile
		}
	}
	if err := dispose(file.Path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.problems.reportDiskError(err)
		return false
	}
	return true
}
