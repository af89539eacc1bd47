package bench

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	// historyAge is how long a replaced value is remembered. It is well above a
	// read's greatest age plus requestTimeout.
	historyAge  = 30 * time.Second
	maxExamples = 10
	maxRefused  = 1 << 20 // Refused writes that are watched for.
	keyLocks    = 1024
)

// slot numbers a key that a workload reads and overwrites.
type slot int

// mark is a position that only rises.
type mark struct{ at atomic.Uint64 }

func (m *mark) get() shard.Position { return shard.Position(m.at.Load()) }

func (m *mark) raise(p shard.Position) {
	for old := m.at.Load(); old < uint64(p) && !m.at.CompareAndSwap(old, uint64(p)); {
		old = m.at.Load()
	}
}

// shardFacts is what is known of one shard's log.
type shardFacts struct {
	acked   mark // The highest acknowledged position.
	overdue mark // The same, at least shard.MaxAge ago.
	horizon mark // The same, at least historyAge ago.

	mu   sync.Mutex
	used map[shard.Position]uint64 // A bit for each acknowledged position, 64 to a word.
}

// ackedAt is every shard's highest acknowledged position at one moment.
type ackedAt struct {
	at        time.Duration
	positions []shard.Position
}

// checker compares answers with each other, while the load runs. It is safe for
// concurrent use, except that only one goroutine may call tick.
type checker struct {
	shards []shardFacts
	keys   []history
	locks  [keyLocks]sync.Mutex
	past   []ackedAt

	refused      sync.Map // The digests of writes that the cluster said it would never apply.
	refusedCount atomic.Int64

	mu    sync.Mutex
	wrong Wrong
}

// Wrong counts wrong answers, and describes the first few.
type Wrong struct {
	Count    uint64   `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

func newChecker(shards, slots int) *checker {
	c := &checker{shards: make([]shardFacts, shards), keys: make([]history, slots)}
	for i := range c.shards {
		c.shards[i].used = map[shard.Position]uint64{}
	}
	return c
}

func (c *checker) fail(format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.wrong.Count++; len(c.wrong.Examples) < maxExamples {
		c.wrong.Examples = append(c.wrong.Examples, fmt.Sprintf(format, args...))
	}
}

func (c *checker) verdict() Wrong {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wrong
}

// tick ages the acknowledged positions. clock is read after them, so that a
// stall between the two can only make the check more lenient.
func (c *checker) tick(clock func() time.Duration) {
	latest := ackedAt{positions: make([]shard.Position, len(c.shards))}
	for i := range c.shards {
		latest.positions[i] = c.shards[i].acked.get()
	}
	latest.at = clock()
	c.past = append(c.past, latest)
	for latest.at-c.past[0].at >= historyAge {
		for i, p := range c.past[0].positions {
			c.shards[i].horizon.raise(p)
		}
		c.past = c.past[1:]
	}
	for j := len(c.past) - 1; j >= 0; j-- {
		if latest.at-c.past[j].at >= shard.MaxAge {
			for i, p := range c.past[j].positions {
				c.shards[i].overdue.raise(p)
			}
			return
		}
	}
}

// bounds are the least positions that an answer may name. They are taken before
// its request is sent.
type bounds struct {
	session shard.Position // The highest that the sender has seen, or asked for (P3).
	overdue shard.Position // Acknowledged more than shard.MaxAge ago (P4).
}

// readAt checks the position that a read named.
func (c *checker) readAt(id shard.ID, at shard.Position, least bounds) {
	switch {
	case at < least.session:
		c.fail("shard %d: a read went back to position %d after %d", id, at, least.session)
	case at < least.overdue:
		c.fail("shard %d: a read at position %d lacks position %d, acknowledged over %v before", id, at, least.overdue, shard.MaxAge)
	}
}

// ackedAt checks the position of a write that was sent after before had been
// acknowledged or read.
func (c *checker) ackedAt(id shard.ID, at, before shard.Position) {
	facts := &c.shards[id]
	facts.mu.Lock()
	word, bit := facts.used[at/64], uint64(1)<<(at%64)
	facts.used[at/64] = word | bit
	facts.mu.Unlock()
	facts.acked.raise(at)
	switch {
	case word&bit != 0:
		c.fail("shard %d: two writes were acknowledged at position %d", id, at)
	case at <= before:
		c.fail("shard %d: a write sent after position %d was acknowledged at %d", id, before, at)
	}
}

// item is one key of a request.
type item struct {
	shard shard.ID
	slot  slot
	key   []byte
}

// sawValue checks a row, read at a position, of a key that holds newValue's values.
func (c *checker) sawValue(it item, row shard.Row, at shard.Position) {
	value, ok := openValue(it.key, row.Value)
	if !ok && (row.Exists() || len(row.Value) > 0) {
		c.fail("key %s: the value of version %d was never written to this key", it.key, row.Version)
		return
	}
	c.learn(it, span{version: row.Version, until: at, value: value})
}

// learn checks that a key held a value over a span, and remembers it.
func (c *checker) learn(it item, s span) {
	if s.version > s.until {
		c.fail("key %s: version %d was seen at the earlier position %d", it.key, s.version, s.until)
		return
	}
	lock := &c.locks[it.slot%keyLocks]
	lock.Lock()
	defer lock.Unlock()
	h := &c.keys[it.slot]
	if h.extend(s) {
		return
	}
	if err := h.add(s, c.shards[it.shard].horizon.get()); err != nil {
		c.fail("key %s: %v", it.key, err)
	}
	if _, refused := c.refused.Load(s.value); refused {
		c.fail("key %s: version %d holds a write that was refused", it.key, s.version)
	}
}

// neverWritten checks that a refused write has not been seen, now or later.
func (c *checker) neverWritten(it item, value digest) {
	lock := &c.locks[it.slot%keyLocks]
	lock.Lock()
	defer lock.Unlock()
	if c.keys[it.slot].holds(value) {
		c.fail("key %s: a write was read, and then refused", it.key)
	}
	if c.refusedCount.Add(1) <= maxRefused {
		c.refused.Store(value, nil)
	}
}

// newest returns the latest that is known of a key.
func (c *checker) newest(s slot) span {
	lock := &c.locks[s%keyLocks]
	lock.Lock()
	defer lock.Unlock()
	return c.keys[s].newest
}
