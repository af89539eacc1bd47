package command

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands of consumer groups, but for XREADGROUP.

// subcommand returns the first argument in lower case, if it is one of those whose arities are given.
func (r *Runner) subcommand(arities map[string]int) (string, *wire.Refusal) {
	name := string(AppendLower(nil, r.args[0][:min(len(r.args[0]), MaxQuotedBytes)]))
	switch arity, known := arities[name]; {
	case !known:
		return "", invalid("unknown subcommand '%.*s'. Try %s HELP.", MaxQuotedBytes, r.args[0], strings.ToUpper(r.command.Name))
	case !(&Command{Arity: arity}).takes(2 + len(r.args)):
		return "", ErrArity(r.command.Name + "|" + name)
	}
	return name, nil
}

func (r *Runner) errSubcommandSyntax() *wire.Refusal {
	return invalid("unknown subcommand or wrong number of arguments for '%s'. Try %s HELP.", r.args[0], strings.ToUpper(r.command.Name))
}

func (r *Runner) lackGroupOfKey(name []byte) {
	r.out.Failure(fmt.Sprintf("NOGROUP No such consumer group '%.*s' for key name '%s'", maxGroupBytes, name, shard.NameOf(r.keys[0])))
}

var groupArities = map[string]int{"create": -5, "setid": -5, "destroy": 4, "createconsumer": 5, "delconsumer": 5}

// manageGroup is XGROUP.
func manageGroup(r *Runner) *wire.Refusal {
	verb, bad := r.subcommand(groupArities)
	makesStream, read := false, int64(unknownRead)
	for rest := r.args[min(3, len(r.args)):]; len(rest) > 0 && bad == nil; rest = rest[1:] {
		var ok bool
		switch {
		case verb == "create" && Is(rest[0], "mkstream"):
			makesStream = true
		case len(rest) > 1 && Is(rest[0], "entriesread"):
			rest = rest[1:]
			if read, ok = ParseInteger(rest[0]); !ok {
				bad = ErrNotInteger
			} else if read < unknownRead {
				bad = invalid("value for ENTRIESREAD must be positive or -1")
			}
		default:
			bad = r.errSubcommandSyntax()
		}
	}
	if bad != nil {
		return bad
	}
	return r.withStream(func(s *stream) *wire.Refusal {
		switch g := s.group(r.args[1]); {
		case !s.exists && !makesStream:
			return invalid("The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option to create an empty stream automatically.")
		case verb == "create":
			return r.createGroup(s, g != nil, read)
		case verb == "destroy":
			if r.out.truth(g != nil); g != nil {
				g.destroy()
			}
		case g == nil:
			r.lackGroupOfKey(r.args[1])
		default:
			defer g.save()
			return r.changeGroup(g, verb, read)
		}
		return nil
	})
}

func (r *Runner) createGroup(s *stream, exists bool, read int64) (bad *wire.Refusal) {
	name, last := r.args[1], s.Last
	if !Is(r.args[2], "$") {
		last, bad = parseID(r.args[2], 0)
	}
	switch {
	case bad != nil:
		return bad
	case len(name) > maxGroupBytes:
		return wire.Refuse(wire.TooLarge, "a group's name has %d bytes; the limit is %d", len(name), maxGroupBytes)
	case exists:
		r.out.Failure("BUSYGROUP Consumer Group name already exists")
	default:
		s.create()
		s.groups++
		s.change(shard.PutElement, groupName(name), Group{Last: last, Read: read}.value())
		r.out.OK()
	}
	return nil
}

func (r *Runner) changeGroup(g *group, verb string, read int64) (bad *wire.Refusal) {
	switch word := r.args[2]; {
	case verb == "setid":
		last := g.stream.Last
		if !Is(word, "$") {
			last, bad = parseLooseID(word, 0)
		}
		if bad == nil {
			g.Last, g.Read = last, read
			r.out.OK()
		}
	case verb == "createconsumer":
		if bad = checkConsumer(word); bad == nil {
			r.out.truth(g.consumer(word) == nil)
			g.enrol(word)
		}
	case g.consumer(word) == nil:
		r.out.count(0)
	default:
		r.out.count(g.dismiss(g.consumer(word)))
	}
	return bad
}

