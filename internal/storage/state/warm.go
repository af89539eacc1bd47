package state

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/sys/prefetch"
)

// A lookup is a chain of dependent loads, and on a node that mostly sleeps nearly
// every one misses the processor's caches. Warming walks the chains of many keys
// side by side, one link at a time, so that their misses overlap. It changes
// nothing and returns nothing: the lookups that follow just find it near.

const (
	warmBatch = 32
	// warmBytes is how much of a row is fetched. The processor goes on by itself.
	warmBytes = 320
)

// chain is one key's lookup in progress.
type chain struct {
	hash  uint64
	sh    *shardState
	table *table
	node  *node
}

// WarmReads prepares for reads of these keys. It never waits for the device.
func (s *Store) WarmReads(keys []shard.Key) {
	if len(keys) == 0 {
		return
	}
	var batch [warmBatch]chain
	for some := range slices.Chunk(keys, warmBatch) {
		s.warmCache(some, batch[:len(some)])
	}
	if len(keys) > 1 && s.Cold(clock.Now()) {
		s.askAhead(keys)
	}
}

// askAhead has the kernel start to read the block of each key that is not cached. The
// reads that follow then wait for the device once, and not once for each key.
func (s *Store) askAhead(keys []shard.Key) {
	files, err := s.disk.read(nil, search{})
	if err != nil {
		return
	}
	var stored []byte
	for _, key := range keys {
		if !s.cache.mayHave(s.cacheKey(noSpace, key.Key)) {
			stored = appendRowKey(stored[:0], key.Shard, key.Key)
			files.askFor(stored)
		}
	}
	_ = files.finish(nil) // The reads will meet any error again.
}

// WarmWrites prepares for entries that change these keys. It must not run at the
// same time as Apply.
func (s *Store) WarmWrites(keys []shard.Key) {
	var batch [warmBatch]chain
	for some := range slices.Chunk(keys, warmBatch) {
		s.warmCache(some, batch[:len(some)])
		for i := range some {
			c := &batch[i]
			c.sh.mu.RLock()
			c.table = c.sh.active
			c.sh.mu.RUnlock()
		}
		s.warmTables(some, batch[:len(some)])
	}
}

// applyWarming applies the effects of entries a batch at a time, and warms each batch first.
func (s *Store) applyWarming(sh *shardState, entries []shard.Entry) {
	var (
		effects   [warmBatch]shard.Effect
		positions [warmBatch]shard.Position
		keys      [warmBatch]shard.Key // Of the effects on rows.
		chains    [warmBatch]chain
		n, rows   int
	)
	apply := func() {
		s.warmCache(keys[:rows], chains[:rows])
		for i := range rows {
			chains[i].table = sh.active
		}
		if s.warmTables(keys[:rows], chains[:rows]); rows < n {
			sh.active.elements.warmElements(effects[:n])
		}
		next := chains[:rows]
		for i, e := range effects[:n] {
			var k cacheKey
			if !e.Kind.OfElements() {
				k, next = cacheKey{sh.rows, e.Key, next[0].hash}, next[1:]
			}
			s.applyEffect(sh, e, k, positions[i])
		}
		n, rows = 0, 0
	}
	for _, e := range entries {
		for effect := range e.Effects() {
			if effects[n], positions[n] = effect, e.Position; !effect.Kind.OfElements() {
				keys[rows], rows = shard.Key{Shard: sh.id, Key: effect.Key}, rows+1
			}
			if n++; n == warmBatch {
				apply()
			}
		}
	}
	apply()
}

