package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// forwarding offers a write for each shard on every beat, and has the answers by the next.
type forwarding struct {
	Refusals
	shards int
	now    shard.Instant
}

func (f *forwarding) beat(works func(shard.ID) bool) (confirmed, refused int) {
	f.now = f.now.Add(rationBeat)
	var sent []shard.ID
	for _, id := range rand.New(rand.NewPCG(uint64(f.now), 0)).Perm(f.shards) {
		if f.Admit(shard.ID(id), f.now) {
			sent = append(sent, shard.ID(id))
		}
	}
	for _, id := range sent {
		if !works(id) {
			f.Refused(id, f.now)
		}
	}
	for _, id := range sent {
		if works(id) {
			f.Served(id, f.now)
			confirmed++
		}
	}
	return confirmed, len(sent) - confirmed
}

func below(end shard.ID) func(shard.ID) bool { return func(id shard.ID) bool { return id < end } }

func allRefused(shards int) *forwarding {
	f := &forwarding{shards: shards, now: shard.Instant(time.Hour)}
	f.beat(below(0))
	return f
}

func TestTriesDoNotGrowWithTheShardsThatAreRefused(t *testing.T) {
	for shards, want := range map[int]int{16: 16, 86: beatTries, 4096: beatTries} {
		f := allRefused(shards)
		for range 50 {
			if _, refused := f.beat(below(0)); refused != want {
				t.Fatalf("%d shards had %d tries in a beat, want %d", shards, refused, want)
			}
		}
	}
}

func TestOneBeatsAnswersEndARation(t *testing.T) {
	const shards = 1024
	f := allRefused(shards)
	f.beat(below(shards))
	if confirmed, _ := f.beat(below(shards)); confirmed != shards {
		t.Errorf("%d shards were written", confirmed)
	}
}

func TestStuckShardsDoNotKeepOthersWaiting(t *testing.T) {
	const shards, changed = 1024, 7
	f := allRefused(shards)
	f.beat(below(0))
	if !f.Admit(shards, f.now) {
		t.Error("a shard that was never refused got no try")
	}
	f.Changed(changed, f.now)
	f.beat(below(0))
	if confirmed, _ := f.beat(func(id shard.ID) bool { return id == changed }); confirmed != 1 {
		t.Error("a shard with a new config got no second try")
	}
}

func TestAPrimaryThatConfirmsWritesGetsNoRation(t *testing.T) {
	f := &forwarding{shards: 1024}
	for range 50 {
		if f.beat(below(1)); f.Rationed() {
			t.Fatal("it has one")
		}
	}
}

func TestARationThatNobodyNeedsEnds(t *testing.T) {
	f := allRefused(1024)
	if f.Admit(0, f.now.Add(2*rationLife)); f.Rationed() {
		t.Error("it lasts")
	}
}

func TestARationEasesWhileOnlySomeShardsAreBack(t *testing.T) {
	const shards, back = 1024, 400
	f := allRefused(shards)
	for range easeFor/rationBeat + 1 {
		if _, refused := f.beat(below(back)); refused > shards/10 {
			t.Fatalf("%d tries were refused in a beat", refused)
		}
	}
	if confirmed, _ := f.beat(below(back)); confirmed != back {
		t.Errorf("%d of %d sound shards were written", confirmed, back)
	}
}
