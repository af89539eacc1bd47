package writes

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// DefaultReceiptBytes is the default bound on a node's memory of request ids.
const DefaultReceiptBytes = 192 << 20

const (
	// receiptLife is the longest that a receipt takes memory.
	receiptLife = time.Duration(shard.RequestMemory+2*bucketSpan) * time.Millisecond
	// A bucket is dropped within lifeSpans of bucketSpan from its start, if its copy gets ticks.
	lifeSpans = int(shard.RequestMemory/bucketSpan) + 1
)

// releases has the bytes that will be freed in each bucketSpan from now on.
type releases [lifeSpans]int

// receiptBudget bounds the memory of request ids and their replies, which only their senders can release early (W2).
// Writes may always come at the rate that would fill half of it in a receipt's life. They are held to that rate once
// it would just fill what is left, counting what will be freed meanwhile. So a sudden flood is slowed when it has
// taken half of the budget, while a steady load may use nearly all.
//
// A node cannot refuse what it applies as a secondary. So whatever its debt, the shards that it leads
// share one member's part of that rate. Their writes slow down and never stop.
type receiptBudget struct {
	bytes    int
	counting int // The sets' sizes so far in this tick.
	resting  int // The sizes of those that get no tick.
	added    int // Since the sets were last counted.
	used     int

	releases releases // Of the sets that have been counted in this tick.
	free     int      // How much more than half may be used, thanks to the last tick's releases.

	debt int              // What was added while it was tight, less the allowance of each tick since.
	owed map[shard.ID]int // The part of that which each led shard has caused, less its shares.
}

func (b *receiptBudget) tight() bool { return b.used > b.bytes/2+b.free }

func (b *receiptBudget) allowance() int { return b.bytes / 2 / int(receiptLife/Tick) }

func (b *receiptBudget) share() int { return max(1, b.allowance()/shard.FullSet/max(1, len(b.owed))) }

// freedAhead returns how much less the budget holds at its fullest, at the slowed rate, than if nothing were freed.
// That moment is the end of some span, if the span's own releases come only then.
func (b *receiptBudget) freedAhead() int {
	least, freed := b.bytes, 0
	for span, bytes := range b.releases {
		yetToCome := b.bytes / 2 / lifeSpans * (lifeSpans - 1 - span)
		least, freed = min(least, freed+yetToCome), freed+bytes
	}
	return least
}

func (b *receiptBudget) tick() {
	b.free, b.releases = b.freedAhead(), releases{}
	b.used, b.counting, b.added = b.counting+b.resting+b.added, 0, 0
	if b.debt = max(0, b.debt-b.allowance()); !b.tight() {
		b.debt = 0
	}
	share := b.share()
	for id, owed := range b.owed {
		if b.owed[id] = min(owed-share, b.debt); b.owed[id] <= 0 {
			delete(b.owed, id)
		}
	}
}

func (b *receiptBudget) add(id shard.ID, bytes int, led bool) {
	if b.tight() {
		if b.owed == nil {
			b.owed = make(map[shard.ID]int)
		}
		if b.debt += bytes; led && bytes != 0 {
			b.owed[id] += bytes
		}
	}
	b.used, b.added = b.used+bytes, b.added+bytes
}

// spent reports that a shard has had what it may in so many ticks.
func (b *receiptBudget) spent(id shard.ID, ticks int) bool {
	return b.debt > ticks*b.allowance() && b.owed[id] > ticks*b.share()
}

// reserve counts a write's outcome when it is logged. Many megabytes may be on their way before the first is applied.
func (x *Index) reserve(outcome shard.PackedOutcome) {
	x.reservedBytes += len(outcome)
	x.node.receipts.add(x.copy.ID, len(outcome), true)
}

// keep indexes an applied write, and counts what was not reserved for it.
func (x *Index) keep(receipt shard.Receipt) {
	bytes := x.receipts.add(receipt, x.host.Awake())
	reserved := min(x.reservedBytes, len(receipt.Outcome))
	x.reservedBytes -= reserved
	x.node.receipts.add(x.copy.ID, bytes-reserved, x.term != nil)
}

// Tick ages the index, and counts its memory.
func (x *Index) Tick() {
	if x.receipts != nil {
		x.node.receipts.counting += x.receipts.age(x.host.Awake()) + x.reservedBytes
		x.receipts.foresee(x.host.Awake(), &x.node.receipts.releases)
	}
}

// Rest takes the place of Tick for a copy that rests, and may come seldom. It reports whether it must be called again.
func (x *Index) Rest() (again bool) {
	if x.receipts == nil {
		return x.restingBytes > 0
	}
	x.countResting(x.receipts.age(x.host.Awake()))
	return x.restingBytes > 0 || x.term != nil && len(x.receipts.lapses) > 0
}

// Wake ends a rest.
func (x *Index) Wake() {
	x.node.receipts.counting += x.restingBytes
	x.countResting(0)
}

func (x *Index) countResting(bytes int) {
	x.node.receipts.resting += bytes - x.restingBytes
	x.restingBytes = bytes
}
