package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// writableWithin is P5's bound. It runs from the end of the last fault.
	writableWithin = 10 * time.Second
	// calmWithin allows for the longest cooldown and the slowest return to a parent.
	calmWithin = 150 * time.Second
	// calmFor is longer than a follower first waits before it moves back.
	calmFor    = 7 * time.Second
	freshUnder = 1500 * time.Millisecond
	lookEvery  = 250 * time.Millisecond
)

// settle requires a recovery once faults have ended: every shard soon takes
// writes, gets its members back and stays quiet, and all its copies end up the same.
func (c *cluster) settle() {
	k := c.newClient(c.nodes[0].Region)
	k.every(lookEvery, k.readAnything)
	k.every(lookEvery, k.writeAnything)
	c.awaitWrites(k)
	var flaw string
	calmSince, events := c.now, len(c.events)
	calm := c.await(calmWithin, lookEvery, func() bool {
		c.attend()
		if now := c.flaw(); now != "" {
			flaw, calmSince = now, c.now
		} else if events < len(c.events) {
			e := c.events[len(c.events)-1]
			flaw, calmSince = fmt.Sprintf("%s %s on shard %d at %v: %s", e.node.ID, e.Kind, e.Shard, e.at, e.Reason), c.now
		}
		events = len(c.events)
		return c.now.sub(calmSince) >= calmFor
	})
	if !calm {
		c.failf("no calm after the faults ended: %s", flaw)
	}
	k.stopped = true
	if !c.await(writableWithin, lookEvery, func() bool { return c.straggler() == nil }) && c.err == nil {
		c.failf("the copies did not become identical:%s", c.describe(c.straggler().id))
	}
}

// awaitWrites requires every shard to confirm a write in time.
func (c *cluster) awaitWrites(k *client) {
	var probes []*write
	for _, t := range c.truths {
		w := c.newWrite(t.id, shard.Op{Kind: shard.OpPut, Key: []byte("probe")})
		probes = append(probes, w)
		k.submit(w)
	}
	for deadline := c.now.add(writableWithin); c.err == nil; c.advance(lookEvery) {
		probes = slices.DeleteFunc(probes, func(w *write) bool { return w.done })
		switch {
		case len(probes) == 0:
			return
		case c.attend():
			deadline = c.now.add(writableWithin)
		case c.now > deadline:
			c.failf("P5: shard %d still takes no writes:%s", probes[0].shard, c.describe(probes[0].shard))
		}
	}
}

// attend does an operator's part, and reports whether there was one. It starts a
// node that holds a shard's only intact disk or that it waits for, and rescues a shard that has none.
func (c *cluster) attend() bool {
	acted := false
	for _, t := range c.truths {
		if only := c.survivors(t.id); len(only) == 1 && only[0].process == nil {
			only[0].start()
			acted = true
		}
		acted = c.rescue(t.id) || c.startAwaited(t.id) || acted
	}
	return acted
}

// startAwaited starts a node that is down, if a shard's status asks for it by right: a member that a recovery
// must hear (S9, S19), a follower (S10), or a third host (S12). Otherwise the shard must go on by itself.
func (c *cluster) startAwaited(id shard.ID) bool {
	says := func(problem string) bool {
		return slices.ContainsFunc(c.nodes, func(n *node) bool { return strings.HasPrefix(n.status(id).Problem, problem) })
	}
	var awaited []*node
	switch {
	case says(syncset.Unheard) && !c.provesWhole(id), says(syncset.Absent) && !c.provesWhole(id):
		awaited = c.shuffledMembers(c.store.config(id))
	case says(syncset.NoThirdDisk) && c.lacksThirdHost(id, func(n *node) bool { return n.process == nil }),
		(says(syncset.Uncorroborated) || says(syncset.Unconfirmed)) && c.mayHaveGoneBackWithStore(id):
		awaited = c.holders(id)
	}
	i := slices.IndexFunc(awaited, func(n *node) bool { return n.process == nil })
	if i >= 0 {
		awaited[i].start()
	}
	return i >= 0
}

// flaw says what is not yet as it should be in a healthy cluster, or returns "".
func (c *cluster) flaw() string {
	for _, t := range c.truths {
		config := c.store.config(t.id)
		running := slices.DeleteFunc(c.holders(t.id), func(n *node) bool { return n.process == nil })
		var flaw string
		for _, n := range running {
			if s := n.status(t.id); !s.Serving || s.Age > freshUnder || s.Config.Epoch != config.Epoch {
				flaw = fmt.Sprintf("%s is out of date", n.ID)
			}
		}
		switch {
		case slices.ContainsFunc(config.Members, func(m shard.Member) bool { return !c.byID[m.Node].runs(m) }):
			flaw = "a member is gone"
		case len(config.Members) < min(shard.FullSet, len(running)):
			flaw = "a member is missing"
		case !c.byID[config.Primary().Node].status(t.id).Writable:
			flaw = "the primary is not writable"
		}
		if flaw != "" {
			return fmt.Sprintf("shard %d: %s:%s", t.id, flaw, c.describe(t.id))
		}
	}
	return ""
}

// straggler returns a shard with a running copy that is not at its head, or nil.
func (c *cluster) straggler() *truth {
	for _, t := range c.truths {
		for _, n := range c.holders(t.id) {
			if n.process != nil && n.disk.states[t.id].point != t.head.point {
				return t
			}
		}
	}
	return nil
}
