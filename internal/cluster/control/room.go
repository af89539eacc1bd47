package control

import (
	"context"
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// roomAhead holds more changes than etcd takes between two of its snapshots, which need a new file.
const roomAhead = 16 << 20

func (m Member) database() string { return m.data("snap", "db") }

// keepRoom holds space for etcd's database beyond its end, until ctx ends. etcd does that only for its log,
// and stops at the first write that fails, so a disk that something else fills would halt it at the next swap.
func (m Member) keepRoom(ctx context.Context) {
	var held os.FileInfo
	warned := false
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, keepRoomEvery) {
		// A snapshot from the leader replaces the file.
		now, err := os.Stat(m.database())
		if err != nil || held != nil && os.SameFile(held, now) && held.Size() == now.Size() {
			continue
		}
		switch err := allocate(m.database(), now.Size()+roomAhead); {
		case err == nil:
			held, warned = now, false
		case errors.Is(err, errors.ErrUnsupported):
			return
		case !warned:
			m.Logger.Warn("this member is short of disk space, and pauses once it has used what it holds", "reason", err)
			warned = true
		}
	}
}

// allocate gives a file so many bytes of the disk, and leaves its size as it is.
func allocate(path string, bytes int64) error {
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, bytes), file.Close())
}
