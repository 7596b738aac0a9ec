package migration

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/consensus"
	"ledgersync/internal/nodestate"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
)

// chainSeparator precedes the chain fingerprint in the ID that InspectNode generates for a node without one.
const chainSeparator = "-chain-"

// Node is what some directories of one node state about it.
type Node struct {
	// NodeID is that of the directories. It is generated if they hold data and none has an ID, and empty if they are all new.
	NodeID string
	// IsGenerated is true if NodeID is in no directory yet. A configured node_id then takes precedence.
	IsGenerated bool
	// StoreNames lists the active and the draining stores of Record.
	StoreNames []string
	// Record is the newest record, with the highest watermark of all. It may be uncommitted.
	Record protocol.Record
}

// description is what one directory states, in any format.
type description struct {
	nodeID string
	state  consensus.State
	// chain is nil unless the directory has an identity of its data.
	chain *protocol.Identity
	// legacy is nil unless the directory needs a migration.
	legacy *legacyDirectory
}

func describeDirectory(fileSystem vfs.FS, path string) (description, error) {
	legacy, err := readLegacyDirectory(fileSystem, path)
	if err != nil {
		return description{}, err
	}
	if legacy != nil {
		return description{nodeID: legacy.owner.NodeID, state: legacy.convertState(), chain: legacy.chain, legacy: legacy}, nil
	}
	snapshot, _, err := nodestate.Read(fileSystem, path)
	return description{nodeID: snapshot.Owner.NodeID, state: snapshot.Consensus, chain: snapshot.Chain}, err
}

// InspectNode reads the directories of stores and coordinators at paths, of any format. A directory may be absent. It modifies
// nothing, and fails with nodestate.ErrOtherNode if two of them have different node IDs, identities or content digests.
func InspectNode(fileSystem vfs.FS, paths []string) (Node, error) {
	var merged mergedNode
	for _, path := range paths {
		current, err := describeDirectory(fileSystem, path)
		if err != nil {
			return Node{}, err
		}
		if err := merged.add(current); err != nil {
			return Node{}, fmt.Errorf("%s, compared with the directories before it: %w: %w", path, nodestate.ErrOtherNode, err)
		}
	}
	node := Node{NodeID: merged.nodeID, Record: merged.newest.Record}
	if merged.chain != nil {
		node.Record.Identity = *merged.chain
	}
	for _, store := range node.Record.Stores {
		if store.State != protocol.MemberRemoved {
			node.StoreNames = append(node.StoreNames, store.Name)
		}
	}
	if node.NodeID == "" && len(merged.legacy) > 0 {
		if err := checkUnconfirmedStores(merged.legacy); err != nil {
			return Node{}, err
		}
		node.NodeID = rand.Text()
		node.IsGenerated = true
		if fingerprint := computeChainFingerprint(merged.digests); fingerprint != "" {
			node.NodeID += chainSeparator + fingerprint
		}
	}
	return node, nil
}

// mergedNode combines the descriptions of directories.
type mergedNode struct {
	nodeID  string
	newest  consensus.State
	chain   *protocol.Identity
	digests digestList // the longest
	// legacy holds the directories of an earlier format that have data.
	legacy []*legacyDirectory
}

// add returns an error if current contradicts the earlier directories.
func (m *mergedNode) add(current description) error {
	m.nodeID = cmp.Or(m.nodeID, current.nodeID)
	if current.nodeID != "" && current.nodeID != m.nodeID {
		return fmt.Errorf("node ID is %q, expected %q", current.nodeID, m.nodeID)
	}
	m.chain = cmp.Or(m.chain, current.chain)
	if current.chain != nil {
		if err := m.chain.CheckMatch(*current.chain); err != nil {
			return err
		}
	}
	if current.legacy != nil && current.legacy.hasData() {
		m.legacy = append(m.legacy, current.legacy)
		if err := m.addDigests(current.legacy.readDigests()); err != nil {
			return err
		}
	}
	highest := m.newest.Record.Watermark
	if current.state.Record.Watermark.Ledger > highest.Ledger {
		highest = current.state.Record.Watermark
	}
	if comparePositions(current.state.Position, m.newest.Position) > 0 {
		m.newest = current.state
	}
	m.newest.Record.Watermark = highest
	return nil
}

func (m *mergedNode) addDigests(digests digestList) error {
	if last := min(len(digests), len(m.digests)) - 1; last >= 0 && digests[last] != m.digests[last] {
		return fmt.Errorf("content digest at checkpoint index %d is %s, expected %s", last, digests[last], m.digests[last])
	}
	if len(digests) > len(m.digests) {
		m.digests = digests
	}
	return nil
}

// checkUnconfirmedStores gives the refusal of the cold start before any directory is modified.
func checkUnconfirmedStores(directories []*legacyDirectory) error {
	var states []consensus.NamedState
	for _, directory := range directories {
		state := directory.convertState()
		states = append(states, consensus.NamedState{Name: directory.path, Role: directory.owner.Role, State: &state})
	}
	if err := consensus.CheckMigratedStores(states); err != nil {
		return fmt.Errorf("%w: %w", nodestate.ErrOtherNode, err)
	}
	return nil
}

func comparePositions(a, b consensus.Position) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// computeChainFingerprint returns "" without a digest.
func computeChainFingerprint(digests digestList) string {
	if len(digests) == 0 {
		return ""
	}
	return fmt.Sprintf("%x", digests[0][:4])
}

// AdoptDirectory migrates the directory of a store or a coordinator at path, unless it is new or has the present format.
// Unlike OpenDirectory, it gives nodeID to a directory without an ID, so it needs an operator's statement that the directory
// is that node's. It still fails with nodestate.ErrOtherNode if the directory has another ID, another chain than the one for
// which nodeID was generated, or none of storeNames as a member. Save nodeID in the configuration before the first call.
func AdoptDirectory(fileSystem vfs.FS, path, nodeID string, storeNames []string) error {
	current, err := describeDirectory(fileSystem, path)
	if err != nil {
		return err
	}
	if current.legacy == nil {
		return nodestate.Owner{NodeID: nodeID}.CheckMatch(nodestate.Owner{NodeID: cmp.Or(current.nodeID, nodeID)})
	}
	lock, err := fileSystem.Lock(path)
	if err != nil {
		return err
	}
	owner := nodestate.Owner{NodeID: nodeID, Role: current.legacy.owner.Role}
	check := func(legacy *legacyDirectory) error { return checkAdoption(legacy, nodeID, storeNames) }
	_, err = migrateDirectory(fileSystem, path, owner, check)
	return errors.Join(err, lock.Close())
}

func checkAdoption(legacy *legacyDirectory, nodeID string, storeNames []string) error {
	_, expected, _ := strings.Cut(nodeID, chainSeparator)
	if actual := computeChainFingerprint(legacy.readDigests()); expected != "" && actual != "" && actual != expected {
		return fmt.Errorf(
			"%w: the digest of its first checkpoint starts with %s, expected %s as in node_id",
			nodestate.ErrOtherNode,
			actual,
			expected,
		)
	}
	var names []string
	for _, store := range legacy.record.listStores() {
		names = append(names, store.Name)
	}
	if len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool { return slices.Contains(storeNames, name) }) {
		return fmt.Errorf("%w: its node has the stores %q, expected one of store_names %q", nodestate.ErrOtherNode, names, storeNames)
	}
	return nil
}
