package sim

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

var errDisk = errors.New("simulated disk failure")

const (
	usualSyncTime = 500 * time.Microsecond
	// tendEvery is how often a process syncs records that nobody asked about (T6).
	tendEvery = time.Second
	keepAll   = 1 << 30
)

// disk is a node's data folder, and what its process has written but not synced.
type disk struct {
	stream
	syncsEvenly bool
	node        *node
	contents
	logs   []segment // As the process sees them. Indexed by shard.
	states []*image

	unsynced  []record
	synced    replica.Mark
	syncing   bool
	syncAgain bool

	syncTime   time.Duration
	flushes    float64 // The chance that the state is flushed in any one second.
	keep       int     // The entries that trimming leaves of each shard.
	failing    bool
	slowReads  bool
	backlogged bool
	corrupted  bool // A fault forged or garbled an entry here, so an alarm is in order.
	garbled    bool // A garbled entry waits to be found.
	backup     contents

	// noted holds the runs that the note in the machine's memory vouches for (S9). A loss of power empties it,
	// and every kind of damage begins with one.
	noted, notedAtBackup []shard.BootID
}

// contents is what survives a power cut.
type contents struct {
	boots         []shard.BootID
	durableLogs   []segment
	durableStates []*image
	standing
}

func (c contents) clone() contents {
	c = contents{slices.Clone(c.boots), slices.Clone(c.durableLogs), slices.Clone(c.durableStates), c.standing}
	c.intents = maps.Clone(c.intents)
	for i := range c.durableLogs {
		c.durableLogs[i].entries = slices.Clone(c.durableLogs[i].entries)
	}
	return c
}

func newDisk(n *node) *disk {
	d := &disk{stream: n.cluster.seed.stream(n.ID, "disk"), node: n, syncTime: usualSyncTime, flushes: 0.3, keep: keepAll}
	d.restore(d.blank())
	d.backup = d.blank()
	return d
}

func (d *disk) blank() contents {
	truths := d.node.cluster.truths
	blank := contents{durableLogs: make([]segment, len(truths))}
	for _, t := range truths {
		blank.durableStates = append(blank.durableStates, t.eras[0].images[0])
	}
	return blank
}

// restore replaces everything on the disk. No process may be running.
func (d *disk) restore(with contents) {
	d.contents, d.garbled, d.noted = with.clone(), false, nil
	d.keepUnsynced(0)
	d.forgetState()
}

// keepUnsynced loses all but the first unsynced records.
func (d *disk) keepUnsynced(count int) {
	d.unsynced = d.unsynced[:count]
	d.logs = d.clone().durableLogs
	for _, r := range d.unsynced {
		r.change(&d.logs[r.shard])
	}
}

func (d *disk) forgetState() { d.states = slices.Clone(d.durableStates) }

func (d *disk) flushState() { copy(d.durableStates, d.states) }

func (d *disk) end() replica.Mark { return d.synced + replica.Mark(len(d.unsynced)) }

func (d *disk) syncTo(mark replica.Mark) {
	for ; d.synced < mark; d.synced++ {
		r := d.unsynced[0]
		r.change(&d.durableLogs[r.shard])
		d.unsynced = d.unsynced[1:]
	}
}

// nextSyncTime draws how long an fsync takes: from half of syncTime to one and a half.
func (d *disk) nextSyncTime() time.Duration {
	if d.syncsEvenly {
		return d.syncTime
	}
	return d.syncTime/2 + d.upTo(d.syncTime)
}

// sync starts an fsync. One runs at a time, and covers what was written before it began.
func (d *disk) sync() {
	if d.syncing {
		d.syncAgain = true
		return
	}
	c, p, mark := d.node.cluster, d.node.process, d.end()
	d.syncing, d.syncAgain = true, false
	d.node.charge(fsyncPrice, 1)
	c.after(d.nextSyncTime(), func() {
		switch {
		case !p.alive():
		case d.failing:
			p.input(func() { p.core.Fail(errDisk) })
		default:
			d.syncTo(mark)
			p.input(func() { p.core.Synced(mark) })
			if d.syncing = false; d.syncAgain {
				d.sync()
			}
		}
	})
}

// tendDisk does a process's background work on its disk, for as long as it lives.
func (p *process) tendDisk() {
	c, d := p.cluster, p.node.disk
	c.after(tendEvery/2+d.upTo(tendEvery), func() {
		if !p.alive() {
			return
		}
		if !p.paused {
			if d.chance(d.flushes) {
				d.flushState()
			}
			d.trim()
			d.sync()
		}
		p.tendDisk()
	})
}

// intact reports that the disk holds all that a boot made durable.
func (d *disk) intact(boot shard.BootID) bool { return d.Verified(boot) && !d.garbled }

// holds reports that a committed point would survive a power cut here.
func (d *disk) holds(id shard.ID, p shard.Point) bool {
	state, log := d.durableStates[id].point, &d.durableLogs[id]
	return state.Position >= p.Position || log.holds(state) && log.holds(p)
}

// Verified implements replica.Boots.
func (d *disk) Verified(boot shard.BootID) bool { return slices.Contains(d.boots, boot) }

// EraseBoots implements replica.Boots.
func (d *disk) EraseBoots() error {
	if d.failing {
		return errDisk
	}
	d.boots, d.garbled = nil, false
	return nil
}

// NewBoot implements replica.Boots.
func (d *disk) NewBoot() (shard.BootID, error) {
	if d.failing {
		return 0, errDisk
	}
	boot := shard.BootID(1 + d.node.cluster.rng.Uint32())
	d.boots, d.noted = append(d.boots, boot), append(d.noted, boot)
	return boot, nil
}
