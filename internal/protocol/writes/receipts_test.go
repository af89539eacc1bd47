package writes

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

func idOf(client, call uint64) (id shard.RequestID) {
	binary.LittleEndian.PutUint64(id[:], call)
	binary.LittleEndian.PutUint64(id[8:], client)
	return id
}

func TestReceiptsAgreeWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.Custom(func(t *rapid.T) shard.RequestID {
			return idOf(rapid.Uint64Range(1, 2).Draw(t, "client"), rapid.Uint64Range(serialMask-20, serialMask+20).Draw(t, "call"))
		})
		r, model := new(receipts), map[shard.RequestID]shard.Receipt{}
		var last shard.Receipt
		for range rapid.IntRange(0, 100).Draw(t, "writes") {
			last = shard.Receipt{
				Request: ids.Draw(t, "id"), Outcome: rapid.SliceOfN(rapid.Byte(), 0, 200).Draw(t, "outcome"),
				Position: last.Position + shard.Position(rapid.IntRange(1, 1<<40).Draw(t, "gap")),
				Time:     last.Time + shard.LogTime(rapid.IntRange(0, 5000).Draw(t, "pause")),
			}
			r.add(last, 1)
			model[last.Request] = last
			id := ids.Draw(t, "sought")
			got, want := r.find(id), model[id]
			mayBeGone := got.Position == 0 && last.Time-want.Time > shard.RequestMemory
			if !mayBeGone && (got.Position != want.Position || !bytes.Equal(got.Outcome, want.Outcome)) {
				t.Fatalf("found %v, want %v", got, want)
			}
		}
	})
}

func TestReceiptsAreSmallAndAgeOnAnIdleShard(t *testing.T) {
	const writes, shards = 100_000, 16
	r, now := new(receipts), shard.Instant(time.Hour)
	for i := range uint64(writes) {
		r.add(shard.Receipt{Request: idOf(7, i*shards), Position: shard.Position(i + 1), Time: shard.LogTime(i / 2), Outcome: []byte{0, 2}}, now)
	}
	if size := r.age(now); size > 8*writes {
		t.Errorf("%d receipts take %d bytes", writes, size)
	}
	r.age(now.Add(time.Duration(shard.RequestMemory) * time.Millisecond))
	if r.find(idOf(7, (writes-1)*shards)).Position != writes {
		t.Error("the last receipt was forgotten early")
	}
	if size := r.age(now.Add(receiptLife)); size != 0 {
		t.Errorf("%d bytes outlived their time", size)
	}
}

// The repeat begins just within two minutes, and waits out a fault for as long as a call may.
func TestAReceiptOutlastsTheLastRepeat(t *testing.T) {
	const first, landing = 29_999, 29_999 + 120_000 + 60_000
	r := new(receipts)
	for at := shard.LogTime(0); at <= landing; at++ {
		if at == first || at%1000 == 0 {
			r.add(shard.Receipt{Request: idOf(7, uint64(at)), Position: shard.Position(at + 1), Time: at}, 1)
		}
	}
	if r.age(1); r.find(idOf(7, first)).Position == 0 {
		t.Error("the write would apply again")
	}
}

func TestReceiptBudgetSlowsWritesAndNeverStopsThem(t *testing.T) {
	const each, offered = 64, 10_000
	b, held := receiptBudget{bytes: 16 << 20}, 0
	for range receiptLife / Tick {
		b.counting = held
		b.tick()
		taken := 0
		for ; taken < offered && !b.spent(0, 1); taken++ {
			b.add(0, each, true)
			held += each
		}
		if taken == 0 {
			t.Fatalf("no write was taken with %d bytes held", held)
		}
	}
	if held > b.bytes+offered*each {
		t.Errorf("%d bytes are held, of a budget of %d", held, b.bytes)
	}
}
