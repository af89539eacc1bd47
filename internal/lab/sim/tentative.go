package sim

import (
	"io"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/core"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// These are the server's, in package node and package control.
const (
	settleDelay = time.Second
	vouchGrace  = 2 * time.Second
)

// configName tells a config from all others, its rivals too.
type configName struct {
	shard  shard.ID
	epoch  shard.Epoch
	digest shard.ConfigDigest
}

func nameOf(config shard.Config) configName {
	return configName{config.Shard, config.Epoch, config.Digest()}
}

// tentative is what the store keeps beside a config that a swap has stored (S20). It stays
// once the config is settled or replaced, since the store may go back to before that.
type tentative struct {
	swap      shard.Swap
	since     restart // The last before it was stored or revealed.
	settled   bool
	assents   shard.Assents
	assentsTo restart
}

// noteSwap follows each swap that has won.
func (s *store) noteSwap(swap shard.Swap) {
	if s.tentative == nil {
		s.tentative = map[configName]*tentative{}
	}
	if delete(s.tentative, nameOf(swap.Next)); swap.Tentative {
		s.tentative[nameOf(swap.Next)] = &tentative{swap: swap, since: s.inQuestion}
	}
}

// stored returns what a read of a shard finds.
func (s *store) stored(id shard.ID) shard.Stored {
	held := s.held(id)
	if len(s.tentative) == 0 || s.inQuestion == 0 {
		return shard.Stored{Config: held}
	}
	if t := s.tentative[nameOf(held)]; t != nil && !t.settled && t.since != s.inQuestion {
		return shard.Stored{Config: t.swap.From, Hidden: held}
	}
	return shard.Stored{Config: held}
}

// storedWitnesses returns what a read of a shard's witnesses finds.
func (s *store) storedWitnesses(id shard.ID, asked shard.Epoch) shard.Witnesses {
	stored := s.stored(id)
	last := stored.Last()
	t := s.tentative[nameOf(last)]
	switch {
	case t == nil:
		return shard.Witnesses{Epoch: last.Epoch, Nodes: s.witnesses[id][last.Epoch]}
	case stored.Hides() && last.Epoch > asked && t.swap.FromWitnesses != nil:
		return *t.swap.FromWitnesses
	}
	return shard.Witnesses{Epoch: last.Epoch, Nodes: slices.Sorted(slices.Values(t.swap.Witnesses))}
}

// describe is the fact `store` of a story.
func (s *store) describe(id shard.ID) string {
	switch {
	case s.lost:
		return "lost"
	case s.stored(id).Hides():
		return "hiding"
	}
	return "sound"
}

// unsettle makes a config that the store has gone back to tentative again, as it was just after its swap.
func (s *store) unsettle(config shard.Config) {
	if t := s.tentative[nameOf(config)]; t != nil {
		t.settled = false
	}
}

// Settle implements replica.Witness.
func (p *process) Settle(config shard.Config) {
	c, s := p.cluster, &p.cluster.store
	c.after(settleDelay, func() {
		t := s.tentative[nameOf(config)]
		switch {
		case !p.alive() || t == nil:
		case p.paused || s.down || p.node.storeCut || !s.serves(p.node.disk.floor):
			p.Settle(config)
		case nameOf(s.held(config.Shard)) == nameOf(config):
			t.settled = true
		}
	})
}

// judgeHidden is what a node does with each read that finds a hidden config. It must be called within an input.
func (p *process) judgeHidden(id shard.ID) {
	c, s := p.cluster, &p.cluster.store
	stored := s.stored(id)
	if !stored.Hides() || s.lost || p.heard != s.inQuestion {
		return
	}
	t := s.tentative[nameOf(stored.Hidden)]
	switch p.core.Judge(stored, replica.FindFirstEntry(diskLog{p.node.disk}, id, stored.Hidden.Epoch)) {
	case core.Contradicts:
		c.logf("%s shard %d: knows that the hidden config is out of date", p.node.ID, id)
		s.lost = true
	case core.Proves:
		s.reveal(p, t)
	case core.Assents:
		if c.now.sub(s.restartedAt) < vouchGrace {
			return
		}
		if t.assentsTo != s.inQuestion {
			t.assents, t.assentsTo = shard.Assents{}, s.inQuestion
		}
		t.assents[p.node.ID] = p.core.Assent(stored)
		if !p.core.AwaitsAssents(stored, s.storedWitnesses(id, stored.Config.Epoch), t.assents) {
			s.reveal(p, t)
		}
	case core.Abstains:
	}
}

// reveal fails the run if a rival has taken effect. Otherwise a config that was void takes that rival's place in the history.
func (s *store) reveal(p *process, t *tentative) {
	config := t.swap.Next
	s.cluster.logf("%s shard %d: reveals epoch %d", p.node.ID, config.Shard, config.Epoch)
	t.since = s.inQuestion
	if s.inHistory(config) {
		return
	}
	s.voidAfter(p, t.swap.From)
	s.voided = slices.DeleteFunc(s.voided, func(v shard.Config) bool { return nameOf(v) == nameOf(config) })
	s.put(config)
}

func (s *store) inHistory(config shard.Config) bool {
	return nameOf(s.configAt(config.Shard, config.Epoch)) == nameOf(config)
}

// revive restarts the store with a config whose swap was forgotten, or was never committed.
func (s *store) revive(config shard.Config) {
	s.restart(func([]shard.Config) int { return 0 })
	s.forgotten[config.Shard] = config
	s.cluster.logf("store shard %d: holds %+v again", config.Shard, config)
}

// reviveAny revives one of each shard's void configs that are tentative, and whose swaps were from a config that has taken effect.
func (s *store) reviveAny() {
	for _, i := range s.rng.Perm(len(s.voided)) {
		config := s.voided[i]
		t := s.tentative[nameOf(config)]
		if t != nil && config.Epoch >= s.floor && s.inHistory(t.swap.From) && !s.inHistory(config) {
			s.revive(config)
		}
	}
}

// Reviving lets one side of a partition store swaps that few hear of, and the other side their rivals.
// The store then comes back with the first ones, and shows them to the first side.
func Reviving(seed Seed, trace io.Writer) (Summary, error) {
	return rollingBack(seed, trace, (*cluster).reviveSwaps)
}

func (c *cluster) reviveSwaps(config shard.Config) {
	s, members := &c.store, c.shuffledMembers(config)
	first := members[:1+c.rng.IntN(len(members)-1)]
	for _, n := range c.nodes {
		if !slices.Contains(members, n) && c.chance(0.5) {
			first = append(slices.Clip(first), n)
		}
	}
	second, logged := c.split(first), c.chance(0.5)
	showStore := func(to []*node) {
		for _, n := range c.nodes {
			n.storeCut = !slices.Contains(to, n)
		}
	}
	showStore(first)
	s.parking = true // A node that heard nothing from the store would not propose.
	c.advance(2*time.Second + c.upTo(3*time.Second))
	for _, n := range first { // Nobody can read a swap that is only logged.
		n.storeDeaf = logged || c.chance(0.7)
	}
	s.heal()
	c.advance(storeTime + c.upTo(20*time.Millisecond))

	showStore(second)
	inQuestion := s.inQuestion
	s.restart(func(history []shard.Config) int { return len(history) })
	if logged {
		s.inQuestion = inQuestion
	} else if c.chance(0.7) { // The first side vouches.
		showStore(c.nodes)
		c.advance(time.Second)
		showStore(second)
	}
	c.advance(c.upTo(15 * time.Second))

	showStore(first)
	s.reviveAny()
	for _, n := range pick(c.rng, nil, first, second, c.nodes) {
		n.cutPower(true)
		n.start()
	}
	for _, n := range first {
		n.storeDeaf = false
	}
}
