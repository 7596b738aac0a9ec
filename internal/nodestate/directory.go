// Package nodestate persists what every member of a node keeps, store or coordinator: the identity of
// its directory, its copy of the record, and append-only logs. Every file has a checksum. The package
// knows only MinFormatVersion and later; package migration converts earlier directories. docs/format.md specifies the files.
package nodestate

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"ledgersync/internal/consensus"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// FormatVersion is the version of a member's directory. A release that changes any stored byte raises it.
const FormatVersion = 4

// MinFormatVersion is the earliest version that Open reads. It lacks only optional fields, and the first write raises it.
const MinFormatVersion = 3

func isReadableVersion(version int) bool {
	return version >= MinFormatVersion && version <= FormatVersion
}

var (
	// ErrOtherNode reports a directory of another node or role. The process must exit with code 2.
	ErrOtherNode = errors.New("the directory belongs to another node or role")
	// ErrUnknownVersion reports a directory of a format version that this build cannot open.
	ErrUnknownVersion = errors.New("unknown format version")
	// ErrDamaged reports a file that fails its checksum.
	ErrDamaged = errors.New("the file is damaged")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Owner is the node and the role that a directory belongs to.
type Owner struct {
	NodeID string         `json:"node_id"`
	Role   consensus.Role `json:"role"`
}

// CheckMatch returns ErrOtherNode if stored, the owner of a directory, is not o.
func (o Owner) CheckMatch(stored Owner) error {
	if stored.NodeID != o.NodeID {
		return fmt.Errorf("%w: its node_id is %q, expected %q; correct node_id, or give an empty directory",
			ErrOtherNode, stored.NodeID, o.NodeID)
	}
	if stored.Role != o.Role {
		return fmt.Errorf("%w: it is that of a %s, expected that of a %s", ErrOtherNode, stored.Role, o.Role)
	}
	return nil
}

// Directory is the state files of one member. It is safe for concurrent use.
type Directory struct {
	fileSystem vfs.FS
	path       string
	owner      Owner
	isNew      bool
	damage     []error

	writeMutex wait.Mutex
	// migrate, unless it is nil, must succeed before any write.
	migrate func() error
	// isIdentitySaved is false while the identity file is absent or damaged.
	isIdentitySaved bool
	// continuity is that of the stored consensus.State, and initialContinuity its value at the time of Open.
	continuity, initialContinuity consensus.Continuity
	stored                        atomic.Pointer[Snapshot]
}

// Snapshot is the durable content of a Directory.
type Snapshot struct {
	Owner Owner // zero if the directory is new
	// Chain is the committed identity of the node's data, or nil until SaveChain. Only stores have one.
	Chain *protocol.Identity `json:",omitempty"`
	// Consensus is for consensus.Options.State. Its record may be uncommitted.
	Consensus consensus.State
	// Committed is a watermark that this member has seen committed. Only stores have one.
	Committed chain.Sequence `json:",omitempty"`
	// Digests is the end of the checkpoint digests that a store has synced. It tells them from those of another node.
	Digests chain.DigestListEnd `json:",omitzero"`
	Origin  Origin              `json:",omitzero"`
	// WriteCount selects the slots of the record file. It is 0 if that file has no intact slot.
	WriteCount uint64
}

// Read returns the content of the directory at path, which may be absent or in use, and the
// errors of the files that are damaged but can be replaced. It modifies nothing.
func Read(fileSystem vfs.FS, path string) (snapshot Snapshot, damage []error, _ error) {
	identity, identityError := ReadIdentity(fileSystem, path)
	isIdentityAbsent := errors.Is(identityError, fs.ErrNotExist)
	if identityError != nil && !isIdentityAbsent && !isReplaceable(identityError) {
		return Snapshot{}, nil, identityError
	}
	snapshot, err := readRecord(fileSystem, path)
	if errors.Is(err, ErrDamaged) {
		damage = append(damage, fmt.Errorf("%w; it is restored from the other members", err))
	} else if err != nil {
		return Snapshot{}, nil, err
	}
	hasRecord := snapshot.WriteCount > 0
	switch {
	case isIdentityAbsent:
	case identityError != nil && hasRecord:
		damage = append(damage, fmt.Errorf("%w; it is restored from the file %s", identityError, RecordFileName))
	case identityError != nil:
		return Snapshot{}, nil, fmt.Errorf("%w, so the directory's node is unknown; if it is this one, delete that file", identityError)
	case !hasRecord:
		snapshot.Owner = identity.Owner
		snapshot.Chain = identity.Chain
	default:
		if err := identity.CheckMatch(snapshot.Owner); err != nil {
			return Snapshot{}, nil, fmt.Errorf("%s contradicts %s: %w", filepath.Join(path, RecordFileName), IdentityFileName, err)
		}
		if identity.Chain != nil {
			snapshot.Chain = identity.Chain
		}
	}
	return snapshot, damage, nil
}

func isReplaceable(err error) bool {
	_, isUnreadable := vfs.FindUnreadablePath(err)
	return isUnreadable || errors.Is(err, ErrDamaged)
}

// Open reads the directory at path, which the caller has locked and migrated. It fails with ErrOtherNode
// unless the directory is new or owner's. It modifies nothing: the first write marks a new directory as owner's.
func Open(fileSystem vfs.FS, path string, owner Owner) (*Directory, error) {
	snapshot, damage, err := Read(fileSystem, path)
	if err != nil {
		return nil, err
	}
	d := &Directory{fileSystem: fileSystem, path: path, owner: owner, damage: damage}
	if snapshot.Owner == (Owner{}) {
		d.isNew = len(damage) == 0
		snapshot.Owner = owner
	}
	if err := owner.CheckMatch(snapshot.Owner); err != nil {
		return nil, err
	}
	identity, err := ReadIdentity(fileSystem, path)
	d.isIdentitySaved = err == nil && identity.FormatVersion == FormatVersion && (identity.Chain != nil || snapshot.Chain == nil)
	d.initialContinuity = assessContinuity(fileSystem, path, &snapshot)
	d.continuity = d.initialContinuity
	d.stored.Store(&snapshot)
	return d, nil
}

// OpenUnmigrated is Open for a directory whose migration cannot write at present. snapshot is what migrate will store.
// Each write calls migrate until it has succeeded.
func OpenUnmigrated(fileSystem vfs.FS, path string, snapshot Snapshot, migrate func() error) *Directory {
	d := &Directory{fileSystem: fileSystem, path: path, owner: snapshot.Owner, migrate: migrate, isIdentitySaved: true}
	d.initialContinuity = assessContinuity(fileSystem, path, &snapshot)
	d.continuity = d.initialContinuity
	d.stored.Store(&snapshot)
	return d
}

// IsNew reports whether Open found neither an identity file nor a record file.
func (d *Directory) IsNew() bool { return d.isNew }

// ListDamage returns an error for each damaged file that Open found. The next write replaces those files.
func (d *Directory) ListDamage() []error { return d.damage }

// GetSnapshot returns the durable content. It never waits for the disk.
func (d *Directory) GetSnapshot() Snapshot { return *d.stored.Load() }

// GetContinuity returns consensus.Options.Continuity for the content that Open has read.
func (d *Directory) GetContinuity() consensus.Continuity { return d.initialContinuity }

// SaveState is consensus.Options.Save.
func (d *Directory) SaveState(state consensus.State) error {
	return d.update(func(next *Snapshot) bool {
		next.Consensus = state
		next.Origin.Continuity = consensus.ContinuityMount
		return true // An equal state may have been read from pages that were never synced.
	})
}

// SaveCommitted durably raises Snapshot.Committed to watermark.
func (d *Directory) SaveCommitted(watermark chain.Sequence) error {
	return d.SaveProgress(watermark, chain.DigestListEnd{})
}

// SaveProgress is SaveCommitted, and also sets Snapshot.Digests unless that is longer than digests.
func (d *Directory) SaveProgress(watermark chain.Sequence, digests chain.DigestListEnd) error {
	return d.update(func(next *Snapshot) bool {
		previousCommitted, previousDigests := next.Committed, next.Digests
		next.Committed = max(next.Committed, watermark)
		if digests.Count >= next.Digests.Count {
			next.Digests = digests
		}
		return next.Committed != previousCommitted || next.Digests != previousDigests
	})
}

// SaveChain durably sets Snapshot.Chain, unless it is set.
func (d *Directory) SaveChain(identity protocol.Identity) error {
	return d.update(func(next *Snapshot) bool {
		if next.Chain != nil {
			return false
		}
		next.Chain = &identity
		d.isIdentitySaved = false
		return true
	})
}

// update writes the identity file if that is due, and the record file if change returns true.
func (d *Directory) update(change func(*Snapshot) (isChanged bool)) error {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	if d.migrate != nil {
		if err := d.migrate(); err != nil {
			return err
		}
		d.migrate = nil
	}
	next := d.GetSnapshot()
	// Another write than that of a State must not make a copy pass for the original.
	next.Origin.Continuity = d.continuity
	isChanged := change(&next)
	var identityError error
	if !d.isIdentitySaved {
		identityError = WriteIdentity(d.fileSystem, d.path, d.owner, next.Chain)
		d.isIdentitySaved = identityError == nil
	}
	// An existing record file names the owner too, and can be overwritten on a full disk.
	if identityError != nil && next.WriteCount == 0 {
		return identityError
	}
	if !isChanged {
		return identityError
	}
	next.WriteCount++
	next.Origin = readOrigin(d.fileSystem, d.path, next.Origin.Continuity)
	if err := WriteRecord(d.fileSystem, d.path, next); err != nil {
		return err
	}
	d.continuity = next.Origin.Continuity
	d.stored.Store(&next)
	return nil
}
