package meta

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// The first protocol versions with each change to how a ledger updates the bucket lists.
const (
	versionWithoutShadows      = 12
	versionWithSoroban         = 20
	versionWithHotArchive      = 23
	versionWithRepairedArchive = 24
)

// state is the bucket lists after one ledger.
type state struct {
	live *bucketlist.List
	// hotArchive is nil before protocol 23.
	hotArchive *bucketlist.List
	version    uint32
}

// loadState loads the snapshot of checkpoint, an anchored ledger. With a nil provider it holds every level.
func loadState(
	ctx context.Context, directory *bucketlist.Directory, source engine.Source, provider engine.DeepProvider, checkpoint *chain.Ledger,
) (loaded state, err error) {
	header, err := archive.ParseHeader(checkpoint.Header)
	if err != nil {
		return state{}, err
	}
	published, err := fetchStateFile(ctx, source, checkpoint)
	if err != nil {
		return state{}, err
	}
	if provider != nil {
		options, err := provider.GetDeepOptions(ctx, published)
		if err != nil {
			return state{}, err
		} else if options != nil {
			return loadShallowState(ctx, directory, source, published, header.Version, *options)
		}
	}
	loaded.version = header.Version
	if loaded.live, err = bucketlist.RestoreState(ctx, directory, published, source); err == nil && published.HotArchive != nil {
		loaded.hotArchive, err = bucketlist.RestoreHotArchive(ctx, directory, checkpoint.Sequence, *published.HotArchive, source)
	}
	if err != nil {
		loaded.close()
	}
	return loaded, err
}

func fetchStateFile(ctx context.Context, source engine.Source, checkpoint *chain.Ledger) (*archive.State, error) {
	data, err := source.GetState(ctx, checkpoint)
	if err != nil {
		return nil, fmt.Errorf("fetch the state of ledger %d: %w", checkpoint.Sequence, err)
	}
	return archive.VerifyState(data, checkpoint)
}

func (s *state) listLists() []*bucketlist.List {
	return slices.DeleteFunc([]*bucketlist.List{s.live, s.hotArchive}, func(list *bucketlist.List) bool { return list == nil })
}

// close releases the lists and makes s the zero value.
func (s *state) close() {
	for _, list := range s.listLists() {
		list.Close()
	}
	*s = state{}
}

func (s *state) setHorizon(horizon chain.Sequence) {
	for _, list := range s.listLists() {
		list.SetHorizon(horizon)
	}
}

// verifyFiles returns a *bucketlist.DiskError if a local bucket file is damaged.
func (s *state) verifyFiles() (err error) {
	for _, list := range s.listLists() {
		err = errors.Join(err, list.Verify())
	}
	return err
}

// computeHash returns the bucketListHash of the header.
func (s *state) computeHash() chain.Hash {
	if s.hotArchive == nil {
		return s.live.Hash()
	}
	return combineHashes(s.live.Hash(), s.hotArchive.Hash())
}

func combineHashes(live, hotArchive chain.Hash) chain.Hash {
	return sha256.Sum256(append(live[:], hotArchive[:]...))
}

// spill returns a copy of s after bucketlist.List.Spill. s is unchanged.
func (s *state) spill() (spilled state, err error) {
	spilled = s.clone()
	for _, list := range spilled.listLists() {
		if err := list.Spill(); err != nil {
			spilled.close()
			return state{}, fmt.Errorf("add ledger %d to the bucket list: %w", s.live.Ledger()+1, err)
		}
	}
	return spilled, nil
}

func (s *state) clone() state {
	clone := state{live: s.live.Clone(), version: s.version}
	if s.hotArchive != nil {
		clone.hotArchive = s.hotArchive.Clone()
	}
	return clone
}

// addBatches returns the state after the ledger of header. s, which may be the result of spill, is unchanged.
func (s *state) addBatches(
	directory *bucketlist.Directory, header *archive.Header, liveChanges, hotChanges []bucketlist.Change,
) (next state, err error) {
	ledger, version := header.Sequence, header.Version
	next = s.clone()
	next.version = version
	err = next.live.AddBatch(ledger, version, liveChanges)
	switch {
	case err != nil:
	case s.hotArchive != nil:
		err = next.hotArchive.AddHotArchiveBatch(ledger, version, hotChanges)
	case version >= versionWithHotArchive: // The ledger of the upgrade adds no batch.
		next.hotArchive, err = bucketlist.RestoreHotArchive(context.Background(), directory, ledger, archive.Levels{}, nil)
	}
	if err != nil {
		next.close()
	}
	return next, err
}

// getSnapshot returns what the archive publishes for the last ledger, or nil if that is not a checkpoint ledger.
func (s *state) getSnapshot(passphrase string) (*chain.Snapshot, error) {
	if !s.live.Ledger().IsCheckpoint() {
		return nil, nil
	}
	levels, newBuckets, err := s.live.GetSnapshot()
	if err != nil {
		return nil, err
	}
	snapshot := &chain.Snapshot{NewBuckets: newBuckets}
	published := archive.State{CurrentLedger: s.live.Ledger(), NetworkPassphrase: passphrase, Levels: bucketlist.ConvertLevels(&levels)}
	if s.hotArchive != nil {
		if levels, newBuckets, err = s.hotArchive.GetSnapshot(); err != nil {
			snapshot.Release()
			return nil, err
		}
		published.HotArchive = &archive.Levels{}
		for index, level := range levels {
			published.HotArchive[index] = archive.Level{Curr: level.Curr, Snap: level.Snap}
		}
		snapshot.AddBuckets(newBuckets)
	}
	snapshot.State = published.Encode()
	return snapshot, nil
}
