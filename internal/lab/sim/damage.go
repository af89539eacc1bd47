package sim

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Each kind of damage first stops the node. The real data folder notices the first
// three by itself, and erases the boots.

func (n *node) wipe() {
	n.cutPower(false)
	n.cluster.logf("%s is wiped", n.ID)
	n.disk.restore(n.disk.blank())
}

func (n *node) backUp() {
	n.disk.backup, n.disk.notedAtBackup = n.disk.clone(), slices.Clone(n.disk.noted)
	n.oldLayout = n.layout
	if n.process != nil {
		n.backedUpAt = n.process.now()
	}
}

// rollBack restores the last backup, as a copy that is noticed or in place.
func (n *node) rollBack(noticed bool) {
	n.cutPower(false)
	n.cluster.logf("%s is rolled back", n.ID)
	if n.disk.restore(n.disk.backup); noticed {
		n.disk.boots = nil
	} else {
		n.disk.garbled = true
	}
}

// rollNoteBack lets the note vouch for a disk that has gone back, so that only the witnesses can catch it (S13).
func (n *node) rollNoteBack() { n.disk.noted = slices.Clone(n.disk.notedAtBackup) }

// rewind stands for a machine that is resumed from a snapshot of its memory. The run of the last backup goes on, with that disk, note and clock.
func (n *node) rewind() {
	n.rollBack(false)
	n.rollNoteBack()
	own := n.cluster.newClock()
	own.origin += n.backedUpAt - own.read(n.cluster.now)
	n.run(n.disk.boots[len(n.disk.boots)-1], own)
}

// wasAway is a hypervisor's word that the machine was loaded from a saved state.
func (n *node) wasAway() {
	p := n.process
	p.input(func() {
		n.seemAway()
		p.core.WasAway()
	})
}

// truncate loses any number of entries from the end of each log.
func (n *node) truncate() {
	n.cutPower(false)
	n.cluster.logf("%s has its log truncated", n.ID)
	left := n.disk.clone()
	for i := range left.durableLogs {
		log := &left.durableLogs[i]
		lost := min(len(log.entries), n.cluster.rng.IntN(pick(n.cluster.rng, 3, 1+len(log.entries))))
		log.entries = log.entries[:len(log.entries)-lost]
		log.committed = min(log.committed, log.last())
	}
	left.boots = nil
	n.disk.restore(left)
}

// garble changes a byte of an entry that the next start replays, so that only the
// hash chain shows it. Depth 0 is the last entry, and 1 is just past the first. It
// does nothing if the state needs no replay.
func (n *node) garble(id shard.ID, depth float64) {
	n.cutPower(false)
	d := n.disk
	log, state := &d.durableLogs[id], d.durableStates[id].point
	if !log.holds(state) || state.Position == log.last() || d.garbled {
		return
	}
	victim := &log.entries[len(log.entries)-1-int(depth*float64(log.last()-state.Position))]
	n.garbleEntry(id, victim)
	d.garbled = true
}

// garbleApplied changes the first entry of a stopped node's log. No start replays it once the state has passed it.
func (n *node) garbleApplied(id shard.ID) {
	n.disk.syncTo(n.disk.end())
	n.garbleEntry(id, &n.disk.durableLogs[id].entries[0])
}

func (n *node) garbleEntry(id shard.ID, victim *shard.Entry) {
	n.cluster.logf("%s shard %d: has %s garbled", n.ID, id, describePoint(victim.Point))
	raw := slices.Clone(victim.Bytes())
	raw[0]++ // Unlike a flip, doing this twice does not undo it.
	*victim, _ = shard.ParseEntry(raw)
	n.disk.keepUnsynced(0)
	n.disk.corrupted = true
}

// forge replaces the last committed entry with another that chains just as well,
// as if the folder came from a different history.
func (n *node) forge(id shard.ID) {
	d := n.disk
	d.syncTo(d.end())
	before := d.states[id].prev
	n.cutPower(false)
	forged := shard.Draft{
		Epoch: before.point.Epoch, Time: before.receipt.Time,
		Effects: []shard.Effect{{Kind: shard.Put, Key: []byte("forged"), Value: []byte("yes")}},
	}.After(before.point)
	d.durableLogs[id] = segment{base: before.point, entries: []shard.Entry{forged}, committed: forged.Position}
	d.install(id, before.apply(forged))
	d.keepUnsynced(0)
	d.corrupted = true
}