// acknowledge is XACK.
func acknowledge(r *Runner) *wire.Refusal {
	return r.withStream(func(s *stream) *wire.Refusal {
		g := s.group(r.args[0])
		if g == nil {
			r.out.count(0)
			return nil
		}
		ids, bad := parseIDs(r.args[1:])
		before := g.Pending
		for _, id := range ids {
			if d := g.delivery(id); d != nil {
				g.settle(id, d)
			}
		}
		g.save()
		r.out.Integer(before - g.Pending)
		return bad
	})
}

// listPending is XPENDING.
func listPending(r *Runner) *wire.Refusal {
	words, idle, ok := r.args[1:], int64(0), true
	if len(words) == 0 {
		return r.withGroup(r.sumUpPending)
	}
	if len(words) >= 3 && len(words) <= 6 && Is(words[0], "idle") {
		idle, ok = ParseInteger(words[1])
		words = words[2:]
	}
	if !ok {
		return ErrNotInteger
	} else if len(words) < 3 || len(r.args) > 7 {
		return ErrSyntax
	}
	count, ok := parseCount(words[2], math.MinInt64)
	if !ok {
		return ErrNotInteger
	}
	ids, bad := parseIDRange(words[0], words[1])
	if bad != nil {
		return bad
	}
	return r.withGroup(func(g *group) *wire.Refusal {
		var of *consumer
		if len(words) > 3 {
			of = cmp.Or(g.consumer(words[3]), new(consumer))
		}
		now := r.tellTime()
		found := g.findPending(ids, of, count, func(d Delivery) bool { return idleAt(now, d.At) >= idle })
		r.out.Array(len(found))
		for _, p := range found {
			r.out.Array(4)
			r.out.id(p.id)
			r.out.bulk(p.Consumer)
			r.out.Integer(idleAt(now, p.At))
			r.out.Integer(p.Count)
		}
		return nil
	})
}

// idleAt allows for a copy whose clock is behind that of the primary.
func idleAt(now, since shard.WallTime) int64 { return int64(max(now-since, 0)) }

func (r *Runner) sumUpPending(g *group) *wire.Refusal {
	o := &r.out
	o.Array(4)
	if o.Integer(g.Pending); g.Pending <= 0 {
		o.Null('$')
		o.Null('$')
		o.Null('*')
		return nil
	}
	var last StreamID
	g.eachPending(allIDs, backward, 1, func(id StreamID, _ Delivery) bool {
		last = id
		return false
	})
	o.id(g.FirstPending)
	o.id(last)
	busy := slices.DeleteFunc(g.allConsumers(), func(c *consumer) bool { return c.Pending == 0 })
	o.Array(len(busy))
	for _, c := range busy {
		o.Array(2)
		o.bulk(c.name)
		o.Text(fmt.Sprint(c.Pending))
	}
	return nil
}

// claim is the options of XCLAIM or XAUTOCLAIM.
type claim struct {
	idle          int64
	now, at       shard.WallTime
	count         int64 // Of deliveries. If it is negative, they count on.
	force, justID bool
	last          StreamID
}

func (r *Runner) newClaim() (claim, *wire.Refusal) {
	idle, ok := ParseInteger(r.args[2])
	if !ok {
		return claim{}, invalid("Invalid min-idle-time argument for %s", strings.ToUpper(r.command.Name))
	}
	now := r.tellTime()
	return claim{idle: idle, now: now, at: now, count: -1}, checkConsumer(r.args[1])
}

// parse takes the options of XCLAIM.
func (c *claim) parse(words [][]byte) (bad *wire.Refusal) {
	for ; len(words) > 0 && bad == nil; words = words[1:] {
		switch word, more := words[0], len(words) > 1; {
		case Is(word, "force"):
			c.force = true
		case Is(word, "justid"):
			c.justID = true
		case more && Is(word, "lastid"):
			words = words[1:]
			c.last, bad = parseID(words[0], 0)
		case more && (Is(word, "idle") || Is(word, "time") || Is(word, "retrycount")):
			words = words[1:]
			switch n, ok := ParseInteger(words[0]); {
			case !ok:
				bad = invalid("Invalid %s option argument for XCLAIM", strings.ToUpper(string(word)))
			case Is(word, "idle"):
				c.at = c.now - shard.WallTime(n)
			case Is(word, "time"):
				c.at = shard.WallTime(n)
			default:
				c.count = n
			}
		default:
			bad = invalid("Unrecognized XCLAIM option '%.*s'", MaxQuotedBytes, word)
		}
	}
	if c.at < 0 || c.at > c.now {
		c.at = c.now
	}
	return bad
}

