package migration

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ledgersync/internal/consensus"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// legacyRecord is the record of formats 1 and 2.
type legacyRecord struct {
	NodeID                   string
	Epoch                    uint64
	Watermark                chain.Watermark
	Members, PreviousMembers []protocol.Member
	Draining, Drained        []string
	MembershipVersion        uint64
	Settings                 legacySettings
}

// listStores converts the membership. A store that was being removed or added counts as a member, so a cold start hears it.
func (r *legacyRecord) listStores() []protocol.StoreMember {
	var converted protocol.Record
	members := slices.Concat(r.Members, r.PreviousMembers)
	for _, name := range slices.Concat(r.Draining, r.Drained) {
		members = append(members, protocol.Member{Name: name})
	}
	for _, member := range members {
		store := protocol.StoreMember{Member: member, State: protocol.MemberActive}
		if slices.Contains(r.Draining, member.Name) {
			store.State = protocol.MemberDraining
		}
		if slices.Contains(r.Drained, member.Name) {
			store.State = protocol.MemberRemoved
		}
		if converted.FindStore(member.Name) == nil {
			converted.Stores = append(converted.Stores, store)
		}
	}
	slices.SortFunc(converted.Stores, func(a, b protocol.StoreMember) int { return cmp.Compare(a.Name, b.Name) })
	return converted.Stores
}

// legacyDirectory is the content of a directory of format 1 or 2, whose migration may have begun.
type legacyDirectory struct {
	fileSystem vfs.FS
	path       string
	// owner has no NodeID if neither the earlier release nor an interrupted migration has written one.
	owner  nodestate.Owner
	chain  *protocol.Identity // nil if unknown
	record legacyRecord
	// generation counts the writes of a store's record file.
	generation uint64
	// reported is a ledger that a store knew to be reported.
	reported chain.Sequence
	// catalog is nil for a store.
	catalog *legacyCatalog
}

// readLegacyDirectory returns nil if path needs no migration. It modifies nothing.
func readLegacyDirectory(fileSystem vfs.FS, path string) (*legacyDirectory, error) {
	d := &legacyDirectory{fileSystem: fileSystem, path: path}
	hasLegacyIdentity, identityError := d.readIdentity()
	if errors.Is(identityError, nodestate.ErrUnknownVersion) {
		return nil, identityError
	}
	payloads, err := nodestate.ReadSlots(fileSystem, path)
	if err != nil && !errors.Is(err, nodestate.ErrDamaged) {
		return nil, err
	}
	hasLegacyRecord := d.decodeStoreRecord(payloads)
	if len(payloads) > 0 && !hasLegacyRecord {
		return nil, nil
	}
	isStore := hasLegacyIdentity || hasLegacyRecord
	if !isStore {
		if isCoordinator, err := hasCatalog(fileSystem, path); !isCoordinator {
			return nil, err
		}
	}
	if identityError != nil {
		return nil, fmt.Errorf("%w; delete that file, and it is restored from the other members", identityError)
	}
	if isStore {
		d.owner.Role = consensus.RoleStore
		err = d.verifyChain()
	} else {
		d.owner.Role = consensus.RoleCoordinator
		err = d.readCatalog()
	}
	if err != nil {
		return nil, err
	}
	d.owner.NodeID = cmp.Or(d.record.NodeID, d.owner.NodeID)
	return d, nil
}

