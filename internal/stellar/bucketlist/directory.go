package bucketlist

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
)

const (
	bucketExtension    = ".bucket"
	temporaryExtension = ".partial"

	defaultMaxUnreferencedBytes = 2 << 30
	defaultMaxMemoryBucketBytes = 16 << 20
	defaultStallTimeout         = 3 * time.Second
	downloadPollInterval        = 5 * time.Millisecond
	// A process may exceed MaxUnreferencedBytes by one step before it evicts.
	evictionStepCount = 128
)

// ownFileName matches the stem of every file that a Directory creates. No other file is deleted.
var ownFileName = regexp.MustCompile(`^([0-9a-f]{64}(-[0-9]+)?|merge-[A-Z2-7]+)\.`)

// DirectoryOptions configures a Directory. A zero field selects its default.
type DirectoryOptions struct {
	// FS holds the files. The default is vfs.OS.
	FS vfs.CacheFS
	// MaxUnreferencedBytes bounds the files that no process uses. Files in use
	// are never evicted. The default is 2 GiB.
	MaxUnreferencedBytes int64
	// MaxMemoryBucketBytes is the largest merge input whose output stays in
	// memory. A list holds up to about five times this. The default is 16 MiB.
	MaxMemoryBucketBytes int
	// MaxFilterBytes bounds the memory in which each new file builds its filter. A larger
	// filter takes several passes over the index. The default is one pass.
	MaxFilterBytes int
	// ArenaBytes is the memory for larger merge outputs. Those that do not fit are files. The default is none.
	ArenaBytes int
	// StallTimeout is how long another process with a download may be paused
	// before this process fetches the bucket itself. The default is 3 s.
	StallTimeout time.Duration
	// ReportDamage, if set, is called for each cached file that fails
	// verification when opened and is fetched again. Calls may be concurrent.
	ReportDamage func(error)
	// ObserveLoad, if set, is called at the start of each attempt of LoadServed.
	ObserveLoad func(*PartialBucket)
}

// Directory is a cache of indexed bucket files that the processes of one host
// may share. It is safe for concurrent use and needs no closing. Its files may be
// deleted at any time.
type Directory struct {
	path    string
	options DirectoryOptions
	arena   *arena
	// closedBytes is the size of the files that this process has closed since its last eviction.
	closedBytes *atomic.Int64
	// noteProgress is called for each block that is merged, indexed or verified.
	noteProgress func()
}

// OpenDirectory opens the directory at path, and creates it if necessary.
func OpenDirectory(path string, options DirectoryOptions) (*Directory, error) {
	if options.FS == nil {
		options.FS = vfs.OS{}
	}
	if err := options.FS.MkdirAll(path); err != nil {
		return nil, newDiskError(path, err)
	}
	options.MaxUnreferencedBytes = cmp.Or(options.MaxUnreferencedBytes, defaultMaxUnreferencedBytes)
	options.MaxMemoryBucketBytes = cmp.Or(options.MaxMemoryBucketBytes, defaultMaxMemoryBucketBytes)
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)
	directory := &Directory{path: path, options: options, arena: newArena(options.ArenaBytes), closedBytes: new(atomic.Int64), noteProgress: func() {}}
	directory.evictFiles(options.MaxUnreferencedBytes)
	return directory, nil
}

// WithObserver returns d for lists that report the progress of their loads and
// merges to the activity observer of ctx, also after ctx has ended. A nil d is allowed.
func (d *Directory) WithObserver(ctx context.Context) *Directory {
	if d == nil {
		return nil
	}
	observed := *d
	observed.noteProgress = activity.GetObserver(ctx)
	return &observed
}

func (d *Directory) getBucketPath(hash chain.Hash) string {
	return filepath.Join(d.path, hash.String()+bucketExtension)
}

// loadBucket returns a cached bucket. If there is none, one process of the host fetches it.
func (d *Directory) loadBucket(ctx context.Context, hash chain.Hash, fetch FetchFunc) (*bucket, error) {
	for receivedBytes := int64(0); ; {
		if cached, err := d.openBucket(hash); cached != nil || err != nil {
			return cached, err
		}
		writer, err := d.claimDownload(hash)
		if err != nil {
			return nil, err
		}
		if writer != nil {
			return d.downloadBucket(ctx, writer, hash, fetch)
		}
		if info, err := d.options.FS.Stat(d.getTemporaryPath(hash.String() + "-0")); err == nil && info.Size() > receivedBytes {
			receivedBytes = info.Size()
			d.noteProgress()
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(downloadPollInterval):
		}
	}
}

// openBucket returns nil and no error if the file is absent or damaged.
func (d *Directory) openBucket(hash chain.Hash) (*bucket, error) {
	path := d.getBucketPath(hash)
	handle, err := d.options.FS.OpenCacheFile(path, false)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, newDiskError(path, err)
	}
	// A file in use was verified or written moments ago, and each record is checked when it is read.
	isInUse := errors.Is(handle.TryLock(true), vfs.ErrLocked)
	_ = handle.TryLock(false) // a file that is being evicted stays readable
	file := &bucketFile{directory: d, handle: handle, footer: fileFooter{Hash: hash}}
	if err = file.readFooter(); err == nil && isInUse {
		err = file.verifyIndex()
	} else if err == nil {
		err = file.verify()
	}
	if err != nil {
		handle.Close()
		if d.options.ReportDamage != nil && !errors.Is(err, errOtherVersion) {
			d.options.ReportDamage(err)
		}
		return nil, nil
	}
	_ = d.options.FS.Touch(path) // affects only the eviction order
	result, err := file.mapBucket()
	if err != nil {
		handle.Close()
	}
	return result, err
}

