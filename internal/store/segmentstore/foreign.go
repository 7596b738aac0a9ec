package segmentstore

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ledgersync/internal/storage/vfs"
)

// foreignDirectoryName is the directory, within the store's, of the segment files of another
// node or chain. They may be that node's only copies, so the store never reads or deletes them.
const foreignDirectoryName = "foreign"

// errForeignFile reports an intact file of another network, engine or segment size. An ID covers only
// content, so such a file can have the ID of a stitched segment.
var errForeignFile = errors.New("the file belongs to another node")

// ForeignDirectory is foreignDirectoryName. It is safe for concurrent use.
type ForeignDirectory struct {
	files    *segmentFiles
	problems problemReporter
	// hasNewFile is true if a file has arrived since ReportFiles.
	hasNewFile atomic.Bool
}

func (d *ForeignDirectory) getPath(name string) string {
	return filepath.Join(d.files.storeDirectory, foreignDirectoryName, name)
}

// MoveFile moves the file at path, which is not a member, into the directory. It overwrites nothing.
func (d *ForeignDirectory) MoveFile(path string) error {
	defer d.hasNewFile.Store(true)
	name := filepath.Base(path)
	if d.files.mayExist(d.getPath(name)) {
		name = fmt.Sprint(time.Now().UnixNano(), "-", name)
	}
	return d.files.moveFile(path, d.getPath(name))
}

func (d *ForeignDirectory) listNames() ([]string, error) {
	return vfs.ListIfExists(d.files.fileSystem, d.getPath(""))
}

// listLedgers returns the ledgers of the segment files in the directory.
func (d *ForeignDirectory) listLedgers() (*roaring.Bitmap, error) {
	names, err := d.listNames()
	ledgers := roaring.New()
	for _, file := range parseNames(names) {
		ledgers.AddRange(uint64(file.id.Range.First), uint64(file.id.Range.Last)+1)
	}
	return ledgers, err
}

// ReportFiles reports a problem if the directory has files.
func (d *ForeignDirectory) ReportFiles() {
	d.hasNewFile.Store(false)
	if names, _ := d.listNames(); len(names) > 0 { // removeOrphanObjects reports the error.
		d.problems.report(nil, fmt.Errorf(
			"%d segment files of another node or chain, such as %s, were moved to %s and are not served; remove them from there",
			len(names), slices.Min(names), d.getPath("")))
	}
}

// ReportNewFiles calls ReportFiles if a file has arrived since its last call.
func (d *ForeignDirectory) ReportNewFiles() {
	if d.hasNewFile.Load() {
		d.ReportFiles()
	}
}
