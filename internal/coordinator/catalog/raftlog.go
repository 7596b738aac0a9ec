package catalog

import (
	"errors"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// logSummary is what the raft log of a stopped member states.
type logSummary struct {
	lastIndex uint64
	// isVoter is true if the committed entries make the member a voter.
	isVoter bool
}

// readLastIndex returns the index of the last entry of the raft log, or the highest possible one if the log is unreadable.
func (d directory) readLastIndex() uint64 {
	summary, err := d.readLogSummary()
	if err != nil {
		return math.MaxUint64
	}
	return summary.lastIndex
}

func (d directory) readLogSummary() (logSummary, error) {
	path := datadir.ToWALDir(d.getDataPath())
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), path)
	if err != nil || len(snapshots) == 0 {
		return logSummary{}, errors.Join(errors.New("the raft log has no valid snapshot record"), err)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), path, snapshot)
	if err != nil {
		return logSummary{}, err
	}
	defer log.Close()
	var metadata etcdserverpb.Metadata
	encoded, state, entries, err := log.ReadAll()
	if err == nil {
		err = proto.Unmarshal(encoded, &metadata)
	}
	summary := logSummary{lastIndex: snapshot.GetIndex(), isVoter: slices.Contains(snapshot.GetConfState().GetVoters(), metadata.GetNodeID())}
	for _, entry := range entries {
		summary.lastIndex = entry.GetIndex()
		if err != nil || entry.GetType() != raftpb.EntryConfChange || entry.GetIndex() > state.GetCommit() {
			continue
		}
		var change raftpb.ConfChange
		if err = proto.Unmarshal(entry.GetData(), &change); change.GetNodeId() == metadata.GetNodeID() && change.GetType() != raftpb.ConfChangeUpdateNode {
			summary.isVoter = change.GetType() == raftpb.ConfChangeAddNode
		}
	}
	return summary, err
}
