package resp

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/glob"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file keeps a connection to the terms of its token. Keys are judged where their names become stored keys, in
// databases.go, which every command of the engine's table passes. Any other command is refused to a confined token
// unless it is named here. See journal/services-apart.md.

// staysInside has the commands that name no key, or judge their keys as those of the table do.
var staysInside = strings.Fields(`hello auth quit reset ping echo readonly readwrite config info role slowlog command cluster wait waitaof
	asking multi exec discard watch unwatch time select flushdb keys scan dbsize eval evalsha eval_ro evalsha_ro
	unsubscribe sunsubscribe punsubscribe cs.get cs.mget cs.scan cs.read cs.write cs.changes cs.token cs.resume cs.tag cs.homes cs.order
	cs.set cs.del cs.incrby cs.expire cs.deltag cs.batch`)

// subcommandsInside is the same for commands whose other forms reach further.
var subcommandsInside = map[string][]string{
	"client": strings.Fields("id getname setname setinfo no-evict no-touch list kill info tracking caching getredir trackinginfo"),
	"script": strings.Fields("load exists show kill"),
}

// outside returns why a confined token may not run a command, whatever its keys, or nil.
func (c *conn) outside(cmd *handler, a args) *wire.Refusal {
	within := c.login.within
	if within == nil || cmd.onKeys != nil {
		return nil
	}
	var inside bool
	switch cmd.name {
	case "publish", "spublish":
		inside = within.HasChannel(a[1])
	case "subscribe", "ssubscribe":
		inside = c.ownsChannels(a[1:]) || len(a) == 2 && string(a[1]) == invalidationChannel
	case "psubscribe": // See mayListen.
		inside = true
	case "pubsub":
		inside = c.ownsChannels(a[2:])
	default:
		inside = slices.Contains(staysInside, cmd.name) || len(a) > 1 && a[1:2].name(subcommandsInside[cmd.name]...)
	}
	if !inside {
		return wire.ErrOutside(within)
	}
	return nil
}

func (c *conn) ownsChannels(names args) bool {
	return !slices.ContainsFunc(names, func(name []byte) bool { return !c.login.within.HasChannel(name) })
}

// mayUse returns why the token may not use some stored keys, or nil.
func (c *conn) mayUse(keys args) *wire.Refusal {
	within := c.login.within
	if within != nil && slices.ContainsFunc(keys, func(key []byte) bool { return !within.HasKey(key) }) {
		return wire.ErrOutside(within)
	}
	return nil
}

// mayApply is mayUse for an op that runs no command.
func (c *conn) mayApply(op *shard.Op) *wire.Refusal {
	within := c.login.within
	if op.Kind == shard.OpDeleteTag && !within.HasTag(op.Key) || op.Kind != shard.OpDeleteTag && !within.HasKey(op.Key) {
		return wire.ErrOutside(within)
	}
	return nil
}

// storeCall is stored for a call that may be a script's, or on all of a database.
func (c *conn) storeCall(call command.Call) (command.Call, *wire.Refusal) {
	var bad *wire.Refusal
	if call.Keys, bad = c.storedAnywhere(call.Keys); bad != nil {
		return call, bad
	}
	return call.Within(c.login.within)
}

// ownPattern returns the pattern by which the token lists keys. For it, all keys are its own.
func (c *conn) ownPattern(pattern []byte) []byte {
	if within := c.login.within; within != nil && string(pattern) == "*" {
		return append(glob.Escape([]byte(within.Prefix)), '*')
	}
	return pattern
}

// listingDenial returns why the token may not have a listing, or nil. A confined one may list its own keys in all shards.
func (c *conn) listingDenial(req *wire.Request) *wire.Refusal {
	within := c.login.within
	if within == nil {
		return c.login.rights.Denial(req)
	}
	if !bytes.HasPrefix(glob.Prefix(req.Listing.Pattern), append(within.Database.Prefix(), within.Prefix...)) || !within.HasKey(req.Listing.Prefix) && len(req.Listing.Prefix) > 0 {
		return wire.Refuse(wire.NoPerm, "this token may list only %s, so a pattern must start with that too", within.Keys())
	}
	return nil
}

// quotaPatience is how long a write waits for its token's quota. Stock clients take a delay better than an error.
const quotaPatience = time.Second

// spendQuota waits until a command's writes fit the token's quota, or else answers it with an error and reports false.
func (c *conn) spendQuota(p *ticket) bool {
	writes := 0
	for _, j := range p.jobs {
		writes += command.KeysWritten(&shard.Write{Ops: j.step.ops, Repeat: j.id != shard.RequestID{}})
		if j.transaction != nil {
			writes += j.transaction.forwards
		}
	}
	if writes == 0 {
		return true
	}
	patience := quotaPatience
	if p.laterPart { // If that were refused, each repeat of the command would spend the quota on its first part again.
		patience = math.MaxInt64
	}
	wait, excess := c.login.rights.Spend(writes, patience)
	if wait == 0 && excess == nil {
		return true
	}
	due := clock.Now().Add(min(wait, quotaPatience))
	c.settle()
	if excess == nil {
		c.pause()
		c.await(func() { _ = clock.Sleep(c.server.ctx, due.Sub(clock.Now())) })
		c.stamp()
		return true
	}
	c.fenceAll(fenceBehind(excess))
	(&result{refusal: excess}).deal(p.jobs)
	p.answer(&c.out)
	return false
}
