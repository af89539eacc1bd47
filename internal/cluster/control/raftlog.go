package control

import (
	"errors"
	"fmt"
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
	file *wal.WAL
	logEnding
}

// logEnding is what a member's log says of it at its start.
type logEnding struct {
	store, self types.ID
	state       *raftpb.HardState
	last        uint64 // The index of its last entry, or else of its snapshot,
	lastTerm    uint64 // and the term of that.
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
	header, state, entries, err := file.ReadAll()
	if err == nil {
		err = proto.Unmarshal(header, &owner)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	last, lastTerm := snapshots[len(snapshots)-1].GetIndex(), snapshots[len(snapshots)-1].GetTerm()
	if len(entries) > 0 {
		last, lastTerm = entries[len(entries)-1].GetIndex(), entries[len(entries)-1].GetTerm()
	}
	return &raftLog{file, logEnding{store: types.ID(owner.GetClusterID()), self: types.ID(owner.GetNodeID()), state: state, last: last, lastTerm: lastTerm}}, nil
}

func (l logEnding) rank() logRank {
	return logRank{Term: l.lastTerm, Index: l.last, Stood: l.state.GetVote() == uint64(l.self), Member: l.self}
}

// checkLogEnd finds a log that has lost entries which the database has applied. etcd takes any missing end for a
// torn write, and the member would then vote for a leader that lacks them. Once an operator has ruled restores out,
// no node has to vouch for that leader (S10).
func (m Member) checkLogEnd(log logEnding) error {
	applied, err := m.appliedIndex()
	short := fmt.Errorf("it has applied entry %d, and the log ends at %d", applied, log.last)
	if m.lacksDatabase() && m.progress() >= elected { // etcd would build a new one from what is left of the log.
		short = errors.New("it is empty, so nothing shows where the log should end")
	} else if err != nil || applied <= log.last {
		return err
	}
	if len(m.Members) <= 1 {
		return m.damaged(short)
	}
	return fmt.Errorf("%w: %w", errForgotten, short)
}

// abstainThrough keeps the member from voting in a term that already has a leader, or in any before it.
// It may have forgotten a vote there, and a second one could give that term a second leader.
func (l *raftLog) abstainThrough(term uint64) error {
	if !l.mayVoteIn(term) {
		return nil
	}
	return l.file.Save(&raftpb.HardState{Term: &term, Vote: new(uint64(l.self)), Commit: new(l.state.GetCommit())}, nil)
}

func (l logEnding) mayVoteIn(term uint64) bool {
	own := l.state.GetTerm()
	return own < term || own == term && l.state.GetVote() == 0
}

// abstainThrough reads the log again only if it must add to it.
func (m Member) abstainThrough(term uint64, ending logEnding) error {
	if !ending.mayVoteIn(term) {
		return nil
	}
	log, err := m.openRaftLog()
	if err != nil {
		return err
	}
	return errors.Join(log.abstainThrough(term), log.close())
}

func (l *raftLog) close() error { return l.file.Close() }
