package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/volume"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/threads"
	"github.com/cascade-kv/cascade/internal/wire"
)

// disk returns the newest measurement of the node's disk.
func (n *node) disk() wire.DiskStatus {
	if status := n.diskStatus.Load(); status != nil {
		return *status
	}
	return wire.DiskStatus{}
}

// diskReport adds the wait for the present sync. That is read afresh, since a disk that hangs may hold up the measuring too.
func (n *node) diskReport() wire.DiskStatus {
	if n.diskStatus.Load() == nil { // The log may not be open yet.
		return wire.DiskStatus{}
	}
	disk := n.disk()
	disk.SlowSync = n.syncs.slow(clock.Now())
	if waited := n.log.Waited(); waited >= stalledAfter {
		disk.Overdue = waited
	}
	return disk
}

func (n *node) diskNeeds() volume.Needs {
	logged, unsynced := n.log.End(), n.log.Unsynced()
	needs := n.state.Needs()
	needs.Logged, needs.Unwritten = uint64(logged), needs.Unwritten+unsynced
	return needs
}

// watchDisk keeps the log, the protocol and the operator informed of the disk. The same step tries the lanes, and tells of unanswered writes and of overwork.
func (n *node) watchDisk(ctx context.Context) {
	var keptUpAt shard.Instant
	var work threads.Work
	n.volume.Watch(ctx, n.diskNeeds, func(disk wire.DiskStatus) {
		now, was := clock.Now(), n.disk()
		if keptUpAt == 0 || !(loggedState{n.state, n.log}).Backlogged() {
			keptUpAt = now
		} else if behind := now.Sub(keptUpAt); behind >= stalledAfter {
			disk.Stalled = behind
		}
		if waited := n.state.ReadsWaited(now); waited >= syncset.DiskHangsAfter {
			disk.Unread = waited
		}
		if disk.Bytes != 0 {
			n.log.Fit(disk.Free, disk.Reserve)
		}
		n.diskStatus.Store(&disk)
		unanswered, overworked := n.forwarder.unanswered(), work.Overworked(n.engine.load.held())
		n.engine.step(func(c *core.Core) {
			c.SetDisk(disk)
			c.SetUnanswered(unanswered)
			c.SetOverworked(overworked)
			c.TryLanes()
		})
		if disk.Space != was.Space || (disk.Stalled > 0) != (was.Stalled > 0) {
			n.logDisk(disk)
		}
		if disk.Space == wire.Ample {
			n.shrinks.forget()
		}
	})
}

func (n *node) logDisk(disk wire.DiskStatus) {
	logger := n.Logger.With("free_bytes", disk.Free, "reserve_bytes", disk.Reserve)
	switch {
	case disk.Space == wire.Exhausted:
		logger.Error("the disk has run out of room; add space or delete keys")
	case disk.Space == wire.Full:
		logger.Warn("the disk is full; add space or delete keys")
	case disk.Stalled > 0:
		logger.Warn("the disk is far behind, and takes no more for now")
	default:
		logger.Info("the disk takes writes again")
	}
}

// reclaimSpace makes deletes count while the disk is full.
func (n *node) reclaimSpace(ctx context.Context) {
	for clock.Doze(ctx, reclaimEvery, reclaimEvery*5/4) == nil {
		if n.disk().Space == wire.Ample {
			continue
		}
		if err := n.state.Reclaim(ctx); err != nil && ctx.Err() == nil && !volume.NoRoom(err) {
			n.Logger.Warn("cannot give back the space of deleted keys", "error", err)
		}
	}
}
