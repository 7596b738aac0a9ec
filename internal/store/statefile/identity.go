// Package statefile persists the small state of a store: its identity, the
// coordinator's record and the checkpoint digests. docs/format.md specifies the files.
package statefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"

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

// UpgradeIdentity raises the stored format version, so that an earlier release refuses the directory from then on.
func UpgradeIdentity(fileSystem vfs.FS, directory string) error {
	identity, err := readStoredIdentity(fileSystem, directory)
	if identity == nil || identity.FormatVersion == protocol.FormatVersion {
		return err
	}
	identity.FormatVersion = protocol.FormatVersion
	if err = WriteIdentity(fileSystem, directory, *identity); vfs.IsDiskFull(err) && overwriteVersion(fileSystem, directory) == nil {
		return nil
	}
	return err
}

var versionPattern = regexp.MustCompile(`"format_version":\s*(\d+)`)

// overwriteVersion raises the format version in place, which needs no free space. The write of one byte cannot be torn.
func overwriteVersion(fileSystem vfs.FS, directory string) error {
	path, version := filepath.Join(directory, identityFileName), strconv.Itoa(protocol.FormatVersion)
	content, err := vfs.ReadFile(fileSystem, path)
	match := versionPattern.FindSubmatchIndex(content)
	if match == nil || match[3]-match[2] != 1 || len(version) != 1 {
		return errors.Join(err, fmt.Errorf("%s has no format_version of one digit", path))
	}
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(version), int64(match[2]))
	return errors.Join(err, file.Sync(), file.Close())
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
