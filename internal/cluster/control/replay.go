package control

import (
	"context"
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Before Raft stands for election, it searches the entries that it has yet to count as applied. A log without a snapshot
// is replayed from its first entry, and etcd drops that entry a moment before it tells Raft. A search in that moment panics.
// Raft's timers never fire then, but a message can come at any time. etcd's own applied index rises too early to rule that out.

const replayPoll = 2 * time.Millisecond

// awaitReplay reports that Raft counts every committed entry as applied. It is false if ctx ends first, or if Raft cannot be asked.
func awaitReplay(ctx context.Context, server *etcdserver.EtcdServer) bool {
	node := raftOf(server)
	if node == nil {
		return false
	}
	for {
		status := node.Status()
		if status.HardState == nil { // It has stopped.
			return false
		}
		if status.Applied >= status.GetCommit() {
			return true
		}
		if clock.Sleep(ctx, replayPoll) != nil {
			return false
		}
	}
}

// raftOf returns a field that etcd does not export, or nil if another release of etcd keeps it elsewhere.
func raftOf(server *etcdserver.EtcdServer) raft.Node {
	field := reflect.ValueOf(server).Elem()
	for _, name := range []string{"r", "Node"} {
		if field.Kind() != reflect.Struct {
			return nil
		}
		field = field.FieldByName(name)
	}
	if !field.IsValid() || field.Type() != reflect.TypeFor[raft.Node]() {
		return nil
	}
	return *(*raft.Node)(field.Addr().UnsafePointer())
}