// readIdentity reads the identity file, which is of the present format if a migration was interrupted. It may be absent.
func (d *legacyDirectory) readIdentity() (isLegacy bool, _ error) {
	path := filepath.Join(d.path, nodestate.IdentityFileName)
	content, err := vfs.ReadFile(d.fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	var legacy protocol.Identity
	isDecoded := err == nil && json.Unmarshal(content, &legacy) == nil
	if isDecoded && slices.Contains([]int{1, 2}, legacy.FormatVersion) && !bytes.Contains(content, []byte(`"checksum":`)) {
		legacy.FormatVersion = protocol.FormatVersion
		d.chain = &legacy
		return true, nil
	}
	present, err := nodestate.ReadIdentity(d.fileSystem, d.path)
	d.owner = present.Owner
	d.chain = present.Chain
	return false, err
}

// decodeStoreRecord reads the newest of payloads, and reports whether they are of an earlier format.
func (d *legacyDirectory) decodeStoreRecord(payloads [][]byte) bool {
	for _, payload := range payloads {
		var state struct {
			Generation uint64 // absent from format 3
			Record     legacyRecord
			Reported   chain.Sequence
		}
		if json.Unmarshal(payload, &state) == nil && state.Generation > d.generation {
			d.generation = state.Generation
			d.record = state.Record
			d.reported = state.Reported
		}
	}
	return d.generation > 0
}

// hasData reports whether the directory has been part of a node.
func (d *legacyDirectory) hasData() bool { return d.record.Epoch > 0 || d.chain != nil }

// convertState returns the record as generation 0, which a cold start orders by Term and Index.
func (d *legacyDirectory) convertState() consensus.State {
	old := &d.record
	if old.Epoch == 0 {
		return consensus.State{}
	}
	// Each part grows within an epoch. A coordinator wins a tie, since format 1 kept drains and mirror commands only in the catalog.
	position := consensus.Position{
		Term:  old.Epoch,
		Index: 2 * (1 + old.MembershipVersion + old.Settings.Revision + uint64(old.Watermark.Ledger)),
	}
	record := protocol.Record{
		InstanceID: d.owner.NodeID,
		Epoch:      old.Epoch,
		Watermark:  old.Watermark,
		Stitched:   old.Watermark,
		Stores:     old.listStores(),
		Settings:   old.Settings.convert(),
	}
	record.Anchors.NetworkURLs = old.Settings.NetworkURLs
	if d.catalog != nil {
		position.Index++
		record.Tail = d.catalog.metadata.convertTail()
		if origin := d.catalog.anchorOrigin; origin != nil {
			record.Anchors.NetworkURLs = origin.URLs
		}
	}
	if d.chain != nil {
		record.Identity = *d.chain
	} else {
		position = consensus.Position{Index: 1} // Every record with an identity is preferred. The watermark still counts.
	}
	return consensus.State{Position: position, Record: record}
}

// getStoreChain returns nil for a coordinator, whose identity file has no chain.
func (d *legacyDirectory) getStoreChain() *protocol.Identity {
	if d.owner.Role != consensus.RoleStore {
		return nil
	}
	return d.chain
}

func (d *legacyDirectory) writeIdentity() error {
	return nodestate.WriteIdentity(d.fileSystem, d.path, d.owner, d.getStoreChain())
}

// writeRecord overwrites a store's slots, so it needs no free space. The slots of the newest generation
// are last: while any slot has the earlier format, that generation is among them, and the migration runs again.
func (d *legacyDirectory) writeRecord() error {
	// Some releases left the file public, although its URLs may hold credentials. This fails if it is absent or in memory.
	_ = os.Chmod(filepath.Join(d.path, nodestate.RecordFileName), 0o600)
	snapshot := d.convertSnapshot()
	earlier := snapshot
	earlier.WriteCount--
	if err := nodestate.WriteRecord(d.fileSystem, d.path, earlier); err != nil {
		return err
	}
	return nodestate.WriteRecord(d.fileSystem, d.path, snapshot)
}

// convertSnapshot returns what writeRecord stores.
func (d *legacyDirectory) convertSnapshot() nodestate.Snapshot {
	snapshot := nodestate.Snapshot{Owner: d.owner, Chain: d.getStoreChain(), Consensus: d.convertState(), WriteCount: d.generation + 2}
	// A store serves Committed without a quorum. An adopted directory may be another node's until a cold start has compared it.
	if d.record.NodeID != "" {
		snapshot.Committed = d.reported
	}
	return snapshot
}
