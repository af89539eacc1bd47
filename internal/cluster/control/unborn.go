package control

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// A founding can be cut short anywhere. Such a store has confirmed nothing, so its members found another.

var errHalfFounded = errors.New("its store has never had a leader, and too many of the other members have no data to elect one")

// progress says how far a member's log has come.
type progress int

const (
	blank   progress = iota // etcd makes the log before it saves the list of members. It has promised nothing.
	founded                 // It has that list.
	elected                 // It has seen an election, which begins only once most members have the list.
)

// progress reads the log. If that is damaged, etcd judges it.
func (m Member) progress() progress {
	if logs, _ := fs.Glob(os.DirFS(m.data("wal")), "*.wal"); len(logs) > 1 || len(logs) == 1 && showsElection(m.data("wal", logs[0])) {
		return elected
	}
	state, err := wal.Verify(zap.NewNop(), m.data("wal"), &walpb.Snapshot{})
	switch {
	case err != nil || state.GetTerm() > 1:
		return elected
	case state.GetCommit() > 0:
		return founded
	}
	return blank
}

// showsElection reads a file of the log only as far as its first election. etcd's own functions read it all, which may take a second.
func showsElection(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	records := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); records.Decode(record) == nil; {
		var state raftpb.HardState
		if record.GetType() == wal.StateType && proto.Unmarshal(record.GetData(), &state) == nil && state.GetTerm() > 1 {
			return true
		}
	}
	return false
}

// awaitFounders returns errHalfFounded if the store can never elect its first leader. It returns nil once it has, or ctx ends.
func awaitFounders(ctx context.Context, server *etcdserver.EtcdServer, config *embed.Config) error {
	others, err := newLobbyClient(config)
	if err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-server.ReadyNotify():
			return nil
		case <-time.After(foundersEvery):
		}
		if others.leaveNoQuorum(ctx, server) && server.Term() <= 1 {
			return errHalfFounded
		}
	}
}
