package rdb

import (
	"strconv"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

func (r *reader) isStream(e encoding) bool {
	return e == stream1 || e == stream2 || e == stream3 || r.version < firstOfValkey && (e == redisStream4 || e == redisStream5)
}

// streamMembers leaves out what Redis 8 keeps of producers, to drop their duplicates. Cascade has no such option.
func (r *reader) streamMembers(e encoding, take func(command.Member)) {
	r.repeat(func() {
		if base, words := r.string(), r.unpack(listpack); len(base) == command.StreamIDBytes {
			r.streamEntries(command.StoredStreamID(base), words, take)
		} else {
			r.fail(ErrDamaged)
		}
	})
	state := command.StreamState{Added: int64(r.length()), Last: r.streamID()}
	if e >= stream2 {
		r.streamID() // That of the first entry.
		state.GreatestDeleted, state.Added = r.streamID(), int64(r.length())
	}
	take(state.Member())
	r.repeat(func() { r.streamGroup(e, take) })
	if e >= redisStream4 {
		r.skipLengths(2)
		r.repeat(func() {
			r.skipStrings(1)
			r.repeat(func() { r.skipStrings(1); r.skipLengths(2) })
		})
		r.skipLengths(2)
	}
}

func (r *reader) streamID() command.StreamID {
	return command.StreamID{Time: r.length(), Sequence: r.length()}
}

func (r *reader) storedStreamID() command.StreamID {
	if stored := r.bytes(command.StreamIDBytes); len(stored) == command.StreamIDBytes {
		return command.StoredStreamID(stored)
	}
	return command.StreamID{}
}

// streamEntries takes the words of one node. They start with two counts and some names of fields, which each entry may share.
func (r *reader) streamEntries(base command.StreamID, words [][]byte, take func(command.Member)) {
	const deleted, sharesNames = 1, 2
	cut := func(n int64) (some [][]byte) {
		if n < 0 || n > int64(len(words)) {
			r.fail(ErrDamaged)
			return nil
		}
		some, words = words[:n], words[n:]
		return some
	}
	number := func() (n int64) {
		for _, word := range cut(1) {
			var err error
			if n, err = strconv.ParseInt(string(word), 10, 64); err != nil {
				r.fail(ErrDamaged)
			}
		}
		return n
	}
	cut(2)
	names := cut(number())
	for cut(1); len(words) > 0 && r.err == nil; cut(1) {
		flags := number()
		id := command.StreamID{Time: base.Time + uint64(number()), Sequence: base.Sequence + uint64(number())}
		var fields [][]byte
		if flags&sharesNames == 0 {
			fields = cut(2 * number())
		} else {
			for i, value := range cut(int64(len(names))) {
				fields = append(fields, names[i], value)
			}
		}
		if flags&deleted == 0 {
			take(command.EntryMember(id, fields))
		}
	}
}

func (r *reader) streamGroup(e encoding, take func(command.Member)) {
	name, g := r.string(), command.Group{Last: r.streamID(), Read: -1}
	if e >= stream2 {
		g.Read = int64(r.length())
	}
	var ids []command.StreamID // They come in order.
	deliveries := map[command.StreamID]command.Delivery{}
	r.repeat(func() {
		id := r.storedStreamID()
		ids, deliveries[id] = append(ids, id), command.Delivery{At: shard.WallTime(r.integer(timeBytes)), Count: int64(r.length())}
	})
	r.repeat(func() {
		consumer, c := r.string(), command.Consumer{Seen: shard.WallTime(r.integer(timeBytes))}
		if c.Active = c.Seen; e >= stream3 {
			c.Active = shard.WallTime(r.integer(timeBytes))
		}
		r.repeat(func() {
			id := r.storedStreamID()
			d := deliveries[id]
			d.Consumer = consumer
			deliveries[id] = d
			c.Pending++
		})
		g.Consumers++
		take(c.Member(name, consumer))
	})
	if e >= redisStream5 { // Those that were handed back, and so have no consumer.
		r.repeat(func() { r.skip(command.StreamIDBytes) })
	}
	for _, id := range ids {
		take(deliveries[id].Member(name, id))
	}
	if g.Pending = int64(len(ids)); g.Pending > 0 {
		g.FirstPending = ids[0]
	}
	take(g.Member(name))
}