// warmElements fetches the slots of the effects on elements, and goes down their trees side by side, as far as leads tell the way.
func (t *table) warmElements(effects []shard.Effect) {
	if t == nil {
		return
	}
	type descent struct {
		at   ref
		lead uint64
	}
	open := make([]descent, 0, warmBatch)
	var owner []byte
	var collection ref
	for i := range effects {
		if e := &effects[i]; e.Kind.OfElements() {
			prefetch.Object(t.home(uint64(t.hash(e.Key))))
			if prefix := elementSection.runOf(e.Key); !bytes.Equal(prefix, owner) {
				owner = prefix
				collection, _ = t.findTag(owner)
			}
			open = append(open, descent{t.root(collection), t.sought(e.Key).lead})
		}
	}
	for len(open) > 0 {
		deeper := open[:0]
		for _, d := range open {
			n, side := &t.nodes[d.at], 0
			if d.lead > uint64(n.expires) {
				side = 1
			}
			if d.at = n.children[side]; d.at != 0 && d.lead != uint64(n.expires) {
				prefetch.Object(&t.nodes[d.at])
				deeper = append(deeper, d)
			}
		}
		open = deeper
	}
}

// warmCache fills in a chain for each key, as far as its shard.
func (s *Store) warmCache(keys []shard.Key, chains []chain) {
	s.cache.warmStripes()
	for i, key := range keys {
		prefetch.Object(&s.shards[key.Shard])
		chains[i] = chain{hash: maphash.Bytes(s.seed, key.Key)}
	}
	for i, key := range keys {
		c := &chains[i]
		c.sh = s.shard(key.Shard)
		prefetch.Object(c.sh)
		stripe, hash := s.cache.stripe(c.hash)
		prefetch.Object(stripe.bucket(hash))
	}
	for i := range chains {
		stripe, hash := s.cache.stripe(chains[i].hash)
		stripe.warm(hash)
	}
}

func (c *cache) warmStripes() {
	for i := range c.stripes {
		prefetch.Object(&c.stripes[i].head)
	}
}

// warm takes no lock, so the slot that it loads may be changing. That is harmless:
// any offset is within the ring, and nothing loaded is used for an answer.
func (s *stripe) warm(hash uint64) {
	for _, slot := range s.bucket(hash) {
		if slot>>slotOffsetBits == hash>>slotOffsetBits {
			warmFrom(s.ring, int(slot&slotOffsetMask%uint64(len(s.ring))))
		}
	}
}

func warmFrom(b []byte, start int) { prefetch.Slice(b[start:min(start+warmBytes, len(b))]) }

// warmTables follows each key's chain into its table, and that of its tag. It takes
// no lock, since only Apply changes these parts.
func (s *Store) warmTables(keys []shard.Key, rows []chain) {
	chains := make([]chain, 0, 2*warmBatch)
	for i, c := range rows {
		if c.table != nil {
			prefetch.Object(c.table)
			chains = append(chains, c)
			if tag := shard.Tag(keys[i].Key); tag != nil {
				chains = append(chains, chain{hash: maphash.Bytes(s.seed, tag), table: c.table})
			}
		}
	}
	for _, c := range chains {
		t := c.table
		prefetch.Object(t.home(c.hash))
		prefetch.Room(t.nodes, 1)
		prefetch.Slice(t.chunks[max(0, len(t.chunks)-1):])
		prefetch.Slice(t.receipts[max(0, len(t.receipts)-1):])
	}
	for i := range chains {
		c, t := &chains[i], chains[i].table
		if slot := *t.home(c.hash); slot != 0 && uint32(slot>>32) == uint32(c.hash) {
			c.node = &t.nodes[ref(slot)]
			prefetch.Object(c.node)
		} else if n := len(t.chunks); n > 0 {
			prefetch.Room(t.chunks[n-1], warmBytes)
		}
		if n := len(t.receipts); n > 0 {
			prefetch.Room(t.receipts[n-1].packed, 2*len(shard.RequestID{}))
		}
	}
	for _, c := range chains {
		if c.node != nil {
			warmFrom(c.table.chunks[c.node.key.chunk], int(c.node.key.start))
		}
	}
}

// home returns the slot where the search for a hash starts.
func (t *table) home(hash uint64) *uint64 { return &t.slots[uint32(hash)&uint32(len(t.slots)-1)] }
