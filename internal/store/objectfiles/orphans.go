package objectfiles

import (
	"io"
	"maps"
	"path/filepath"
	"time"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// RemoveOrphans deletes the objects for whose checkpoint isNeeded is false, and the parts of abandoned transfers,
// once they have been unused for timeout. It adopts returned objects first. No lock is held during a call of isNeeded.
func (d *Directory) RemoveOrphans(timeout time.Duration, isNeeded func(checkpoint chain.Sequence) bool) {
	names, _ := d.options.FS.List(d.path) // The next call tries again.
	isReplaced, isWaiting := d.adoptObjects(names), map[segment.ObjectID]bool{}
	for _, name := range names {
		file, isValid := parseObjectName(name)
		if !isValid {
			continue
		}
		isUsable := filepath.Ext(name) == objectSuffix && !isReplaced[file]
		if isUsable && isNeeded(file.id.Checkpoint) {
			continue
		}
		isRemoved := d.removeOrphan(name, file, timeout)
		if !isRemoved {
			isWaiting[file.id] = true
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.useTimes, func(id segment.ObjectID, _ time.Time) bool { return !isWaiting[id] })
}

// removeOrphan reports whether the directory has lost the object of file. It holds the mutex
// during the removal, so that no sender is told of an object that is being deleted.
func (d *Directory) removeOrphan(name string, file objectFile, timeout time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	useTime, isKnown := d.useTimes[file.id]
	if !isKnown || d.writing[file] != nil {
		d.useTimes[file.id] = time.Now()
		return false
	}
	if time.Since(useTime) <= timeout {
		return false
	}
	if err := d.options.FS.Remove(d.getPath(name)); err != nil {
		return false
	}
	isMember := filepath.Ext(name) == objectSuffix && d.sizes[file.id] == file.sizeBytes
	if isMember {
		d.setSize(file.id, 0)
	}
	return isMember
}

// adoptObjects adds the objects whose files have appeared since Open, unless the store
// has an intact copy of another size. It returns the files that such a copy replaces.
func (d *Directory) adoptObjects(names []string) (replaced map[objectFile]bool) {
	replaced = map[objectFile]bool{}
	for _, name := range names {
		file, isValid := parseObjectName(name)
		if !isValid {
			continue
		}
		if filepath.Ext(name) != objectSuffix {
			continue
		}
		held := objectFile{file.id, d.GetObjectSize(file.id)}
		if held == file {
			continue
		}
		if err := d.verifyObjectFile(held); err == nil {
			replaced[file] = true
			continue
		}
		_ = d.adoptObject(file) // The next call tries again.
	}
	return replaced
}

func (d *Directory) adoptObject(file objectFile) error {
	if err := d.verifyObjectFile(file); err != nil {
		return err
	}
	if err := d.options.FS.SyncDirectory(d.path); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.setSize(file.id, file.sizeBytes)
	return nil
}

// verifyObjectFile returns nil if the file of object is complete, intact and synced.
func (d *Directory) verifyObjectFile(object objectFile) error {
	file, err := d.options.FS.Open(d.GetObjectPath(object.id, object.sizeBytes))
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := segment.OpenObject(object.id, file, object.sizeBytes); err != nil {
		return err
	}
	if err := segment.CopyObjectPages(io.Discard, io.NewSectionReader(file, 0, object.sizeBytes), object.id, 0); err != nil {
		return err
	}
	return file.Sync()
}
