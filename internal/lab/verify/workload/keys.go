package workload

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// A recorder's tags are, in order: the shared ones, on which all clients
// contend; one private tag for each client; and as many more as it takes to have
// a ledger in every shard. A ledger's keys are written once, so the sweep can
// read every one of those writes back. Transactions contend for its counter.
const (
	sharedTags = 32
	tagSlots   = 8            // In a shared or private tag, the counter included.
	briefSlot  = tagSlots - 1 // The only one that expires, and never compared and set.
)

// A shared tag has one role. Keeping these apart leaves most keys with no write
// of unknown outcome, so that the checker must excuse nothing there.
func erasable(tag history.Tag) bool { return tag%4 == 3 } // Is deleted whole, and has no counter.
func reckless(tag history.Tag) bool { return tag%4 == 2 } // Has expiry, and puts that are never settled.

type ledger struct {
	tag  history.Tag
	last atomic.Uint32 // The highest slot handed out.
}

// layTags fills in the header's tags, and returns the ledger of each shard that has
// any. With a sample, it passes over the names that fall outside the first so many
// shards that it meets.
func layTags(h *history.Header, clients, sample int, shardOf func(key string) int) []*ledger {
	want, plain := min(cmp.Or(sample, h.Shards), h.Shards), history.Header{Recorder: h.Recorder}
	ledgers, chosen := make([]*ledger, h.Shards), map[int]bool{}
	for number, missing := 0, want; missing > 0; number++ {
		shard := shardOf(plain.Prefix(history.Tag(number)))
		if len(chosen) == want && !chosen[shard] {
			continue
		}
		tag := history.Tag(len(h.ShardOf))
		if chosen[shard], h.ShardOf = true, append(h.ShardOf, shard); want < h.Shards {
			h.Numbers = append(h.Numbers, number)
		}
		if int(tag) >= sharedTags+clients && ledgers[shard] == nil {
			ledgers[shard] = &ledger{tag: tag}
			missing--
		}
	}
	return ledgers
}

// Values are mostly small. One in largeEvery spans several pages of a disk.
const (
	smallPadding = 200
	largePadding = 16 << 10
	largeEvery   = 512
)

// encode returns the bytes that stand for value under this key. They depend on
// both, so bytes that are damaged or under another key do not decode.
func encode(key string, value history.Value) []byte {
	hash := xxh3.HashStringSeed(key, uint64(value))
	padding := hash % smallPadding
	if (hash>>32)%largeEvery == 0 {
		padding = largePadding
	}
	text := fmt.Appendf(nil, "%d:%016x:", uint64(value), hash)
	for i := range padding {
		text = append(text, byte(hash>>(i%57)))
	}
	return text
}

// expiresApart reports whether a put gets the wrong lifetime, and then the right
// one from a second op. That tests EXPIRE and PERSIST with the same history.
func expiresApart(item *history.Item) bool { return item.Value%8 == 0 }

// lifetimeOf chooses the lifetime for a put, and for the op that may follow it.
func lifetimeOf[T any](item *history.Item, brief, forever T) (withPut, after T) {
	if (item.Action == history.StoredBrief) != expiresApart(item) {
		return brief, forever
	}
	return forever, brief
}

// saw returns the item for what a read found under a key.
func saw(key string, slot history.Slot, text []byte, present bool, version history.Position) history.Item {
	item := history.Item{Slot: slot, Action: history.Saw, Version: version}
	if !present {
		return item
	}
	digits := text
	if slot != history.CounterSlot {
		digits, _, _ = bytes.Cut(text, []byte{':'})
	}
	n, err := strconv.ParseUint(string(digits), 10, 63)
	item.Value = history.Value(n)
	if err != nil || n == 0 || slot != history.CounterSlot && !bytes.Equal(text, encode(key, item.Value)) {
		item.Value = history.Garbled
	}
	return item
}

// keys returns the key of each of an op's items.
func (r *Recorder) keys(op *history.Op) []string {
	keys := make([]string, len(op.Items))
	for i, item := range op.Items {
		keys[i] = r.Key(op.Tag, item.Slot)
	}
	return keys
}

func slotOf(h *history.Header, tag history.Tag, key string) (history.Slot, error) {
	n, err := strconv.ParseUint(strings.TrimPrefix(key, h.Prefix(tag)), 10, 32)
	if err != nil || h.Key(tag, history.Slot(n)) != key {
		return 0, malformed("got the foreign key %q", key)
	}
	return history.Slot(n), nil
}

// row is a key that a scan returned.
type row struct {
	key     string
	value   []byte
	version history.Position
}

// page is what a scan asks for.
type page struct {
	first   history.Slot // Where it begins, inclusive.
	slots   history.Slot // How many the tag has.
	limit   int
	reverse bool
}

// from returns the exclusive key to start from, or "" at the tag's end.
func (p page) from(h *history.Header, tag history.Tag) string {
	switch {
	case p.reverse && p.first+1 < p.slots:
		return h.Key(tag, p.first+1)
	case !p.reverse && p.first > 0:
		return h.Key(tag, p.first-1)
	}
	return ""
}

// items lists every slot that the rows speak for: those up to the last row, or
// all that remain if there is none.
func (p page) items(h *history.Header, tag history.Tag, rows []row) ([]history.Item, error) {
	if len(rows) > p.limit {
		return nil, malformed("got %d rows with a limit of %d", len(rows), p.limit)
	}
	var items []history.Item
	empty := len(rows) == 0
	for slot := p.first; slot < p.slots && (empty || len(rows) > 0); {
		item := history.Item{Slot: slot}
		if !empty && rows[0].key == h.Key(tag, slot) {
			item, rows = saw(rows[0].key, slot, rows[0].value, true, rows[0].version), rows[1:]
		}
		items = append(items, item)
		if p.reverse {
			slot-- // Below zero it wraps, which ends the loop.
		} else {
			slot++
		}
	}
	if len(rows) > 0 {
		return nil, malformed("the key %q is foreign, repeated or out of order", rows[0].key)
	}
	return items, nil
}