// take gives an entry to a consumer if the claim allows that, and then writes it. It ends the delivery of one that has been deleted.
func (c *claim) take(g *group, to *consumer, id StreamID, earlier *Delivery) (taken, deleted bool) {
	r, fields := g.stream.runner, g.stream.fields(id)
	switch {
	case fields == nil && earlier != nil:
		g.settle(id, earlier)
		return false, true
	case fields == nil, earlier == nil && !c.force, earlier != nil && idleAt(c.now, earlier.At) < c.idle:
		return false, false
	}
	count := int64(1)
	if earlier != nil {
		count = earlier.Count
	}
	if c.count >= 0 {
		count = c.count
	} else if !c.justID {
		count++
	}
	if c.justID {
		r.out.id(id)
	} else if r.holdEntry(fields) {
		r.out.entry(id, fields)
	}
	g.deliver(id, earlier, to, c.at, count)
	to.Active = c.now
	return true, false
}

// claimEntries is XCLAIM.
func claimEntries(r *Runner) *wire.Refusal {
	return r.withGroup(func(g *group) *wire.Refusal {
		c, bad := r.newClaim()
		var ids []StreamID
		for _, word := range r.args[3:] {
			id, isOption := parseID(word, 0)
			if isOption != nil {
				break
			}
			ids = append(ids, id)
		}
		if bad = cmp.Or(bad, c.parse(r.args[3+len(ids):])); bad != nil {
			return bad
		}
		if g.Last.before(c.last) {
			g.Last = c.last
		}
		to, start, claimed := g.enrol(r.args[1]), len(r.out.Buf), 0
		for _, id := range ids {
			if taken, _ := c.take(g, to, id, g.delivery(id)); taken {
				claimed++
			}
		}
		to.see(c.now, claimed > 0)
		r.out.headerAt(start, '*', claimed)
		return nil
	})
}

// claimIdleEntries is XAUTOCLAIM.
func claimIdleEntries(r *Runner) *wire.Refusal {
	const usualCount, looksPerClaim, mostCount = 100, 10, math.MaxInt64 / 16
	c, bad := r.newClaim()
	ids, badStart := parseIDRange(r.args[3], []byte("+"))
	count := usualCount
	bad = cmp.Or(bad, badStart)
	for rest := r.args[4:]; len(rest) > 0 && bad == nil; rest = rest[1:] {
		var ok bool
		switch {
		case len(rest) > 1 && Is(rest[0], "count"):
			rest = rest[1:]
			if count, ok = parseCount(rest[0], 1); !ok || count > mostCount {
				bad = invalid("COUNT must be > 0")
			}
		case Is(rest[0], "justid"):
			c.justID = true
		default:
			bad = ErrSyntax
		}
	}
	if bad != nil {
		return bad
	}
	return r.withGroup(func(g *group) *wire.Refusal {
		count = min(count, mostEntriesAtOnce/looksPerClaim)
		r.claimAmong(g, &c, g.findPending(ids, nil, looksPerClaim*count+1, nil), looksPerClaim*count, count)
		return nil
	})
}

// claimAmong looks at up to so many deliveries until it has dealt with count, and replies as XAUTOCLAIM does.
func (r *Runner) claimAmong(g *group, c *claim, found []pending, looks, count int) {
	var deleted []StreamID
	to, start, claimed := g.enrol(r.args[1]), len(r.out.Buf), 0
	for ; len(found) > 0 && looks > 0 && claimed+len(deleted) < count && len(r.out.Buf)-start < partBytes; found, looks = found[1:], looks-1 {
		if taken, gone := c.take(g, to, found[0].id, &found[0].Delivery); taken {
			claimed++
		} else if gone {
			deleted = append(deleted, found[0].id)
		}
	}
	to.see(c.now, claimed > 0)
	r.out.headerAt(start, '*', claimed)
	var head reply
	var cursor StreamID
	if len(found) > 0 {
		cursor = found[0].id
	}
	head.Array(3)
	head.id(cursor)
	r.out.Buf = slices.Insert(r.out.Buf, start, head.Buf...)
	r.out.Array(len(deleted))
	for _, id := range deleted {
		r.out.id(id)
	}
}

// seenPrecision is how old a consumer's Seen may grow while it gets nothing. So one that waits logs next to nothing.
const seenPrecision shard.WallTime = 10_000

func (c *consumer) see(now shard.WallTime, served bool) {
	if served || now-c.Seen >= seenPrecision {
		c.Seen = now
	}
}
