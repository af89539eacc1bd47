package resp

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// csChanges is CS.CHANGES (SHARD n | TAG tag | DB n) AFTER position [MAXAGE ms] [LOCAL].
func (c *conn) csChanges(a args) {
	shards := c.server.opts.Shards
	req := wire.Request{Verb: wire.Follow}
	options, bad := c.parseReadOptions(a[3:], nil)
	switch n, isNumber := parseInt(a[2]); {
	case bad != nil:
	case !is(a[3], "after"):
		bad = invalid("syntax error: AFTER must follow the shard or tag")
	case is(a[1], "shard") && isNumber && n >= 0 && n < int64(shards):
		req.Shard = shard.ID(n)
	case is(a[1], "db") && isNumber && n > 0 && n < shard.Databases:
		req.Tag = shard.Database(n).Tag()
		req.Shard = shard.OfTag(req.Tag, shards)
	case is(a[1], "tag") && c.database != 0:
		bad = invalid("only database 0 has feeds by tag; follow this one with DB %d", c.database)
	case is(a[1], "tag"):
		req.Tag, bad = parseTag(a[2])
		req.Shard = shard.OfTag(req.Tag, shards)
	default:
		bad = invalid("name a TAG, a SHARD from 0 to %d, or a DB from 1 to %d", shards-1, shard.Databases-1)
	}
	if bad = cmp.Or(bad, c.login.rights.Denial(&req)); bad != nil {
		c.fail(bad)
		return
	}
	tag, within := bytes.Clone(req.Tag), c.login.within
	if req.Tag = tag; c.login.writing && !options.local {
		c.awaitOwnWrites(req.Shard, options.after)
	}
	c.request = req
	c.excusePoll()
	c.startRead(options, func(o *output, r *result) { replyChanges(o, r, tag, within) })
	c.settle() // It may wait a second, so several must not add up before any is answered.
	c.flush()
}

// awaitOwnWrites lets the copy that will give a page of changes catch up with the writes just before it. A page
// may end anywhere, so one follows even if this read fails.
func (c *conn) awaitOwnWrites(id shard.ID, after shard.Position) {
	c.settle()
	b := c.server.backend
	if c.done || b.session.After(id) <= max(after, b.local.Applied(id)) {
		return
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, b.timeout/4)
	defer cancel()
	req := wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{shard.KeyIn(id, b.shards)}, MaxAge: shard.MaxAge}
	c.pause()
	c.await(func() { b.read(ctx, &req, &c.view, false) })
}

// parseTag takes a tag with or without its braces.
func parseTag(word []byte) ([]byte, *wire.Refusal) {
	tag := word
	if inner := shard.Tag(word); inner != nil && len(inner)+2 == len(word) {
		tag = inner
	}
	switch {
	case len(tag) > shard.MaxKeyBytes:
		return nil, wire.Refuse(wire.TooLarge, "a tag has %d bytes; the limit is %d", len(tag), shard.MaxKeyBytes)
	case len(tag) == 0 || bytes.IndexByte(tag, '}') >= 0:
		return nil, invalid("a tag is what stands between a key's braces, and is not empty")
	}
	return tag, nil
}

// members writes what a change did to a collection: its type and size, whether all of its
// members follow, those that were stored, and those that were removed. If a stored field has a lifetime, all their deadlines follow.
func (o *output) members(change *command.Change) {
	timed := slices.ContainsFunc(change.Members, command.Member.HasLifetime)
	if timed {
		o.Array(6)
	} else {
		o.Array(5)
	}
	o.Text(change.Type.String())
	o.Integer(int64(change.Size))
	if change.Whole {
		o.Text("whole")
	} else {
		o.Text("part")
	}
	o.Array(2 * len(change.Members))
	for _, m := range change.Members {
		if o.Bulk(m.Name); change.Type == shard.TypeSortedSet {
			m.Value = command.AppendScore(nil, m.Score)
		}
		o.Bulk(m.Value)
	}
	o.Array(len(change.Removed))
	for _, name := range change.Removed {
		o.Bulk(name)
	}
	if timed {
		o.Array(len(change.Members))
		for _, m := range change.Members {
			o.Integer(int64(m.ExpiresAt))
		}
	}
}

func replyChanges(o *output, r *result, tag []byte, within *shard.Confinement) {
	changes, count := o.inner(), 0
	for _, entry := range within.Narrow(r.entries) {
		for effect := range command.Changes(entry) {
			if !effect.Under(tag) {
				continue
			}
			count++
			database, name := effect.Place()
			changes.Array(5 + int(min(database, 1)))
			changes.Integer(int64(entry.Position))
			changes.Text(effect.Word())
			changes.Bulk(name)
			switch {
			case effect.Type.IsCollection():
				changes.members(&effect)
			case effect.Kind == shard.Put:
				changes.Bulk(effect.Value)
			default:
				changes.Null('$')
			}
			changes.Integer(int64(effect.ExpiresAt))
			if database != 0 {
				changes.Integer(int64(database))
			}
		}
	}
	o.Array(3)
	o.Array(count)
	o.Buf = append(o.Buf, changes.Buf...)
	o.place(r.shard, r.position)
}
