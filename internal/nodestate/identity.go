package nodestate

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// IdentityFileName is the file that states the format version and the owner of a directory. Every release reads its format_version.
const IdentityFileName = "identity.json"

// checksumPrefix starts the last member of the identity file, which covers all bytes before it.
const checksumPrefix = ",\n  \"checksum\": "

// Identity is the content of the identity file.
type Identity struct {
	FormatVersion int `json:"format_version"`
	Owner
	Chain *protocol.Identity `json:"chain,omitempty"`
}

func appendChecksum(body []byte) []byte {
	return fmt.Appendf(bytes.Clone(body), "%s\"%08x\"\n}\n", checksumPrefix, crc32.Checksum(body, castagnoli))
}

// ReadIdentity reads the identity file of directory. It fails with fs.ErrNotExist, ErrDamaged, ErrUnknownVersion or a read error.
func ReadIdentity(fileSystem vfs.FS, directory string) (Identity, error) {
	path := filepath.Join(directory, IdentityFileName)
	content, err := vfs.ReadFile(fileSystem, path)
	if err != nil {
		return Identity{}, fmt.Errorf("read identity: %w", err)
	}
	var identity Identity
	err = json.Unmarshal(content, &identity)
	body, _, hasChecksum := bytes.Cut(content, []byte(checksumPrefix))
	isIntact := bytes.Equal(content, appendChecksum(body))
	// A wrong checksum makes the version meaningless. Other versions may have no checksum, and other types in their fields.
	hasOtherVersion := identity.FormatVersion != 0 && !isReadableVersion(identity.FormatVersion)
	if hasOtherVersion && isIntact == hasChecksum {
		return Identity{}, fmt.Errorf("%s: %w %d, expected %d", path, ErrUnknownVersion, identity.FormatVersion, FormatVersion)
	}
	if !isIntact || err != nil {
		return Identity{}, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return identity, nil
}

// WriteIdentity durably replaces the identity file of directory. identity may be nil. On a full disk it overwrites
// an existing file, which needs no further block. That is not atomic, but the checksum detects a torn write.
func WriteIdentity(fileSystem vfs.FS, directory string, owner Owner, identity *protocol.Identity) error {
	content, err := json.MarshalIndent(Identity{FormatVersion: FormatVersion, Owner: owner, Chain: identity}, "", "  ")
	if err != nil {
		return err
	}
	content = appendChecksum(bytes.TrimSuffix(content, []byte("\n}")))
	path := filepath.Join(directory, IdentityFileName)
	err = vfs.WriteFile(fileSystem, path, content)
	if vfs.IsDiskFull(err) && overwriteFile(fileSystem, path, content) {
		return nil
	}
	return err
}

// overwriteFile reports whether it has durably replaced the content of an existing file that was no longer.
func overwriteFile(fileSystem vfs.FS, path string, content []byte) bool {
	previous, err := vfs.ReadFile(fileSystem, path)
	if err != nil || len(previous) > len(content) {
		return false
	}
	file, err := fileSystem.OpenReadWrite(path)
	if err != nil {
		return false
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close()) == nil
}
