package segmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/objectfiles"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// segmentFiles names, opens and moves the segment files of a store's directory. It does not know which are members.
type segmentFiles struct {
	fileSystem     vfs.FS
	storeDirectory string
	directory      string // of the members
	identity       protocol.Identity
	networkID      chain.Hash
	directorySync  *groupSync
	// directoryMutex is held to create or rename a file. The kernel serializes these too, but its waiters spin.
	directoryMutex wait.Mutex
}

func newSegmentFiles(fileSystem vfs.FS, storeDirectory string, identity protocol.Identity) *segmentFiles {
	directory := filepath.Join(storeDirectory, segmentDirectoryName)
	return &segmentFiles{
		fileSystem: fileSystem, storeDirectory: storeDirectory, directory: directory,
		identity: identity, networkID: archive.ComputeNetworkID(identity.Passphrase),
		directorySync: newGroupSync(func() error { return fileSystem.SyncDirectory(directory) }),
	}
}

func (f *segmentFiles) getPath(held *entry) string { return filepath.Join(f.directory, held.getName()) }

func (f *segmentFiles) getQuarantinePath(name string) string {
	return filepath.Join(f.storeDirectory, quarantineDirectoryName, name)
}

func (f *segmentFiles) getFoundPath(name string) string {
	return filepath.Join(f.storeDirectory, FoundDirectoryName, segmentDirectoryName, name)
}

func (f *segmentFiles) moveFile(path, target string) error {
	if err := f.fileSystem.MkdirAll(filepath.Dir(target)); err != nil {
		return err
	}
	return f.fileSystem.Rename(path, target)
}

func (f *segmentFiles) mayExist(path string) bool {
	file, err := f.fileSystem.Open(path)
	if err == nil {
		_ = file.Close() // nothing was written
	}
	return !errors.Is(err, fs.ErrNotExist)
}

func (f *segmentFiles) createFile(path string) (vfs.File, error) {
	f.directoryMutex.Lock()
	defer f.directoryMutex.Unlock()
	return f.fileSystem.Create(path)
}

// renameDurably moves a synced file into the segment directory.
func (f *segmentFiles) renameDurably(oldPath, newPath string) error {
	f.directoryMutex.Lock()
	err := f.fileSystem.Rename(oldPath, newPath)
	f.directoryMutex.Unlock()
	if err != nil {
		return err
	}
	return f.directorySync.wait()
}

// openFile opens the file at path, which must have the size and the ID of held, and the store's identity.
func (f *segmentFiles) openFile(path string, held *entry) (*handle, error) {
	file, err := f.fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	opened := &handle{file: file}
	opened.referenceCount.Store(1)
	if opened.reader, err = f.openReader(file, held); err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

func (f *segmentFiles) openReader(file vfs.File, held *entry) (*segment.Reader, error) {
	sizeBytes, err := file.Size()
	if err != nil {
		return nil, err
	}
	if sizeBytes != held.sizeBytes {
		return nil, fmt.Errorf("%w: file has %d bytes, expected %d", segment.ErrCorrupt, sizeBytes, held.sizeBytes)
	}
	reader, err := segment.Open(file, sizeBytes)
	if err != nil {
		return nil, err
	}
	if reader.Info().Receipt.GetSegmentID() != held.id {
		return nil, fmt.Errorf("%w: file holds another segment, of range %s", segment.ErrCorrupt, reader.Info().Receipt.Range)
	}
	if err := f.checkIdentity(reader.Info()); err != nil {
		return nil, fmt.Errorf("%w: %w", errForeignFile, err)
	}
	return reader, nil
}

// readReceipt returns the receipt of a file of the segment directory, with the checks of openFile.
func (f *segmentFiles) readReceipt(file *entry) (*chain.Receipt, error) {
	opened, err := f.openFile(f.getPath(file), file)
	if err != nil {
		return nil, err
	}
	defer opened.release()
	return new(opened.reader.Info().Receipt), nil
}

func (f *segmentFiles) checkIdentity(info *segment.Info) error {
	size, ledgers := f.identity.SegmentSize, info.Receipt.Range
	switch {
	case info.NetworkID != f.networkID:
		return fmt.Errorf("%w: network ID is %s, expected %s", storeclient.ErrOtherIdentity, info.NetworkID, f.networkID)
	case info.Engine != f.identity.Engine:
		return fmt.Errorf("%w: engine is %q, expected %q", storeclient.ErrOtherIdentity, info.Engine, f.identity.Engine)
	case size.Index(ledgers.First) != size.Index(ledgers.Last):
		return fmt.Errorf("%w: range %s crosses a boundary of %d-ledger segments", storeclient.ErrOtherIdentity, ledgers, size)
	}
	return nil
}

// isUnreadable reports whether err is a failed read of the file of held or of one of its objects.
// A caller's function may also fail with the error of another file.
func (f *segmentFiles) isUnreadable(held *entry, err error) bool {
	path, isUnreadable := vfs.FindUnreadablePath(err)
	if !isUnreadable {
		return false
	}
	if path == f.getPath(held) {
		return true
	}
	id, isObject := objectfiles.ParseFileName(filepath.Base(path))
	return isObject && held.id.Range.Contains(id.Checkpoint)
}
