package command

import (
	"math"

	"github.com/cascade-kv/cascade/internal/wire"
)

var infoArities = map[string]int{"stream": -3, "groups": 3, "consumers": 4}

// describeStream is XINFO.
func describeStream(r *Runner) *wire.Refusal {
	subject, bad := r.subcommand(infoArities)
	if bad != nil {
		return bad
	}
	return r.withStream(func(s *stream) *wire.Refusal {
		switch {
		case !s.exists:
			return invalid("no such key")
		case subject == "stream" && len(r.args) == 1:
			r.describeBriefly(s)
		case subject == "stream":
			return r.describeFully(s)
		case subject == "groups":
			r.describeGroups(s)
		case s.group(r.args[1]) == nil:
			r.lackGroupOfKey(r.args[1])
		default:
			r.describeConsumers(s.group(r.args[1]))
		}
		return nil
	})
}

func (o *reply) number(name string, n int64) {
	o.Text(name)
	o.Integer(n)
}

func (o *reply) numberIf(name string, n int64, known bool) {
	if o.Text(name); known {
		o.Integer(n)
	} else {
		o.Null('$')
	}
}

func (o *reply) namedID(name string, id StreamID) {
	o.Text(name)
	o.id(id)
}

// streamFacts starts a map that has so many further pairs. Cascade has no radix tree, but clients expect its counts.
func (o *reply) streamFacts(s *stream, further int) {
	o.Map(7 + further)
	o.number("length", int64(s.length))
	o.number("radix-tree-keys", 0)
	o.number("radix-tree-nodes", 0)
	o.namedID("last-generated-id", s.Last)
	o.namedID("max-deleted-entry-id", s.GreatestDeleted)
	o.number("entries-added", s.Added)
	o.namedID("recorded-first-entry-id", s.first)
}

func (o *reply) groupProgress(g *group) {
	o.namedID("last-delivered-id", g.Last)
	o.numberIf("entries-read", g.Read, g.Read != unknownRead)
	lag, known := g.lag()
	o.numberIf("lag", lag, known)
}

func (r *Runner) describeBriefly(s *stream) {
	o := &r.out
	o.streamFacts(s, 3)
	o.number("groups", int64(s.groups))
	for i, name := range [...]string{"first-entry", "last-entry"} {
		o.Text(name)
		start := len(o.Buf)
		s.each(allIDs, i == 1, 1, func(id StreamID, fields []byte) bool {
			o.entry(id, fields)
			return false
		})
		if len(o.Buf) == start {
			o.Null('$')
		}
	}
}

func (r *Runner) describeGroups(s *stream) {
	o, groups := &r.out, s.allGroups()
	o.Array(len(groups))
	for _, g := range groups {
		o.Map(6)
		o.Text("name")
		o.bulk(g.name)
		o.number("consumers", g.Consumers)
		o.number("pending", g.Pending)
		o.groupProgress(g)
	}
}

func (r *Runner) describeConsumers(g *group) {
	if g == nil { // The request has stopped.
		return
	}
	o, consumers, now := &r.out, g.allConsumers(), r.tellTime()
	o.Array(len(consumers))
	for _, c := range consumers {
		inactive := int64(-1)
		if c.Active >= 0 {
			inactive = idleAt(now, c.Active)
		}
		o.Map(4)
		o.Text("name")
		o.bulk(c.name)
		o.number("pending", c.Pending)
		o.number("idle", idleAt(now, c.Seen))
		o.number("inactive", inactive)
	}
}

func (r *Runner) describeFully(s *stream) *wire.Refusal {
	const usualCount = 10
	words, count := r.args[1:], usualCount
	if !Is(words[0], "full") || len(words) != 1 && (len(words) != 3 || !Is(words[1], "count")) {
		return r.errSubcommandSyntax()
	}
	if len(words) == 3 {
		switch n, ok := ParseInteger(words[2]); {
		case !ok:
			return ErrNotInteger
		case n == 0:
			count = math.MaxInt
		case n > 0:
			count = int(n)
		}
	}
	o := &r.out
	o.streamFacts(s, 2)
	o.Text("entries")
	s.writeEntries(allIDs, forward, count, nil)
	o.Text("groups")
	groups := s.allGroups()
	o.Array(len(groups))
	for _, g := range groups {
		o.Map(7)
		o.Text("name")
		o.bulk(g.name)
		o.groupProgress(g)
		o.deliveries(g.Pending, g.findPending(allIDs, nil, count, nil), true)
		o.Text("consumers")
		consumers := g.allConsumers()
		o.Array(len(consumers))
		for _, c := range consumers {
			o.Map(5)
			o.Text("name")
			o.bulk(c.name)
			o.number("seen-time", int64(c.Seen))
			o.number("active-time", int64(c.Active))
			o.deliveries(c.Pending, g.findPending(allIDs, c, count, nil), false)
		}
	}
	return nil
}

// deliveries writes two pairs of a map.
func (o *reply) deliveries(total int64, some []pending, withConsumers bool) {
	o.number("pel-count", total)
	o.Text("pending")
	o.Array(len(some))
	for _, p := range some {
		if withConsumers {
			o.Array(4)
			o.id(p.id)
			o.bulk(p.Consumer)
		} else {
			o.Array(3)
			o.id(p.id)
		}
		o.Integer(int64(p.At))
		o.Integer(p.Count)
	}
}
