package runner

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store"
	"ledgersync/internal/wire/protocol"
)

const (
	// blameTimeout allows for several passes of the background scrub.
	blameTimeout = 70 * time.Second
	sectorBytes  = 512
	// damagedRecordMark differs by one bit from 0x80, the first byte of every bucket.
	damagedRecordMark = 0x81
)

var stateFileNames = map[string]string{scenario.FileIdentity: "identity.json", scenario.FileRecord: "record"}

// selectFiles returns the files of process that fault damages, or nil if there are none yet.
func selectFiles(fault *plannedFault, process *Process, status *protocol.Status) []string {
	if fault.File == scenario.FileCache {
		return listFiles(vfs.OS{}, process.BucketDirectory, ".bucket")
	}
	if fault.IsStateFileFault() {
		path := filepath.Join(process.Directory, stateFileNames[fault.File])
		return slices.DeleteFunc([]string{path}, func(path string) bool { return isFileAbsent(process.GetFS(), path) })
	}
	paths := listFiles(process.GetFS(), filepath.Join(process.Directory, "index"), ".run")
	switch fault.File {
	case scenario.FileShard:
		paths = listFiles(process.GetFS(), filepath.Join(process.Directory, "index-shard"), ".run")
	case scenario.FileSegment:
		paths = listFullSegments(process, status, protocol.RangeStitched)
	}
	if len(paths) == 0 {
		return nil
	}
	return paths[len(paths)/2:][:1]
}

// damageFile deletes the file at path, or flips a bit in each regionBytes of it at an offset that seed determines.
func damageFile(files vfs.FS, action, path string, seed uint64, regionBytes int64) error {
	if action == scenario.ActionDeleteFile {
		return files.Remove(path)
	}
	file, err := files.OpenReadWrite(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sizeBytes, err := file.Size()
	if err != nil {
		return err
	}
	random, content := rand.New(rand.NewPCG(seed, 0)), make([]byte, 1)
	for start := int64(0); start < sizeBytes && err == nil; start += regionBytes {
		offset := start + random.Int64N(min(regionBytes, sizeBytes-start))
		if _, err = file.ReadAt(content, offset); err == nil {
			_, err = file.WriteAt([]byte{content[0] ^ 1<<random.IntN(8)}, offset)
		}
	}
	// The only flip of a small bucket may be in its file's footer, which a store does not read again.
	if err == nil && regionBytes == sectorBytes {
		_, err = file.WriteAt([]byte{damagedRecordMark}, 0)
	}
	return cmp.Or(err, file.Sync()) // The damage must survive a power loss.
}

// damageFiles applies fault to target. A worker's cache file need not be read again, so it need not be blamed.
func (f *plannedFault) damageFiles(target *Process, status *protocol.Status) error {
	files := target.GetFS()
	if f.File == scenario.FileCache {
		files = existingFiles{}
	}
	regionBytes := int64(math.MaxInt64)
	if f.IsStoreCacheFault() || f.File == scenario.FileShard { // A lookup reads only a few records.
		regionBytes = sectorBytes
	}
	for index, path := range selectFiles(f, target, status) {
		switch err := damageFile(files, f.Action, path, uint64(f.AtProgress*1e6)+uint64(index), regionBytes); {
		case err == nil && f.IsStateFileFault(): // A member restores it at its start, before it can report to a leader.
		case err == nil && f.File == scenario.FileShard: // A store copies it again, and only logs the damage.
		case err == nil:
			if f.File != scenario.FileCache || f.IsStoreCacheFault() && !slices.Contains(f.unblamedNames, target.Name) {
				f.unblamedNames = append(f.unblamedNames, target.Name)
			}
			if f.IsStoreCacheFault() && f.Action != scenario.ActionDeleteFile {
				f.flippedBuckets = append(f.flippedBuckets, path)
			}
			if f.File == scenario.FileSegment && f.Action != scenario.ActionDeleteFile {
				if f.flippedPaths == nil {
					f.flippedPaths = map[string]string{}
				}
				f.flippedPaths[target.Name] = path
			}
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	return nil
}

// observeBlame records when status first blames the disk of every target. Workers share their cache, so any of them may report it.
func (f *plannedFault) observeBlame(status *protocol.Status) {
	if f.expectBlameForFailedWrites(); len(f.unblamedNames) == 0 {
		return
	}
	f.unblamedNames = slices.DeleteFunc(f.unblamedNames, func(name string) bool {
		return slices.ContainsFunc(status.Errors, func(problem protocol.Problem) bool {
			return problem.Party == protocol.PartyLocalDisk && (f.Role == scenario.RoleWorker && !f.IsIOError() || problem.Source == name) &&
				strings.Contains(problem.Message, f.flippedPaths[name])
		})
	})
	if len(f.unblamedNames) == 0 {
		f.report.BlameSeconds = time.Since(f.firedAt).Seconds()
	}
}

// cancelExpectedBlame stops expecting targetName to report its damaged bucket cache if
// fault pauses or partitions it permanently, less than one scrub interval after the damage.
func (i *injector) cancelExpectedBlame(fault *plannedFault, targetName string) {
	if fault.DurationMilliseconds != nil || fault.Action != scenario.ActionPause && fault.Action != scenario.ActionPartition {
		return
	}
	for _, damage := range i.faults {
		if damage.IsStoreCacheFault() && fault.firedAt.Sub(damage.firedAt) < store.DefaultScrubInterval {
			damage.unblamedNames = slices.DeleteFunc(damage.unblamedNames, func(name string) bool { return name == targetName })
		}
	}
}

// isBlameMissing excepts a deleted index file, which stays readable and may be merged before the scrub misses it.
func (f *plannedFault) isBlameMissing() bool {
	return len(f.unblamedNames) > 0 && (f.File != scenario.FileIndex || f.Action != scenario.ActionDeleteFile)
}

// listFlippedBuckets returns the buckets that fault has damaged and that a running store still has. Its first report may name only one.
func (i *injector) listFlippedBuckets(fault *plannedFault) []string {
	var paths []string
	for _, path := range fault.flippedBuckets {
		isStoreDown := slices.ContainsFunc(fault.targets, func(store *Process) bool {
			return i.affected[store] != nil && filepath.Dir(path) == store.BucketDirectory
		})
		if !isStoreDown && hasDamagedRecordMark(path) {
			paths = append(paths, path)
		}
	}
	return paths
}

func hasDamagedRecordMark(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	first := make([]byte, 1)
	_, err = file.Read(first)
	return err == nil && first[0] == damagedRecordMark
}

// isAwaitingBlame reports whether the scrub may still find a damaged file.
func (i *injector) isAwaitingBlame() bool {
	return slices.ContainsFunc(i.faults, func(fault *plannedFault) bool {
		return (len(fault.unblamedNames) > 0 || len(i.listFlippedBuckets(fault)) > 0) && (fault.File != "" || fault.IsIOError()) && time.Since(fault.firedAt) < blameTimeout
	})
}
