package core

import (
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// tellTime goes with the answer to every ping (W3).
func (c *Core) tellTime(to *peer.Peer, ping *wire.Ping) {
	to.Send(wire.Control, 0, &wire.TimeOfDay{Asker: to.Boot, Sent: ping.Sent, Wall: c.host.Wall})
}

func (c *Core) onTime(from *peer.Peer, m *wire.TimeOfDay) {
	host := c.host
	if m.Asker != host.Self.Boot || host.Layout.SameHost(from.ID, host.Self.Node) {
		return
	}
	if m.Sent >= c.lookouts.told.Asked && m.Sent <= host.Now {
		c.lookouts.told = ToldTime{Wall: m.Wall, Asked: m.Sent, Heard: host.Now}
	}
	c.resight(from, m.Wall)
	node, _ := host.Layout.Node(from.ID)
	sure := host.SureOfTime() // First, so that an answer from before a pause narrows no later one.
	if !from.Step.Kept(m.Wall, from.Read) {
		host.Clocks.Unsteady()
	}
	tied := host.Clocks.Tie.Tied()
	if host.Clocks.Observe(node.Host, m.Wall, m.Sent, host.Now) || !sure || tied {
		host.Clocks.Vote(host.Now, host.Wall)
	}
	if !tied && host.Clocks.Tie.Tied() {
		c.askVotersAgain(from)
	}
	c.sets.Writes.ReviewHeld()
}

// askVotersAgain pings some of the hosts whose last answers are against a clock that has just got ahead. A new one ends the tie.
func (c *Core) askVotersAgain(ahead *peer.Peer) {
	host, asked := c.host, 0
	for _, p := range host.Peers.All() {
		if asked < maxLookouts && !host.Layout.SameHost(p.ID, ahead.ID) && host.Clocks.Hears(host.Layout.HostOf(p.ID), host.Now) {
			p.Ping()
			asked++
		}
	}
}

// forgetRenamedHosts keeps one clock from voting under two names.
func (c *Core) forgetRenamedHosts(old *placement.Layout) {
	host := c.host
	for _, was := range old.Nodes {
		if now, _ := host.Layout.Node(was.ID); now.Host != was.Host {
			host.Clocks.Forget(was.Host)
		}
	}
	host.Clocks.Forget(host.Layout.HostOf(host.Self.Node)) // It may have been joined with a voter's.
}

// voteOnTime renews the time of day, and pings for the votes that are missing.
func (c *Core) voteOnTime() {
	host := c.host
	host.Clocks.Vote(host.Now, host.Wall)
	answered := func(node shard.NodeID) bool { return host.Peers.Get(node).Answers(2 * walltime.AskEvery) }
	for _, node := range host.Clocks.Missing(host.Layout, host.Self.Node, host.Now, answered) {
		host.Peers.Get(node.ID).Ping()
	}
}

// TimeOfDay returns the last vote of the wall clocks.
func (c *Core) TimeOfDay() walltime.Reading { return c.host.Clocks.Reading }

// ClockSkew returns how far this node's wall clock is ahead of the others'.
func (c *Core) ClockSkew() time.Duration { return c.host.Clocks.Skew(c.host.Now, c.host.Wall) }
