package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"

	"ledgersync/internal/stellar/chain"
)

// LevelCount is the number of levels in a bucket list.
const LevelCount = 11

// Values of [Next.State].
const (
	NextClear  = 0 // no merge is recorded
	NextOutput = 1 // Output names the result of the pending merge
	NextInputs = 2 // the file lists the inputs of the pending merge
)

// Next describes the pending merge into a level. No hash covers it.
type Next struct {
	State  int        `json:"state"`
	Output chain.Hash `json:"output"`
	// Shadows, padded with zero hashes, is set for NextInputs. The other inputs follow from the levels.
	Shadows [2 * (LevelCount - 2)]chain.Hash `json:"shadow"`
}

// IsUsable reports whether n gives the output or the shadows of the merge.
func (n *Next) IsUsable() bool { return n.State == NextOutput || n.State == NextInputs }

// ListBuckets returns the output or the shadows that n gives, without empty buckets.
func (n *Next) ListBuckets() (hashes []chain.Hash) {
	switch n.State {
	case NextOutput:
		hashes = append(hashes, n.Output)
	case NextInputs:
		hashes = append(hashes, n.Shadows[:]...)
	}
	return slices.DeleteFunc(hashes, chain.Hash.IsZero)
}

// Level is one level of a bucket list. The zero hash is the empty bucket.
type Level struct {
	Curr chain.Hash `json:"curr"`
	Next Next       `json:"next"`
	Snap chain.Hash `json:"snap"`
}

// Levels is a bucket list, level 0 first.
type Levels [LevelCount]Level

// ComputeHash returns the hash of the list.
func (l *Levels) ComputeHash() chain.Hash {
	var levelHashes [LevelCount * sha256.Size]byte
	for index := range l {
		hash := hashPair(l[index].Curr, l[index].Snap)
		copy(levelHashes[index*sha256.Size:], hash[:])
	}
	return sha256.Sum256(levelHashes[:])
}

// State is a history archive state. The header of CurrentLedger proves only
// the Curr and Snap hashes.
type State struct {
	CurrentLedger     chain.Sequence
	NetworkPassphrase string // empty if absent
	Levels            Levels
	HotArchive        *Levels // nil before protocol 23
}

// ReadStateFile reads a state file, or of a larger input just enough for [ParseState] to reject it.
func ReadStateFile(content io.Reader) ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, 4<<10))
	_, err := buffer.ReadFrom(io.LimitReader(content, MaxStateBytes+1))
	return buffer.Bytes(), err
}

// levelList is a JSON array of levels. The decoder skips the elements beyond its length, so the input does not choose the memory.
type levelList [LevelCount + 1]*Level

func (l *levelList) copyTo(levels *Levels, fieldName string) error {
	if count := slices.Index(l[:], nil); count < 0 {
		return fmt.Errorf("parse state file: %s has more than %d levels", fieldName, LevelCount)
	} else if count < LevelCount {
		return fmt.Errorf("parse state file: %s has %d levels, expected %d", fieldName, count, LevelCount)
	}
	for index := range levels {
		levels[index] = *l[index]
	}
	return nil
}

