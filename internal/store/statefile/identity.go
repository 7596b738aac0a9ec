// Package statefile persists the small state of a store: its identity, the
// coordinator's record and the checkpoint digests. docs/format.md specifies the files.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

const identityFileName = "identity.json"

// ErrUnknownVersion reports a directory of a format version that this build cannot read.
var ErrUnknownVersion = errors.New("unknown format version")

// ReadIdentity returns the identity of directory, or nil if it has none. That of an
// earlier format version is returned as the present one, since this build reads both.
func ReadIdentity(fileSystem vfs.FS, directory string) (*protocol.Identity, error) {
	identity, err := readStoredIdentity(fileSystem, directory)
	if identity != nil {
		identity.FormatVersion = protocol.FormatVersion
	}
	return identity, err
}

// IdentityUpgrade raises the format version of Directory. It is safe for concurrent use.
type IdentityUpgrade struct {
	FS        vfs.FS
	Directory string

	mutex  sync.Mutex
	isDone bool
}

// RaiseVersion stores the present format version, so that an earlier release refuses the directory. After a success it does no I/O.
func (u *IdentityUpgrade) RaiseVersion() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isDone {
		return nil
	}
	identity, err := readStoredIdentity(u.FS, u.Directory)
	if identity != nil && identity.FormatVersion != protocol.FormatVersion {
		identity.FormatVersion = protocol.FormatVersion
		err = WriteIdentity(u.FS, u.Directory, *identity)
	}
	u.isDone = err == nil
	return err
}

func readStoredIdentity(fileSystem vfs.FS, directory string) (*protocol.Identity, error) {
	path := filepath.Join(directory, identityFileName)
	content, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read identity: %w", err)
	}
	// Other fields may have other types in another version, so the version is checked before the error.
	var identity protocol.Identity
	err = json.Unmarshal(content, &identity)
	if _, isSyntaxError := errors.AsType[*json.SyntaxError](err); !isSyntaxError && (identity.FormatVersion < 1 || identity.FormatVersion > protocol.FormatVersion) {
		return nil, fmt.Errorf("%s: %w %d, expected at most %d", path, ErrUnknownVersion, identity.FormatVersion, protocol.FormatVersion)
	}
	if err == nil && (identity.SegmentSize == 0 || identity.SegmentSize%chain.CheckpointLedgers != 0) {
		err = fmt.Errorf("segment_ledgers is %d, expected a positive multiple of %d", identity.SegmentSize, chain.CheckpointLedgers)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w; delete the file and the store restores it from the coordinator", path, err)
	}
	return &identity, nil
}

// WriteIdentity durably sets the identity of directory.
func WriteIdentity(fileSystem vfs.FS, directory string, identity protocol.Identity) error {
	content, err := json.MarshalIndent(identity, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteFile(fileSystem, filepath.Join(directory, identityFileName), append(content, '\n'))
}
