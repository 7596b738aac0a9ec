package nodestate

import (
	"path/filepath"
	"time"

	"ledgersync/internal/consensus"
	"ledgersync/internal/storage/vfs"
)

// changeTimeTolerance is how long after Origin.WriteTime a write may reach the record file. A slower one resembles a restore.
const changeTimeTolerance = time.Second

// Origin identifies the record file into which a Snapshot was written, so that a member can tell a copy from the original.
type Origin struct {
	// FileID and MountID are those of vfs.FileOrigin. They are empty in the write that created the file, and in format 3.
	FileID, MountID string
	WriteTime       time.Time
	// Continuity is that of Snapshot.Consensus at the time of the write.
	Continuity consensus.Continuity
}

// readOrigin returns the Origin of a write to the record file of directory that begins now.
func readOrigin(fileSystem vfs.FS, directory string, continuity consensus.Continuity) Origin {
	file, _ := fileSystem.GetOrigin(filepath.Join(directory, RecordFileName)) // Without it, assessContinuity gives at most ContinuityFile.
	return Origin{FileID: file.FileID, MountID: file.MountID, WriteTime: time.Now().UTC(), Continuity: continuity}
}

// assessContinuity compares snapshot, which was read from directory, with the record file that is there now.
func assessContinuity(fileSystem vfs.FS, directory string, snapshot *Snapshot) consensus.Continuity {
	written := snapshot.Origin
	switch {
	case snapshot.Consensus.Position == consensus.Position{}:
		return consensus.ContinuityNone
	case written.WriteTime.IsZero():
		return consensus.ContinuityFile
	case written.FileID == "":
		return min(written.Continuity, consensus.ContinuityFile)
	}
	file, err := fileSystem.GetOrigin(filepath.Join(directory, RecordFileName))
	switch {
	case err != nil, file.FileID != written.FileID, file.ChangeTime.Sub(written.WriteTime) > changeTimeTolerance:
		return consensus.ContinuityNone
	case file.MountID != written.MountID:
		return min(written.Continuity, consensus.ContinuityFile)
	}
	return written.Continuity
}