// ParseState parses a state file of version 1 or 2.
func ParseState(data []byte) (*State, error) {
	if len(data) > MaxStateBytes {
		return nil, fmt.Errorf("parse state file: %w: more than %d bytes", ErrLimitExceeded, MaxStateBytes)
	}
	var file struct {
		Version           int            `json:"version"`
		CurrentLedger     chain.Sequence `json:"currentLedger"`
		NetworkPassphrase string         `json:"networkPassphrase"`
		CurrentBuckets    levelList      `json:"currentBuckets"`
		HotArchiveBuckets levelList      `json:"hotArchiveBuckets"`
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, fmt.Errorf("parse state file: %w", err)
	}
	if file.Version != 1 && file.Version != 2 {
		return nil, fmt.Errorf("parse state file: version is %d, expected 1 or 2", file.Version)
	}
	state := &State{CurrentLedger: file.CurrentLedger, NetworkPassphrase: file.NetworkPassphrase}
	if err := file.CurrentBuckets.copyTo(&state.Levels, "currentBuckets"); err != nil {
		return nil, err
	}
	if file.Version == 2 && file.HotArchiveBuckets != (levelList{}) {
		state.HotArchive = new(Levels)
		if err := file.HotArchiveBuckets.copyTo(state.HotArchive, "hotArchiveBuckets"); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// VerifyState parses data and checks that it is the state of checkpoint.
func VerifyState(data []byte, checkpoint *chain.Ledger) (*State, error) {
	if checkpoint.StateHash.IsZero() && checkpoint.Header != nil {
		if _, err := ParseHeader(checkpoint.Header); err != nil {
			return nil, err
		}
	}
	state, err := ParseState(data)
	if err != nil {
		return nil, err
	}
	if state.CurrentLedger != checkpoint.Sequence {
		return nil, fmt.Errorf("state file has currentLedger %d, expected %d", state.CurrentLedger, checkpoint.Sequence)
	}
	if state.HotArchive != nil && state.Levels.ComputeHash() == checkpoint.StateHash {
		state.HotArchive = nil // The header predates the hot archive, so it does not prove one.
	}
	if actual := state.ComputeHash(); actual != checkpoint.StateHash {
		return nil, newMismatchError("bucket list", checkpoint.Sequence, checkpoint.StateHash, actual)
	}
	return state, nil
}

// ClearPendingMerges clears every Next, and reports whether any was set.
func (s *State) ClearPendingMerges() (wasSet bool) {
	for _, levels := range []*Levels{&s.Levels, s.HotArchive} {
		for index := 0; levels != nil && index < LevelCount; index++ {
			wasSet = wasSet || levels[index].Next != Next{}
			levels[index].Next = Next{}
		}
	}
	return wasSet
}

// ComputeHash returns the bucketListHash of the header that s belongs to.
func (s *State) ComputeHash() chain.Hash {
	if s.HotArchive == nil {
		return s.Levels.ComputeHash()
	}
	return hashPair(s.Levels.ComputeHash(), s.HotArchive.ComputeHash())
}

// ListBuckets returns the non-empty buckets that s references, outputs of
// pending merges included, once each and in ascending order. A nil s has none.
func (s *State) ListBuckets() []chain.Hash {
	if s == nil {
		return nil
	}
	hashes := make([]chain.Hash, 0, 3*LevelCount)
	for _, levels := range []*Levels{&s.Levels, s.HotArchive} {
		if levels == nil {
			continue
		}
		for _, level := range levels {
			hashes = append(hashes, level.Curr, level.Snap)
			if level.Next.State == NextOutput {
				hashes = append(hashes, level.Next.Output)
			}
		}
	}
	hashes = slices.DeleteFunc(hashes, chain.Hash.IsZero)
	slices.SortFunc(hashes, compareHashes)
	return slices.Compact(hashes)
}

// ListNewBuckets returns the buckets of s that previous, which may be nil,
// does not reference, in ascending order.
func (s *State) ListNewBuckets(previous *State) []chain.Hash {
	known := previous.ListBuckets()
	return slices.DeleteFunc(s.ListBuckets(), func(hash chain.Hash) bool { return slices.Contains(known, hash) })
}

// Encode returns the canonical state file, in stellar-core's layout. A pending
// merge without an output is written as clear.
func (s *State) Encode() []byte {
	version := "1"
	if s.HotArchive != nil {
		version = "2"
	}
	data := make([]byte, 0, 3584)
	data = append(data, "{\n    \"version\": "+version+",\n    \"server\": \"ledgersync\",\n    \"currentLedger\": "...)
	data = strconv.AppendUint(data, uint64(s.CurrentLedger), 10)
	if s.NetworkPassphrase != "" {
		quoted, _ := json.Marshal(s.NetworkPassphrase) // A string always encodes.
		data = append(append(data, ",\n    \"networkPassphrase\": "...), quoted...)
	}
	data = appendLevels(data, "currentBuckets", &s.Levels)
	if s.HotArchive != nil {
		data = appendLevels(data, "hotArchiveBuckets", s.HotArchive)
	}
	return append(data, "\n}\n"...)
}

func appendLevels(data []byte, key string, levels *Levels) []byte {
	data = append(data, ",\n    \""+key+"\": ["...)
	for index := range levels {
		level := &levels[index]
		if index > 0 {
			data = append(data, ',')
		}
		data = hex.AppendEncode(append(data, "\n        {\n            \"curr\": \""...), level.Curr[:])
		data = append(data, "\",\n            \"next\": {\n                \"state\": "...)
		if level.Next.State == NextOutput {
			data = hex.AppendEncode(append(data, "1,\n                \"output\": \""...), level.Next.Output[:])
			data = append(data, '"')
		} else {
			data = append(data, '0')
		}
		data = hex.AppendEncode(append(data, "\n            },\n            \"snap\": \""...), level.Snap[:])
		data = append(data, "\"\n        }"...)
	}
	return append(data, "\n    ]"...)
}

func compareHashes(left, right chain.Hash) int { return bytes.Compare(left[:], right[:]) }

// AcceptClearedMergesHeader, with the value "true", asks a node for a state file even if it lacks the pending merges.
const AcceptClearedMergesHeader = "Ledgersync-Accept-Cleared-Merges"

// CacheBypassParameter is the query parameter whose unique value takes a request for a file past the caches.
const CacheBypassParameter = "nocache"

// AcceptUnprovenMergesHeader, with the value "true", asks a node for a state file even if its pending merges have no proof. The client proves them itself.
const AcceptUnprovenMergesHeader = "Ledgersync-Accept-Unproven-Merges"
