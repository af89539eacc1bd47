package writes

import (
	"bytes"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func popOf(sender shard.Sender, serial shard.Serial, answered shard.Answered, position shard.Position) shard.Receipt {
	reply := bytes.Repeat([]byte{byte(serial)}, 1000)
	outcome := shard.Outcome{Results: []int64{0}, Replies: [][]byte{reply}}.Pack()
	return shard.Receipt{Request: shard.CountedID(sender, serial), Answered: answered, Position: position, Outcome: outcome}
}

func TestAnsweredOutcomesGoAndTheirIDsStay(t *testing.T) {
	const pops, inFlight = 20_000, 10
	r, counted := new(receipts), 0
	counted += r.add(popOf(8, 1, 1, 1), 1)
	counted += r.add(popOf(9, 1, 0, 2), 1) // This sender reports nothing.
	for serial := shard.Serial(1); serial <= pops; serial++ {
		counted += r.add(popOf(7, serial, inFlight, shard.Position(serial+2)), 1)
	}
	if size := r.age(1); size > 12*pops || counted > size || counted < size/2 {
		t.Errorf("%d pops take %d bytes, and were counted as %d", pops, size, counted)
	}
	for serial := shard.Serial(1); serial <= pops; serial += 3 {
		want := popOf(7, serial, 0, shard.Position(serial+2))
		if serial <= pops-inFlight {
			want.Outcome = shard.Dropped
		}
		if got := r.find(want.Request); got.Position != want.Position || !bytes.Equal(got.Outcome, want.Outcome) {
			t.Fatalf("pop %d is found at %d, with %d bytes", serial, got.Position, len(got.Outcome))
		}
	}
	for _, other := range []shard.Receipt{popOf(8, 1, 0, 1), popOf(9, 1, 0, 2)} {
		if !bytes.Equal(r.find(other.Request).Outcome, other.Outcome) {
			t.Errorf("sender %d has lost its outcome", other.Request.Sender())
		}
	}
}

func TestTheLastOutcomeOfASenderGoesWithItsID(t *testing.T) {
	r := new(receipts)
	r.add(popOf(7, 1, 1, 1), 1)
	for second := range shard.LogTime(receiptLife/time.Second + 60) {
		r.add(shard.Receipt{Request: idOf(8, uint64(second)), Position: shard.Position(second + 2), Time: 1000 * second}, 1)
	}
	if r.unanswered.bytes != 0 || len(r.unanswered.senders) != 0 {
		t.Errorf("%d bytes are left", r.unanswered.bytes)
	}
}
