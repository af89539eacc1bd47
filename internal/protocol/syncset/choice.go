package syncset

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// choice is the last joiner that caught up with one of a node's shards. Shards with
// the same members hold out for it, so that they go on sharing frames and fsyncs.
type choice struct {
	members []shard.Member // The sound ones that it joined.
	joiner  shard.Member
	at      shard.Instant
}

// noteChoice follows a joiner's catching up. One with a full disk is likely to be sent away, so nobody holds out for it.
func (p *primary) noteChoice(o *other) {
	if o.space != wire.Ample {
		return
	}
	p.cohort.noteInvitation(o.Member, p.host.Now)
	p.node.choice = choice{members: p.search.members, joiner: o.Member, at: p.host.Now}
}

// chosen returns the option that other shards have just taken, if it is still well.
// A shard that cannot commit waits for nobody.
func (p *primary) chosen() *peer.Peer {
	c := &p.node.choice
	if p.host.Now.Sub(c.at) > choiceLife || !slices.Equal(c.members, p.search.members) || !p.canCommit() {
		return nil
	}
	option := p.host.Peers.Get(c.joiner.Node)
	if option.Member() != c.joiner || !option.Lively() || p.find(c.joiner) != nil || !slices.Contains(p.search.options, option) {
		return nil
	}
	return option
}