// claimDownload returns a writer, or nil if another download of hash is making progress.
// The lock of a killed process is free at once; a stalled one is bypassed under the next name.
func (d *Directory) claimDownload(hash chain.Hash) (*fileWriter, error) {
	for attempt := 0; ; attempt++ {
		name := fmt.Sprintf("%s-%d", hash, attempt)
		if writer, err := d.lockTemporaryFile(name); writer != nil || err != nil {
			return writer, err
		}
		info, err := d.options.FS.Stat(d.getTemporaryPath(name))
		if err != nil || time.Since(info.ModTime()).Abs() < d.options.StallTimeout {
			return nil, nil
		}
	}
}

func (d *Directory) downloadBucket(ctx context.Context, writer *fileWriter, hash chain.Hash, fetch FetchFunc) (*bucket, error) {
	defer writer.close()
	// Another process may have finished between the last check and the claim.
	if cached, err := d.openBucket(hash); cached != nil || err != nil {
		return cached, err
	}
	defer writer.keepClaim()()
	if err := fetch(ctx, hash, writer.receiveContent); err != nil {
		return nil, err
	}
	if err := writer.indexContent(); err != nil {
		return nil, err
	}
	return writer.publish(hash)
}

func (d *Directory) createMergeFile() (*fileWriter, error) {
	for {
		// Eviction may remove the new file before it is locked.
		writer, err := d.lockTemporaryFile("merge-" + rand.Text())
		if writer != nil || err != nil {
			return writer, err
		}
	}
}

func (d *Directory) getTemporaryPath(name string) string {
	return filepath.Join(d.path, name+temporaryExtension)
}

// lockTemporaryFile returns nil and no error if another process holds or has just moved the file.
func (d *Directory) lockTemporaryFile(name string) (*fileWriter, error) {
	path := d.getTemporaryPath(name)
	var handle vfs.CacheFile
	err := d.retryIfFull(func() (err error) {
		handle, err = d.options.FS.OpenCacheFile(path, true)
		return err
	})
	if err != nil {
		return nil, newDiskError(path, err)
	}
	err = handle.TryLock(true)
	if err == nil && handle.IsAt(path) {
		_ = d.options.FS.Touch(path) // an abandoned file would appear stalled
		return &fileWriter{directory: d, handle: handle}, nil
	}
	handle.Close()
	if err != nil && !errors.Is(err, vfs.ErrLocked) {
		return nil, newDiskError(path, fmt.Errorf("lock: %w", err))
	}
	return nil, nil
}

// retryIfFull repeats an operation once, after evicting every unreferenced file, if the disk is full.
func (d *Directory) retryIfFull(operation func() error) error {
	err := operation()
	if vfs.IsDiskFull(err) {
		d.evictFiles(0)
		return operation()
	}
	return err
}

// noteUnreferenced evicts files once enough have been closed. Eviction opens
// every file of the host, and most buckets of a snapshot are small.
func (d *Directory) noteUnreferenced(sizeBytes int64) {
	if d.closedBytes.Add(sizeBytes) >= d.options.MaxUnreferencedBytes/evictionStepCount {
		d.closedBytes.Store(0)
		d.evictFiles(d.options.MaxUnreferencedBytes)
	}
}

// evictFiles removes abandoned temporary files, and the least recently opened
// unreferenced buckets beyond limitBytes. A failure only delays eviction.
func (d *Directory) evictFiles(limitBytes int64) {
	names, _ := d.options.FS.List(d.path)
	var files []fs.FileInfo
	var totalBytes int64
	for _, name := range names {
		info, err := d.options.FS.Stat(filepath.Join(d.path, name))
		if err != nil || !ownFileName.MatchString(name) {
			continue
		}
		switch filepath.Ext(info.Name()) {
		case temporaryExtension:
			d.visitIfUnlocked(info.Name(), func() bool { return true })
		case bucketExtension:
			files = append(files, info)
			totalBytes += info.Size()
		}
	}
	if totalBytes <= limitBytes {
		return
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for _, info := range files {
		d.visitIfUnlocked(info.Name(), func() bool {
			limitBytes -= info.Size()
			return limitBytes < 0
		})
	}
}

// visitIfUnlocked calls shouldRemove if no process uses the file, and acts on its result.
func (d *Directory) visitIfUnlocked(name string, shouldRemove func() bool) {
	path := filepath.Join(d.path, name)
	handle, err := d.options.FS.OpenCacheFile(path, false)
	if err != nil {
		return
	}
	defer handle.Close()
	if handle.TryLock(true) == nil && shouldRemove() {
		d.removeIfSameFile(path, handle)
	}
}

func (d *Directory) removeIfSameFile(path string, handle vfs.CacheFile) {
	if handle.IsAt(path) {
		_ = d.options.FS.Remove(path) // eviction tries again
	}
}
