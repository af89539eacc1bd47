package resp

import (
	"cmp"
	"fmt"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file decides when a cluster client gets MOVED. The client sends such a command again
// later, so whatever ran behind it would have passed it. A node that can serve therefore
// redirects only a read that comes alone, which is enough to refresh the client's map. A node
// that is cut off redirects everything, and never again writes for that connection. So does one
// that is stopping, for a client that overstays.

var (
	errMoved  = wire.Refuse(wire.Unavailable, "a key's slot has moved to another node")
	errCutOff = wire.Refuse(wire.Unavailable, "not attempted, because this node is stopping or has lost touch with the others, and sent this connection away")
)

// redirect answers a command that belongs elsewhere, and reports whether it did.
func (c *conn) redirect(cmd *command, a args) bool {
	owners, first := c.view.owners, cmd.firstKey(a)
	c.noteGlide(cmd, a)
	if c.noteSpelling(cmd, a); owners == nil || first == 0 {
		return false
	}
	if c.beginsAsIoredis() && !c.sendOff.due.Load() {
		c.sendOff.due.Store(true)
	}
	slot := slots.SlotOf(a[first])
	if c.leaving() {
		sent := c.dismiss(slot, cmd.needs == auth.ReadWrite)
		if sent {
			c.doom(cmd.name, errMoved)
		}
		return sent
	}
	if cmd.needs != auth.ReadOnly || cmd.run != nil || !c.alone() {
		return false
	}
	if c.mayBePHP() && clock.Now().Sub(c.referredAt) < remindEvery {
		return false
	}
	c.turn.End()
	owner, referred := owners.Refer(slot, c.referredAt)
	if !referred || c.stream.arrives(aloneTime) {
		return false
	}
	if c.referredAt = clock.Now(); c.mayBePHP() {
		owner = owners.Self()
	}
	c.moved(slot, owner)
	return true
}

// alone reports that the present command is the only one in hand, and part of no transaction or pipeline.
func (c *conn) alone() bool {
	return c.onlyInHand() && !c.queuing && !c.multi.placed && !c.behindWrites
}

// noteFollowers comes before a batch's last replies leave, so no input is yet in answer to them. Unlike ioredis,
// a library may send a pipeline command by command, and at one MOVED send all of it again.
func (c *conn) noteFollowers() {
	s := &c.stream
	c.behindWrites = c.view.owners != nil && c.library != ioredis && c.login.writing && (s.cursor() != s.received || link.Unread(s.socket) > 0)
}

func (c *conn) onlyInHand() bool { return c.batchCommands == 1 && len(c.stream.unread()) == 0 }

// leaving reports that the client should use another node.
func (c *conn) leaving() bool { return c.cutOff || c.dismissed }

// dismiss sends a command to the node that has taken this one's place, and reports whether
// it has answered. Without such a node, a command may as well be tried here.
func (c *conn) dismiss(slot shard.Slot, write bool) bool {
	heir, exists := c.standIn(slot)
	if c.sendOff.late {
		slot, heir, exists = c.wayOut(slot)
	}
	if !exists && (!write || !c.dismissed) {
		return false
	}
	if !c.dismissed {
		c.dismissed = true
		go c.closeWhenBack(c.view.owners)
	}
	if c.settle(); !exists || write && c.troubles.fenced(c.commandAt) {
		c.out.refusal(errCutOff) // Elsewhere it would pass the write that failed here.
	} else {
		c.moved(slot, heir)
	}
	return true
}

// standIn returns where a client goes in place of this node. phpredis spells every command in capitals, and ioredis does
// not. That one renews its map at once, so any node but the heir would make it move twice, and its writes could swap.
func (c *conn) standIn(slot shard.Slot) (placement.Node, bool) {
	if c.mayBePHP() && !c.spelling.small() {
		return c.view.owners.Refuge(slot, c.card.born)
	}
	return c.view.owners.Heir(slot)
}

// endDismissal closes a connection that was sent away, once the node can serve again and
// no pipeline is under way. A client that never pauses gets dismissalGrace to finish one.
func (c *conn) endDismissal() {
	if !c.dismissed || c.cutOff {
		c.backAt = 0
		return
	}
	c.backAt = cmp.Or(c.backAt, clock.Now())
	c.done = c.done || clock.Now().Sub(c.backAt) > dismissalGrace || c.stream.silent()
}

// closeWhenBack is endDismissal for a connection that sends no more, such as a subscriber's.
func (c *conn) closeWhenBack(owners *slots.Map) {
	s := c.server
	for back := false; clock.Sleep(s.ctx, dismissalLook) == nil && s.has(c); {
		if cutOff := owners.CutOff(); cutOff || !back {
			back = !cutOff
		} else {
			c.kill()
		}
	}
}

func (s *Server) has(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, open := s.conns[c]
	return open
}

func (c *conn) moved(slot shard.Slot, to placement.Node) {
	host, port := endpoint(to)
	c.out.failure(fmt.Sprintf("MOVED %d %s:%d", slot, host, port))
}
