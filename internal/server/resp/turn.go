package resp

import (
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// A turn answers the reads at the start of some connections' input together. They share a ping (R6) or a round of
// proofs, their rows are looked up side by side, and a gateway asks for each shard's keys in one request.
//
//   - held.go takes the reads from the input.
//   - owncopy.go finds their rows on a node, and fetch.go on a gateway.
//   - This file keeps the rows in their session, and words the replies. readorder.go places the linearizable ones.
//   - ready.go makes a turn of the idle connections that have new input. A connection that is in the middle of
//     a batch takes a turn by itself, on its own goroutine.
//
// A turn only succeeds, and allocates nothing. A read that it cannot answer stays in the input,
// and is then dispatched as any other command is. See journal/one-way-to-serve.md.

// keptTurnBytes is the largest buffer that a turn keeps for its next use.
const keptTurnBytes = 64 << 10

// turn is for one goroutine at a time.
type turn struct {
	server  *Server
	members []member
	reads   []heldRead
	keys    []shard.Key
	queries []byte        // The bytes of the reads' queries.
	pages   []shard.Range // Those of the reads of pages.

	linearizable bool // Otherwise its reads are quick.
	// alone says that it runs on the goroutine of its only member. It may then wait for the disk.
	alone   bool
	arrival shard.Instant
	place   admit.Turn

	// These are for ready.go.
	waiting  []*conn
	admitted int // Of those.
	unsent   int // The first member that sendReplies has not come to.

	// These are what was found for the read in hand.
	rows      []shard.Row
	positions []shard.Position // One for each key.
	values    []byte
	result    result

	seen     []seenShard // By shard.
	numbered uint64      // Counts members and reads, from one use of the turn to the next.

	names   nameCache
	ownCopy ownCopy
	fetch   fetch

	serveAll, passOn func() // These are serve and goOn, for other goroutines.
}

// member is one connection of a turn.
type member struct {
	*conn
	reads    []heldRead // Set once the turn has all its members.
	first, n int        // The same, as places in the turn's.
	keys     int
	whole    bool // Its reads are all of its input.

	number       uint64
	answered     int  // Its first reads, whose replies have been written.
	answeredKeys int  // Theirs, before any was taken back.
	repliesStart int  // In its output.
	failed       bool // Another turn would not answer its next read either.
	released     bool // The turn has let it go.
}

// seenShard is what a turn knows of a shard.
type seenShard struct {
	// position is the last that it has shown, to the member and for the read with these numbers.
	position     shard.Position
	member, read uint64
	// freshAt is the least age at which its copy was found fresh, in the turn whose first member had the number freshIn.
	freshAt time.Duration
	freshIn uint64
}

func (s *Server) spareTurns(alone bool) *sync.Pool {
	if alone {
		return &s.loneTurns
	}
	return &s.sharedTurns
}

func (s *Server) takeTurn(alone bool) *turn {
	t, ok := s.spareTurns(alone).Get().(*turn)
	if !ok {
		t = &turn{server: s, place: s.line.Turn(), seen: make([]seenShard, s.opts.Shards)}
		t.serveAll, t.passOn = t.serve, t.goOn
		if s.opts.NewCache != nil {
			t.ownCopy.cache = s.opts.NewCache()
		}
	}
	t.alone = alone
	return t
}

// empty lets go of the members and their input.
func (t *turn) empty() {
	t.members, t.reads, t.keys, t.pages = emptied(t.members), emptied(t.reads), emptied(t.keys), emptied(t.pages)
	t.queries, t.unsent = reusable(t.queries), 0
}

// end keeps the turn for another use.
func (t *turn) end() {
	t.empty()
	t.waiting, t.admitted = emptied(t.waiting), 0
	t.rows, t.values, t.result = emptied(t.rows), reusable(t.values), result{}
	t.names.parser.args = emptied(t.names.parser.args[:cap(t.names.parser.args)])
	t.ownCopy.end()
	t.server.spareTurns(t.alone).Put(t)
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

func reusable(buf []byte) []byte {
	if cap(buf) > keptTurnBytes {
		return nil
	}
	return buf[:0]
}

// run writes the replies that it can, and moves each member's input past their commands.
func (t *turn) run() {
	for i := range t.members {
		m := &t.members[i]
		t.numbered++
		m.reads, m.number = t.reads[m.first:][:m.n], t.numbered
	}
	switch {
	case t.linearizable:
		t.readAtOneInstant()
	case t.server.opts.Gateway:
		t.fetchAll()
	default:
		t.readQuickly()
	}
}

// wait makes a call that waits for another node. A lone member's earlier replies can leave meanwhile.
func (t *turn) wait(call func()) {
	t.place.End()
	if !t.alone {
		call()
		return
	}
	c := t.members[0].conn
	c.pause()
	c.await(call)
}

// answer writes the replies to a member's first reads. find puts a read's rows and their positions in the turn, or reports false.
func (t *turn) answer(m *member, find func(*member, *heldRead) bool) {
	m.repliesStart = len(m.out.Buf) // Only now, since earlier replies may have left while the turn waited.
	spill := m.out.Spill
	m.out.Spill = nil // No reply may leave before it has been judged.
	for i := range m.reads {
		r := &m.reads[i]
		if !t.answerRead(m, r, find) {
			break
		}
		r.replyEnd, m.answered = len(m.out.Buf), i+1
		m.answeredKeys += r.keys
		if r.replyEnd >= m.held.free {
			break
		}
	}
	m.out.Spill = spill
	if m.answeredKeys > 0 {
		m.held.usual, m.held.known = (len(m.out.Buf)-m.repliesStart)/m.answeredKeys, true
	}
}

// answerRead writes one reply, or reports false.
func (t *turn) answerRead(m *member, r *heldRead, find func(*member, *heldRead) bool) bool {
	t.rows, t.positions, t.values = t.rows[:0], t.positions[:0], t.values[:0]
	t.ownCopy.lent, t.ownCopy.lentAnswer = nil, nil
	if !find(m, r) || !t.inOrder(m, r) {
		m.failed = t.alone || t.server.opts.Gateway // Otherwise the read may only have needed the disk.
		return false
	}
	start := len(m.out.Buf)
	if t.linearizable && !t.takeAtInstant(m, r) || !t.word(m, r) {
		return false
	}
	if t.keepLent(r) {
		return true
	}
	m.out.Buf = m.out.Buf[:start]
	return t.answerRead(m, r, t.findLocked)
}

func (t *turn) keysOf(r *heldRead) []shard.Key { return t.keys[r.first:][:r.keys] }

// isSpread reports that a read's keys lie in several shards.
func (t *turn) isSpread(r *heldRead) bool {
	keys := t.keysOf(r)
	return slices.ContainsFunc(keys, func(k shard.Key) bool { return k.Shard != keys[0].Shard })
}

// inOrder reports that what was found may be shown next, and then puts it in the session (R3). A command reads each
// shard at one position, and a connection never goes back. A row must also be as new as the session now is,
// or a write could have overtaken it. A gateway's requests have named the session, which is enough within a shard.
func (t *turn) inOrder(m *member, r *heldRead) bool {
	b := t.server.backend
	heedsSession := !b.gateway || m.order == acrossShards && m.answered > 0
	t.numbered++
	for i, key := range t.keysOf(r) {
		position, seen := t.positions[i], &t.seen[key.Shard]
		if seen.read == t.numbered {
			if position != seen.position {
				return false
			}
			continue
		}
		least := r.after
		if seen.member == m.number {
			least = max(least, seen.position)
		}
		if heedsSession {
			least, _ = b.raised(key.Shard, least, 0, &m.view)
		}
		if position < least {
			return false
		}
		seen.position, seen.member, seen.read = position, m.number, t.numbered
		b.session.Observe(key.Shard, position)
	}
	return true
}

// word writes the reply to the read in hand, or reports false.
func (t *turn) word(m *member, r *heldRead) bool {
	switch keys := t.keysOf(r); {
	case r.planned != nil:
		found := command.Found{Rows: t.rows}
		if r.timed && t.rows[0].ExpiresAt != 0 {
			var known bool
			if found.Now, known = t.server.ownTime(); !known {
				m.failed = true
				return false
			}
		}
		r.planned(&m.out.Writer, found)
	case r.byKey:
		m.out.Array(len(keys))
		for i := range keys {
			t.result = result{shard: keys[i].Shard, position: t.positions[i], rows: t.rows[i:][:1]}
			r.reply(&m.out, &t.result)
		}
	default:
		t.result.shard, t.result.position, t.result.rows = keys[0].Shard, t.positions[0], t.rows
		r.reply(&m.out, &t.result)
	}
	return true
}

// retract takes back a member's replies from one on.
func (m *member) retract(from int) {
	end := m.repliesStart
	if from > 0 {
		end = m.reads[from-1].replyEnd
	}
	m.out.Buf, m.answered, m.failed = m.out.Buf[:end], from, true
}

// takeAnswered moves the member's input past the commands that have their replies. A token that
// was withdrawn while the turn waited gets none.
func (m *member) takeAnswered() {
	if !m.loginHolds() {
		m.retract(0)
	}
	if m.answered > 0 {
		used := m.reads[m.answered-1].end - m.stream.start
		m.stream.start += used
		m.batchCommands += m.answered
		m.countHeld(m.reads[:m.answered])
		m.workedBytes += used
		m.parser.scanned = 0 // The first of them may have come in pieces.
	}
	if m.failed {
		m.unheld, m.holdKeys = m.stream.cursor(), max(leastHeldKeys, m.answered)
	} else {
		m.holdKeys = min(holdGrowth*m.holdKeys, maxHeldKeys)
	}
}

// answerHeld takes a turn for the reads at the start of the input, and reports whether it has answered any.
func (c *conn) answerHeld() bool {
	t := c.server.takeTurn(true)
	defer t.end()
	if c.maySpareSighting() {
		defer c.stamp()
		c.view.arrival, c.view.maxAge = c.sighted, c.sightedAge
	}
	if !t.hold(c, c.keysToHold()) {
		return false
	}
	m := &t.members[0]
	t.arrival, c.out.marksOutages = c.view.arrival, false
	t.ownCopy.sighted = c.sighted == t.arrival
	t.run()
	m.takeAnswered()
	if t.linearizable {
		c.stamp()
	} else if m.answered > 0 {
		c.shared.end()
	}
	if c.flow.busy() && m.answered > 0 {
		c.commandBytes = 0 // The flow keeps no words of theirs.
		c.deferReplies(m.repliesStart)
	}
	c.endCommand()
	return m.answered > 0
}

// maySpareSighting reports that the connection has been stamped since it last had a ping, as after a write, although that ping
// came after all of this batch, and is still recent.
func (c *conn) maySpareSighting() bool {
	ofBatch := c.presence.batchAt <= c.sighted && c.sighted < c.view.arrival
	return ofBatch && c.view.resumed == nil && clock.Now().Sub(c.sighted) < restampAfter
}
