package control

import (
	"context"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// etcd cannot go on after a write has failed, nor can it be stopped, since it still holds its locks.
// So a member whose disk is full runs its program anew, in the same process, and waits for room.

// wasFullVariable tells the program that it has been run anew for that reason.
const wasFullVariable = "CASCADE_CONTROL_DISK_WAS_FULL"

// noRoom goes by an error's text, which is all that etcd's database keeps of some.
func noRoom(err error) bool {
	return err != nil && slices.ContainsFunc([]error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG}, func(cause error) bool {
		return strings.Contains(err.Error(), cause.Error())
	})
}

// startOver returns only if it fails. To the folder, it is a crash.
func (m Member) startOver(cause error) {
	m.Logger.Error("this member's disk is full, so it leaves the control store until there is room", "reason", cause)
	_ = m.etcdLog().Sync()
	if program, err := os.Executable(); err == nil && os.Setenv(wasFullVariable, "yes") == nil {
		_ = syscall.Exec(program, os.Args, os.Environ())
	}
}

// awaitRoom holds back a member that has started over, until etcd could begin a new file of its log, or ctx ends.
// With less it might soon stop again, and every node has to vouch for each of its starts.
func (m Member) awaitRoom(ctx context.Context) {
	if os.Getenv(wasFullVariable) == "" {
		return
	}
	needed := wal.SegmentSizeBytes + roomAhead
	for try := 0; clock.Sleep(ctx, keepRoomEvery) == nil; try++ {
		if disk, err := vfs.Default.GetDiskUsage(m.Dir); err != nil || disk.AvailBytes >= uint64(needed) {
			return
		}
		if try%int(noQuorumEvery/keepRoomEvery) == 0 {
			m.Logger.Error("this member waits for room on its disk", "dir", m.Dir, "needs_mib", needed>>20+1)
		}
	}
}
