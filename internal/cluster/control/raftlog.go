package control

import (
	"errors"
	"io"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// raftLog is the log of a member whose etcd has not started. It must be closed before that starts.
type raftLog struct {
	file        *wal.WAL
	store, self types.ID
	state       *raftpb.HardState
}

// openRaftLog reads the log as etcd does, and so cuts off a record that a crash has torn.
func (m Member) openRaftLog() (*raftLog, error) {
	log, err := readRaftLog(m.data("wal"))
	if errors.Is(err, io.ErrUnexpectedEOF) && wal.Repair(zap.NewNop(), m.data("wal")) {
		return readRaftLog(m.data("wal"))
	}
	return log, err
}

func readRaftLog(dir string) (*raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, wal.ErrSnapshotNotFound
	}
	file, err := wal.Open(zap.NewNop(), dir, snapshots[len(snapshots)-1])
	if err != nil {
		return nil, err
	}
	var owner etcdserverpb.Metadata
	header, state, _, err := file.ReadAll()
	if err == nil {
		err = proto.Unmarshal(header, &owner)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &raftLog{file: file, store: types.ID(owner.GetClusterID()), self: types.ID(owner.GetNodeID()), state: state}, nil
}

// abstainThrough keeps the member from voting in a term that already has a leader, or in any before it.
// It may have forgotten a vote there, and a second one could give that term a second leader.
func (l *raftLog) abstainThrough(term uint64) error {
	own := l.state.GetTerm()
	if own > term || own == term && l.state.GetVote() != 0 {
		return nil
	}
	return l.file.Save(&raftpb.HardState{Term: &term, Vote: new(uint64(l.self)), Commit: new(l.state.GetCommit())}, nil)
}

func (l *raftLog) close() error { return l.file.Close() }
