package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is the hot path of GET and MGET, and allocates nothing. A lookup mostly waits for memory, so
// neighbouring commands are parsed first, and their rows fetched side by side. Linearizable ones also share a round.
// A command that the node's own copy cannot answer at once starts again as any other does.

const (
	// warmKeys is about how many rows a processor's first cache holds.
	warmKeys = 32
	// maxHeldKeys ends a run of linearizable reads.
	maxHeldKeys = 256
	// maxHeldMGet is the most keys of an MGET that is held.
	maxHeldMGet = 128
	// getBytes is the size of a GET, less its key.
	getBytes = 20
)

// heldRead is a GET or an MGET whose keys are in the workspace's gets.
type heldRead struct {
	at   offset
	keys int
	mget bool
}

// holdGet keeps a command for answerGets, if it is a GET or an MGET that dispatch would
// start. Its keys stay in the read buffer.
func (c *conn) holdGet(a args) bool {
	if len(a) < 2 || c.queuing || c.login.access < auth.ReadOnly {
		return false
	}
	mget := len(a) > 2 || !is(a[0], "get")
	if mget && (!is(a[0], "mget") || len(a) > 1+maxHeldMGet || c.view.owners != nil || c.flow.busy()) {
		return false
	}
	// A linearizable read may share a round trip with the writes around it, or be sent to another node.
	if !c.view.readOnly && (c.flow != nil || len(c.window.jobs) > 0 || c.shedding || c.leaving() || len(a) == 2 && c.onlyInHand()) {
		return false
	}
	for _, key := range a[1:] {
		c.gets = append(c.gets, shard.Key{Shard: shard.Of(key, c.server.opts.Shards), Key: key})
	}
	c.heldReads = append(c.heldReads, heldRead{c.commandAt, len(a) - 1, mget})
	if len(c.gets) >= maxHeldKeys || c.view.readOnly && len(c.gets) >= warmKeys {
		c.answerGets()
	}
	return true
}

// answerGets gives what startStep would for each command that is held.
func (c *conn) answerGets() {
	if len(c.gets) == 0 {
		return
	}
	c.out.marksOutages = false
	if c.finishWrites(); c.view.readOnly {
		c.request.MaxAge = c.view.maxAge
		c.awaitSighting()
	} else {
		c.awaitRound(c.gets)
		defer c.stamp()
	}
	if len(c.gets) >= warmKeys {
		c.borrowSpare()
	}
	fetched, first := c.fetchGets()
	present, warmed := c.commandAt, 0
	for i := fetched; i < len(c.heldReads) && !c.done; i++ {
		read := c.heldReads[i]
		end := first + read.keys
		if !c.view.readOnly && !c.shared.open() && len(c.window.jobs) == 0 {
			c.awaitRound(c.gets[first:])
		}
		if end > warmed && len(c.gets) > 1 && len(c.window.jobs) == 0 {
			from := max(first, warmed)
			warmed = min(max(end, from+warmKeys), len(c.gets))
			c.server.backend.local.Warm(c.gets[from:warmed])
		}
		c.commandAt = read.at
		c.answerHeld(read, c.gets[first:end])
		first = end
	}
	clear(c.gets) // They would keep a large buffer alive.
	c.commandAt, c.gets, c.heldReads, c.oneKey[0] = present, c.gets[:0], c.heldReads[:0], nil
}

// awaitRound prepares for linearizable reads of these keys, as readInOrder does.
func (c *conn) awaitRound(keys []shard.Key) {
	c.presence.needsProbe() // As in settle.
	c.presence.look()
	if !c.shared.open() {
		c.beginSharedRead(true)
	}
	bytes := 0
	for i := range keys {
		c.unproved, bytes = append(c.unproved, keys[i].Shard), bytes+len(keys[i].Key)+getBytes
	}
	c.awaitProofs()
	c.turn.Begin(bytes)
}

func (c *conn) answerHeld(read heldRead, keys []shard.Key) {
	name, reply := "get", replyValue
	if read.mget {
		name, reply = "mget", replyValues
	}
	c.request.MaxAge = c.view.plainAge()
	c.awaitSighting()
	switch c.reviewLogin(); {
	case c.login.access < auth.ReadOnly:
		c.fail(c.denial(name))
	case len(c.window.jobs) > 0 || c.held.usual*len(keys) > c.held.free || read.mget && !c.answerMGet(keys) || !read.mget && !c.readHeld(&keys[0]):
		c.startHeld(keys, reply)
	case read.mget:
	case len(c.response.Rows[0].Value) <= c.held.free: // It is sent at once, and so needs no accounting.
		c.out.stringValue(&c.response.Rows[0])
		c.flushIfFull()
		return
	case c.keepResponse():
		c.out.stringValue(&c.response.Rows[0])
	default:
		c.startHeld(keys, reply)
	}
	c.endCommand()
}

func (c *conn) startHeld(keys []shard.Key, reply func(*output, *result)) {
	a := make(args, 1, 2)
	for i := range keys {
		a = append(a, keys[i].Key)
	}
	c.startStep(reading(reply), a)
}

// readHeld reads one key into c.response, and reports whether that answer stands. A linearizable
// one does if it is what the key held at the shared instant.
func (c *conn) readHeld(key *shard.Key) bool {
	c.oneKey[0] = key.Key
	c.request.Verb, c.request.Shard, c.request.Keys, c.request.Queries = wire.Get, key.Shard, c.oneKey[:], nil
	if c.request.After, c.request.MaxAge = 0, c.view.plainAge(); !c.view.readOnly {
		c.view.arrival = c.shared.at
	}
	// The size is all that Request.Check could object to, and it would hash the key again.
	return len(key.Key) <= shard.MaxKeyBytes && c.server.backend.tryRead(&c.request, &c.view, &c.response, &c.scratch) &&
		(c.view.readOnly || !c.mayBeRecent(*key, &c.response.Rows[0], c.response.Position))
}

// answerMGet writes the whole reply, or reports false and writes nothing.
func (c *conn) answerMGet(keys []shard.Key) bool {
	var positions [maxHeldMGet]shard.Position
	var seen uint64 // A bit for each shard, which others share.
	start := len(c.out.buf)
	c.out.array(len(keys))
	for i := range keys {
		id, fits := keys[i].Shard, c.readHeld(&keys[i]) && len(c.out.buf)-start+len(c.response.Rows[0].Value) <= c.held.free
		if positions[i] = c.response.Position; fits && seen&(1<<(id%64)) != 0 { // A shard's keys are read at one position.
			fits = positions[i] == positions[slices.IndexFunc(keys, func(k shard.Key) bool { return k.Shard == id })]
		}
		switch seen |= 1 << (id % 64); {
		case !fits:
			c.out.buf = c.out.buf[:start]
			return false
		case c.response.Rows[0].Exists() && c.response.Rows[0].Type == shard.TypeString:
			c.out.bulk(c.response.Rows[0].Value)
		default:
			c.out.null('$')
		}
	}
	return true
}
