package command

import (
	"math"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has XREAD and XREADGROUP. Their arguments are the options, the word STREAMS, and an id for each key.

// Their callers read on from what they get. So in place of a refusal, a reply ends soon after partBytes, or has
// mostEntriesAtOnce. With one more entry, that fits the reply of a write.
const partBytes, mostEntriesAtOnce = 256 << 10, 5000

// streamRead is the options.
type streamRead struct {
	count           int
	blocks          bool
	timeout         time.Duration
	grouped, noAck  bool
	group, consumer []byte
}

// parse returns the words behind STREAMS.
func (o *streamRead) parse(name string, words [][]byte) (rest [][]byte, _ *wire.Refusal) {
	for o.count = math.MaxInt; len(words) > 0; words = words[1:] {
		switch word, more := words[0], len(words)-1; {
		case more > 0 && Is(word, "streams"):
			return words[1:], nil
		case more > 0 && Is(word, "count"):
			words = words[1:]
			if n, ok := ParseInteger(words[0]); !ok {
				return nil, ErrNotInteger
			} else if o.count = int(n); n <= 0 {
				o.count = math.MaxInt
			}
		case more > 0 && Is(word, "block"):
			words = words[1:]
			n, ok := ParseInteger(words[0])
			if !ok {
				return nil, invalid("timeout is not an integer or out of range")
			} else if n < 0 {
				return nil, errNegativeTimeout
			}
			o.blocks, o.timeout = true, time.Duration(min(n, longestWait.Milliseconds()))*time.Millisecond
		case name == "xread" && more > 1 && Is(word, "group"):
			return nil, invalid("The GROUP option is only supported by XREADGROUP. You called XREAD instead.")
		case name == "xread" && Is(word, "noack"):
			return nil, invalid("The NOACK option is only supported by XREADGROUP. You called XREAD instead.")
		case more > 1 && Is(word, "group"):
			o.grouped, o.group, o.consumer, words = true, words[1], words[2], words[2:]
		case Is(word, "noack"):
			o.noAck = true
		default:
			return nil, ErrSyntax
		}
	}
	return nil, ErrSyntax
}

func (c *Command) splitStreams(words [][]byte) (Call, *wire.Refusal) {
	var o streamRead
	rest, bad := o.parse(c.Name, words)
	switch newest := map[bool]string{false: "$", true: ">"}[c.Has(Writes)]; {
	case bad != nil:
		return Call{}, bad
	case len(rest)%2 != 0:
		return Call{}, invalid("Unbalanced '%s' list of streams: for each stream key an ID or '%s' must be specified.", c.Name, newest)
	case c.Has(Writes) && !o.grouped:
		return Call{}, invalid("Missing GROUP option for XREADGROUP")
	}
	return Call{c, rest[:len(rest)/2], slices.Concat(words[:len(words)-len(rest)], rest[len(rest)/2:])}, nil
}

// streamRead returns the options of a call with StreamKeys, and its ids.
func (c Call) streamRead() (o streamRead, ids [][]byte, bad *wire.Refusal) {
	if ids, bad = o.parse(c.Name, c.Arguments); bad == nil && (len(ids) != len(c.Keys) || o.grouped != c.Has(Writes)) {
		bad = ErrSyntax
	}
	return o, ids, bad
}

// readStreams is XREAD or XREADGROUP.
func readStreams(r *Runner) *wire.Refusal {
	o, ids, bad := Call{r.command, r.keys, r.args}.streamRead()
	for i := 0; i < len(ids) && bad == nil; i++ {
		var s *stream
		if s, bad = r.openStream(r.keys[i]); bad != nil || !r.visit() {
			return bad
		}
		if o.grouped && s.group(o.group) == nil {
			r.lackGroup(s.key, o.group, " in XREADGROUP with GROUP option")
			return nil
		}
		bad = o.checkID(ids[i])
	}
	if bad != nil {
		return bad
	}
	start, served := len(r.out.Buf), 0
	for i, id := range ids {
		s, _ := r.openStream(r.keys[i]) // An earlier key may be the same.
		before := len(r.out.Buf)
		if r.out.Dialect == shard.RESP2 {
			r.out.Array(2)
		}
		r.out.bulk(shard.NameOf(s.key))
		if o.read(s, id, before-start) {
			served++
		} else {
			r.out.Buf = r.out.Buf[:before]
		}
		s.save()
	}
	switch {
	case served == 0:
		r.out.Null('*')
	case r.out.Dialect == shard.RESP2:
		r.out.headerAt(start, '*', served)
	default:
		r.out.headerAt(start, '%', served)
	}
	return nil
}

func isRelative(id []byte) bool { return Is(id, "$") || Is(id, "+") }

// resolve returns the id after which a read starts.
func (s *stream) resolve(word []byte) StreamID {
	if !isRelative(word) {
		id, _ := parseID(word, 0)
		return id
	}
	if Is(word, "+") && s.length > 0 {
		return s.Last.previous()
	}
	return s.Last
}

func (o *streamRead) checkID(word []byte) (bad *wire.Refusal) {
	switch special := isRelative(word); {
	case special && o.grouped:
		return invalid("The %s ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer by specifying a proper ID, "+
			"or use the > ID to get new messages. The %[1]s ID would just return an empty result set.", word)
	case Is(word, ">") && !o.grouped:
		return invalid("The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	case !special && !Is(word, ">"):
		_, bad = parseID(word, 0)
	}
	if bad == nil {
		bad = checkConsumer(o.consumer)
	}
	return bad
}

// read writes one stream's entries, given the bytes that the reply has already. It reports whether the stream belongs in the reply.
func (o *streamRead) read(s *stream, word []byte, used int) bool {
	if used >= partBytes {
		return false
	}
	var given []StreamID
	gave := func(id StreamID, bytes int) bool {
		if used >= partBytes {
			return false
		}
		given, used = append(given, id), used+bytes+entryOverhead
		return true
	}
	after, count := s.resolve(word), min(o.count, mostEntriesAtOnce)
	if !o.grouped {
		return s.writeEntries(idsAfter(after), forward, count, gave) > 0
	}
	g := s.group(o.group)
	if g == nil { // The request has stopped.
		return false
	}
	defer g.save()
	to, now := g.enrol(o.consumer), s.runner.tellTime()
	if !Is(word, ">") {
		to.see(now, g.deliverAgain(to, idsAfter(after), count, now) > 0)
		return true
	}
	s.writeEntries(idsAfter(g.Last), forward, count, gave)
	for _, id := range given {
		if g.advance(id); !o.noAck {
			g.deliver(id, g.delivery(id), to, now, 1)
			to.Active = now
		}
	}
	to.see(now, len(given) > 0)
	return len(given) > 0
}

// deliverAgain writes the entries that a consumer has pending, and returns their number.
func (g *group) deliverAgain(to *consumer, ids idRange, count int, now shard.WallTime) (written int) {
	r, start := g.stream.runner, len(g.stream.runner.out.Buf)
	for _, p := range g.findPending(ids, to, count, nil) {
		fields := g.stream.fields(p.id)
		if len(r.out.Buf)-start >= partBytes || !r.holdEntry(fields) {
			break
		}
		if r.out.entry(p.id, fields); fields != nil {
			g.deliver(p.id, &p.Delivery, to, now, p.Count+1)
		}
		written++
	}
	r.out.headerAt(start, '*', written)
	return written
}

// pinIDs takes the keys and arguments of an XREAD, and replies with the ids that its $ and + stand for now.
func pinIDs(r *Runner) *wire.Refusal {
	_, ids, bad := Call{r.command, r.keys, r.args}.streamRead()
	if bad != nil {
		return bad
	}
	r.out.Array(len(ids))
	for i, word := range ids {
		if s, _ := r.openStream(r.keys[i]); isRelative(word) {
			r.out.id(s.resolve(word))
		} else {
			r.out.bulk(word)
		}
	}
	return nil
}

// Pinning returns the query that must come before the first try of a call that may wait, if it needs one. A later try
// of XREAD would otherwise take its $ for the very entry that it has waited for.
func (c Call) Pinning() (query Call, needed bool) {
	if c.Name != "xread" {
		return Call{}, false
	}
	return Call{byName["cs.xpin"], c.Keys, c.Arguments}, slices.ContainsFunc(c.Arguments[len(c.Arguments)-len(c.Keys):], isRelative)
}

// Pinned takes the reply to that query.
func (c Call) Pinned(reply []byte) Call {
	c.Arguments = slices.Concat(c.Arguments[:len(c.Arguments)-len(c.Keys)], Texts(slices.Clone(reply)))
	return c
}
