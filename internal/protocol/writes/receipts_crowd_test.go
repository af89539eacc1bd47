package writes

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// thinClients writes to one primary's shards from clients that mostly read.
type thinClients struct {
	shards   [86]receipts
	position [86]shard.Position
	calls    [2000]uint64
	rng      *rand.Rand
}

func (c *thinClients) write(at time.Duration) {
	const callsPerWrite = 76
	client, id := c.rng.IntN(len(c.calls)), c.rng.IntN(len(c.shards))
	c.calls[client] += callsPerWrite
	c.position[id]++
	request := idOf(uint64(client+1), c.calls[client])
	if c.shards[id].find(request).Position == 0 {
		receipt := shard.Receipt{Request: request, Position: c.position[id], Time: shard.LogTime(at.Milliseconds()), Outcome: []byte{0, 2}}
		c.shards[id].add(receipt, shard.Instant(at))
	}
}

func (c *thinClients) bytes(at time.Duration) (bytes int) {
	for i := range c.shards {
		bytes += c.shards[i].age(shard.Instant(at))
	}
	return bytes
}

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// The burst ends just before the oldest buckets are dropped, when most is held.
func TestABurstFromThinClientsFitsTheFreeHalfOfTheBudget(t *testing.T) {
	const sustained, burst, burstFrom, seconds = 8400, 21000, 120, 150
	before, c, writes := liveHeap(), &thinClients{rng: rand.New(rand.NewPCG(1, 1))}, 0
	for second := range time.Duration(seconds) {
		rate := time.Duration(sustained)
		if second >= burstFrom {
			rate += burst
		}
		for i := range rate {
			c.write(second*time.Second + i*time.Second/rate)
			writes++
		}
	}
	heap := liveHeap() - before
	counted := c.bytes(seconds*time.Second - Tick)
	t.Logf("%d writes: %d bytes each by the count, and %d on the heap", writes, counted/writes, heap/writes)
	if counted > DefaultReceiptBytes/2 {
		t.Errorf("%d MiB are held, and writes are slowed from %d", counted>>20, DefaultReceiptBytes/2>>20)
	}
	if heap > counted+counted/10 {
		t.Errorf("%d MiB are counted, and %d are in use", counted>>20, heap>>20)
	}
}

func TestReceiptsOutgrowABucket(t *testing.T) {
	const writes = maxRuns + 100
	r := new(receipts)
	for i := range uint64(writes) {
		r.add(shard.Receipt{Request: idOf(i+1, 0), Position: shard.Position(i + 1)}, 1)
	}
	for i := range uint64(writes) {
		if got := r.find(idOf(i+1, 0)).Position; got != shard.Position(i+1) {
			t.Fatalf("write %d was found at %d", i+1, got)
		}
	}
	if r.find(idOf(writes+1, 0)).Position != 0 {
		t.Error("a new write was taken for a repeat")
	}
}

func BenchmarkReceiptsOfThinClients(b *testing.B) {
	c := &thinClients{rng: rand.New(rand.NewPCG(1, 1))}
	for at := time.Duration(0); b.Loop(); at += time.Second / 8400 {
		c.write(at)
	}
}
