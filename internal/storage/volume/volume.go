package volume

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ReserveName is the file in a node's folder that holds space back. It has no contents.
const ReserveName = "reserve"

const (
	// pollEvery bounds how long space that others take or give goes unnoticed.
	pollEvery = 250 * time.Millisecond

	// The margins are in units of a share of the disk, so that a small disk stays usable.
	unitShare        = 32
	maxUnit          = 32 << 20
	fullUnits        = 4 // For the writes that are under way when the disk is found full.
	exhaustedUnits   = 2
	reserveFileBytes = 16 << 20 // Before what the data adds, and at most a unit.
	// An entry goes to the log, and then to the state.
	timesWritten = 2
	// New rows get a share of the last room. The rest is for giving back the space of deleted ones.
	spareShare = 4
	// stride is how many bytes are written between two looks at a disk that is nearly full.
	stride = 256 << 10
)

// NoRoom reports that an error is for lack of space, on the disk or in a quota.
func NoRoom(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// Volume is the file system under one node's folder. It is safe for concurrent use.
type Volume struct {
	fs     vfs.FS
	dir    string
	done   <-chan struct{}
	logger *slog.Logger

	waiting   atomic.Int32  // Writes that have found no room.
	credit    atomic.Int64  // Bytes that may be written before Watch must look again.
	unwritten atomic.Int64  // At the last look.
	changed   chan struct{} // Wakes Watch.

	mu       sync.Mutex // Held while the reserve file changes.
	reserved int64      // Its size, as far as this run has made sure of it.
}

// New returns the volume of a folder. Once ctx ends, no write waits for room.
func New(ctx context.Context, fs vfs.FS, dir string, logger *slog.Logger) *Volume {
	return &Volume{fs: fs, dir: dir, done: ctx.Done(), logger: logger, changed: make(chan struct{}, 1)}
}

// usage is the size of a disk and what is free of it. The zero value is not known.
type usage struct{ bytes, free int64 }

func (u usage) unit() int64        { return min(u.bytes/unitShare, maxUnit) }
func (u usage) reserveFile() int64 { return min(u.unit(), reserveFileBytes) }

func (v *Volume) usage() usage {
	disk, err := v.fs.GetDiskUsage(v.dir)
	if err != nil {
		return usage{}
	}
	return usage{int64(disk.TotalBytes), int64(disk.AvailBytes)}
}

// BeyondMargin returns how much more is free now than the margin of a full disk. It may be negative.
func (v *Volume) BeyondMargin() int64 {
	u := v.usage()
	return u.free - fullUnits*u.unit()
}

// Needs are the free bytes that a node's state needs to go on.
type Needs struct {
	Workspace int64 // To write out what it has, and for its next compaction.
	Reclaim   int64 // To give back the space of deleted rows. The reserve file has this much more.
	// Unwritten is what the node holds only in memory, and Logged is where its log ended before that was measured.
	Unwritten int64
	Logged    uint64
}

// Watch reports the disk's status now and then, and soon after it may have changed,
// until ctx ends.
func (v *Volume) Watch(ctx context.Context, needs func() Needs, report func(wire.DiskStatus)) {
	go func() {
		for clock.Doze(ctx, pollEvery*3/4, pollEvery) == nil {
			v.wake()
		}
	}()
	for space := wire.Ample; ; {
		status := v.look(needs(), space)
		space = status.Space
		report(status)
		select {
		case <-ctx.Done():
			return
		case <-v.changed:
		}
	}
}

func (v *Volume) look(needs Needs, was wire.Space) wire.DiskStatus {
	u := v.usage()
	status := wire.DiskStatus{Bytes: u.bytes, Free: u.free, Reserve: fullUnits*u.unit() + needs.Workspace}
	// It takes a unit more to leave a degree, so that the answer does not change with every write.
	least := exhaustedUnits * u.unit()
	if was != wire.Ample {
		status.Reserve += u.unit()
	}
	if was == wire.Exhausted {
		least += u.unit()
	}
	roomy := u.bytes == 0 || status.Free >= status.Reserve
	switch {
	case v.waiting.Load() > 0 || roomy && !v.reserve(u.reserveFile()+needs.Reclaim):
		status.Free = 0 // Whatever the file system says. It leaves quotas out.
		status.Space = wire.Exhausted
	case status.Free < least:
		status.Space = wire.Exhausted
	case !roomy:
		status.Space = wire.Full
	}
	if v.unwritten.Store(needs.Unwritten); u.bytes != 0 {
		left := max(status.Free-needs.Unwritten, 0)
		status.LogLimit = uint64(max(int64(needs.Logged)+(left-least)/timesWritten, 1))
		status.Spare = min(left, exhaustedUnits*u.unit()) / spareShare
	}
	// Other nodes may be writing the same entries to the same disk.
	v.credit.Store(max(stride, (status.Free-status.Reserve)/unitShare))
	return status
}

func (v *Volume) wake() {
	select {
	case v.changed <- struct{}{}:
	default:
	}
}

// wrote has Watch look again before this node's own writes can fill the disk.
func (v *Volume) wrote(bytes int) {
	if v.credit.Add(int64(-bytes)) < 0 {
		v.wake()
	}
}

// reserve makes sure of the reserve file, and reports false if there is no room for it.
// A file system that cannot allocate ahead goes without.
func (v *Volume) reserve(bytes int64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.reserved >= bytes {
		return true
	}
	path := v.fs.PathJoin(v.dir, ReserveName)
	file, err := v.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, bytes), file.Close())
	}
	if v.reserved = bytes; NoRoom(err) {
		v.reserved = 0
		_ = v.fs.Remove(path) // It may have got part of the space.
	}
	return !NoRoom(err)
}

// release gives the reserve file's space back, and reports whether there was any.
func (v *Volume) release() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.reserved = 0
	return v.fs.Remove(v.fs.PathJoin(v.dir, ReserveName)) == nil
}

// persist repeats a step for as long as it fails for lack of room. Unless patient, it
// gives up once the reserve file is spent.
func (v *Volume) persist(patient bool, step func() error) error {
	err := step()
	if !NoRoom(err) {
		return err
	}
	defer v.wake()
	if v.release() {
		err = step()
	}
	if !patient || !NoRoom(err) {
		return err
	}
	v.logger.Warn("a write waits for room on the disk", "dir", v.dir, "error", err)
	v.waiting.Add(1)
	defer v.waiting.Add(-1)
	for ; NoRoom(err); err = step() {
		v.wake()
		select {
		case <-v.done:
			return err
		case <-time.After(pollEvery):
		}
	}
	return err
}
