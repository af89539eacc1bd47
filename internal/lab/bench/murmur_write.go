package bench

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (m *murmur) write(s *source) {
	user := s.written(m.residents, func() int { return m.user(s, m.writeRanks) })
	switch share := s.rng.IntN(100); {
	case share < 60:
		m.writeInbox(s, user, share < 10)
	case share < 80:
		m.increment(s, user)
	case share < 95:
		s.put(m.newWrite(s, slotOf(user, settings), (*source).get, nil), settingsBytes, shard.Op{})
	default:
		m.swapProfile(s, user)
	}
}

// newWrite returns a call whose acknowledgement goes to acked, if that is not
// nil. Some writes are then read back at once, by the same session.
func (m *murmur) newWrite(s *source, key slot, readBack func(*source, *call), acked func(item, *wire.Response)) *call {
	c := s.newCall(key)
	s.anyWriter(c)
	again := s.rng.Float64() < readBackShare
	c.then = func(answer *wire.Response) {
		if acked != nil {
			acked(c.items[0], answer)
		}
		if again {
			own := &source{load: c.load, due: c.load.now()}
			read := own.newCall(key)
			read.client, read.session = c.client, c.session
			readBack(own, read)
		}
	}
	return c
}

// writeInbox deletes a recent row if asked to and there is one, or else adds a row.
func (m *murmur) writeInbox(s *source, user int, remove bool) {
	box := &m.inboxes[user]
	var number int
	if remove {
		number, remove = box.claim(s.rng.IntN(pageRows))
	}
	var op shard.Op
	if remove {
		op = shard.Op{Kind: shard.OpDelete, Key: m.rowKey(user, number)}
	} else {
		number = box.add(message{})
		op = m.putRow(user, number)
	}
	// The profile stands for the user: it names the shard, and is what a lag probe reads.
	s.change(m.newWrite(s, slotOf(user, profile), m.readPage, func(_ item, answer *wire.Response) {
		box.acked(number, answer.Position)
	}), op)
}

func (m *murmur) increment(s *source, user int) {
	m.increments[user].Add(1)
	c := m.newWrite(s, slotOf(user, unread), (*source).get, func(it item, answer *wire.Response) {
		results := answer.Outcome.Unpack().Results
		if len(results) != 1 {
			m.checker.fail("key %s: an increment has %d results", it.key, len(results))
			return
		}
		m.sawCount(it, uint64(results[0]), answer.Position, answer.Position)
	})
	s.change(c, shard.Op{Kind: shard.OpIncrement, Key: c.items[0].key, Number: 1})
}

// swapProfile compares and sets. Success shows that the expected version lasted
// until just before the new one.
func (m *murmur) swapProfile(s *source, user int) {
	expected := m.checker.newest(slotOf(user, profile))
	c := m.newWrite(s, slotOf(user, profile), (*source).get, func(it item, answer *wire.Response) {
		m.checker.learn(it, span{version: expected.version, until: answer.Position - 1, value: expected.value})
	})
	s.put(c, profileBytes(s.rng), shard.Op{If: shard.IfVersion, Version: expected.version})
}
