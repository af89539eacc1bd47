package sim

import (
	"reflect"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// StandsStill implements replica.Observer. It checks each claim of a standstill (S12).
func (p *process) StandsStill(id shard.ID, s *replica.Standstill) {
	c, t, last := p.cluster, p.cluster.truths[id], p.standstills[id]
	if p.standstills[id] = s; s == nil || s == last {
		return
	}
	if owed := t.committedBefore(p.clock.when(s.Date.Anchor).add(-clockGrain / 2)); owed > s.Through.Position {
		c.failf("P4: %s says that shard %d stands still at %d, and %d had committed", p.node.ID, id, s.Through.Position, owed)
	}
	t.settled[s.Through.Position] = s.Through
	state := p.node.disk.states[id]
	through := state
	for _, e := range p.node.disk.logs[id].entries {
		if e.Position > state.point.Position && e.Position <= s.Through.Position {
			through = through.apply(e)
		}
	}
	for _, im := range []*image{state, through} {
		for key := range im.rows {
			if !s.Changed.HasKey([]byte(key)) && !reflect.DeepEqual(state.rows[key], through.rows[key]) {
				c.failf("P2: %s offers %q of shard %d at %d, and an inherited write changes it", p.node.ID, key, id, s.Through.Position)
			}
		}
	}
}

// checkSettled requires a commit to be the entry that a standstill has named at its position.
func (t *truth) checkSettled(committed shard.Point) {
	if named, ok := t.settled[committed.Position]; ok && named != committed {
		t.cluster.failf("P2: reads of shard %d have named %s, which was then discarded", t.id, describePoint(named))
	}
}

// spares reports that a standstill lets a read of one key through.
func (p *process) spares(r *read) bool {
	s := p.standstills[r.shard]
	return s != nil && r.key != nil && !s.Changed.HasKey(r.key) && r.Judge(s.Through.Position, s.Date, p.now()) == freshness.Fresh
}

// refusedKeys says of which keys a copy refuses reads: "none", "all", or those of the "inherited" writes.
func (n *node) refusedKeys(id shard.ID) string {
	status, s := n.status(id), n.process.standstills[id]
	if status.Serving {
		return "none"
	}
	if s == nil || n.process.now().Sub(s.Date.At) > shard.MaxAge {
		return "all"
	}
	inherited := slices.DeleteFunc(slices.Clone(n.disk.logs[id].entries), func(e shard.Entry) bool {
		return e.Position <= status.Committed.Position || e.Epoch >= s.Through.Epoch
	})
	changed := shard.ChangesOf(inherited)
	return yesNo(reflect.DeepEqual(s.Changed, changed) && !reflect.DeepEqual(changed, shard.ChangesOf(nil)), "inherited", "all")
}
