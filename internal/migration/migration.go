// Package migration converts the directory of a store or a coordinator that an earlier release wrote to
// nodestate.FormatVersion. It is the only code that knows the earlier state files. Segments and
// backups are not migrated: their readers know every version.
package migration

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"syscall"

	"ledgersync/internal/consensus"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/storage/vfs"
)

// ErrNoNodeID reports a directory of a release that recorded no node ID, which only AdoptDirectory migrates.
// The process must exit with code 2.
var ErrNoNodeID = errors.New("an earlier release wrote the directory without a node ID")

// step is one migration. It is idempotent, and durable when it returns.
type step struct {
	name string
	// role is that of the directories to which it applies, or empty for all.
	role  consensus.Role
	apply func(*legacyDirectory) error
}

// steps converts formats 1 and 2 to the present one. Package nodestate reads format 3 itself.
// The first step that changes what an earlier release reads makes
// that release refuse the directory. The last one ends the migration, so after a crash all steps run again.
var steps = []step{
	{"list the received segments", consensus.RoleStore, (*legacyDirectory).writeReceivedIDs},
	{"lock out earlier releases", consensus.RoleCoordinator, (*legacyDirectory).blockCatalog},
	{"write the identity", "", (*legacyDirectory).writeIdentity},
	{"delete the admission files", consensus.RoleStore, (*legacyDirectory).removeAdmissionFiles},
	{"import the catalog", consensus.RoleCoordinator, (*legacyDirectory).importCatalog},
	{"write the record", "", (*legacyDirectory).writeRecord},
}

// OpenDirectory creates, locks, migrates and opens the directory of a member. Closing lock releases it. It changes nothing if it fails
// with vfs.ErrLocked, nodestate.ErrOtherNode, nodestate.ErrUnknownVersion or ErrNoNodeID.
func OpenDirectory(fileSystem vfs.FS, path string, owner nodestate.Owner) (_ *nodestate.Directory, lock io.Closer, _ error) {
	lock, err := lockDirectory(fileSystem, path)
	if err != nil {
		return nil, nil, err
	}
	deferred, err := migrateDirectory(fileSystem, path, owner, func(*legacyDirectory) error {
		return fmt.Errorf("%w; if it is this node's, run 'ledgersync upgrade --config FILE --data %s'", ErrNoNodeID, path)
	})
	if deferred != nil {
		return nodestate.OpenUnmigrated(fileSystem, path, deferred.convertSnapshot(), deferred.applySteps), lock, nil
	}
	var directory *nodestate.Directory
	if err == nil {
		directory, err = nodestate.Open(fileSystem, path, owner)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return directory, lock, nil
}

// IsRefusal reports whether err says that a directory is not known to be that of the configured node, which is exit code 2.
func IsRefusal(err error) bool {
	_, isOtherInstance := errors.AsType[*consensus.OtherNodeError](err)
	return isOtherInstance || errors.Is(err, nodestate.ErrOtherNode) || errors.Is(err, ErrNoNodeID)
}

func lockDirectory(fileSystem vfs.FS, path string) (io.Closer, error) {
	if err := fileSystem.MkdirAll(path); err != nil {
		return nil, err
	}
	return fileSystem.Lock(path)
}

// migrateDirectory requires the lock of path. checkAdoption decides on a directory that holds data and no node ID.
// It returns the directory of a store that names its node but cannot be written, since a cold start needs that store.
func migrateDirectory(
	fileSystem vfs.FS, path string, owner nodestate.Owner, checkAdoption func(*legacyDirectory) error,
) (deferred *legacyDirectory, _ error) {
	legacy, err := readLegacyDirectory(fileSystem, path)
	if legacy == nil {
		return nil, err
	}
	needsAdoption := legacy.owner.NodeID == "" && legacy.hasData()
	legacy.owner.NodeID = cmp.Or(legacy.owner.NodeID, owner.NodeID)
	if err := owner.CheckMatch(legacy.owner); err != nil {
		return nil, err
	}
	if needsAdoption {
		if err := checkAdoption(legacy); err != nil {
			return nil, err
		}
		return nil, legacy.applySteps()
	}
	err = legacy.applySteps()
	isUnwritable := vfs.IsDiskFull(err) || errors.Is(err, syscall.EROFS)
	if isUnwritable && owner.Role == consensus.RoleStore {
		return legacy, nil
	}
	return nil, err
}

func (d *legacyDirectory) applySteps() error {
	for _, current := range steps {
		if current.role != "" && current.role != d.owner.Role {
			continue
		}
		if err := current.apply(d); err != nil {
			return fmt.Errorf("migrate %s to format version %d: %s: %w", d.path, nodestate.FormatVersion, current.name, err)
		}
	}
	slog.Info("directory migrated", "directory", d.path, "format_version", nodestate.FormatVersion)
	return nil
}
