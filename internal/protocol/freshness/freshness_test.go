package freshness

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/cascade-kv/cascade/internal/shard"
)

const start = shard.Instant(time.Hour)

func ms(n int) shard.Instant { return start.Add(time.Duration(n) * time.Millisecond) }

func TestClockNeverMakesATimeYounger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		origin := rapid.Int64Range(int64(time.Hour), int64(1000*time.Hour)).Draw(t, "origin")
		ppm := rapid.SampledFrom([]int64{-998, 0, 998}).Draw(t, "ppm")
		theirs := func(ours shard.Instant) shard.Instant {
			return shard.Instant(origin) + ours + shard.Instant(int64(ours)*ppm/1e6)
		}
		span := func(label string, most time.Duration) time.Duration {
			return time.Duration(rapid.Int64Range(0, int64(most/time.Microsecond)).Draw(t, label)) * time.Microsecond
		}
		var clock Clock
		now := start
		for range rapid.IntRange(1, 20).Draw(t, "pings") {
			sent := now.Add(span("gap", 20*time.Second))
			read := sent.Add(span("there", time.Second))
			now = read.Add(span("back", time.Second))
			clock.Observe(sent, theirs(read), now)
			now = now.Add(span("later", 10*time.Second))
			event := now.Add(-span("age", 30*time.Second))
			got := clock.Translate(theirs(event), now)
			if got > event+1 || event.Sub(got) > 1200*time.Millisecond {
				t.Fatalf("an event at %d was dated %v earlier", event, event.Sub(got))
			}
		}
	})
}

func TestClockKeepsTheSampleThatProvesMost(t *testing.T) {
	var clock Clock
	if got := clock.Translate(ms(5), ms(9)); got != 0 {
		t.Fatalf("a clock with no sample gave %d", got)
	}
	clock.Observe(ms(0), ms(1), ms(2))
	clock.Observe(ms(100), ms(600), ms(601))
	if lost := ms(700).Sub(clock.Translate(ms(700), ms(701))); lost > 2*time.Millisecond {
		t.Errorf("after one slow ping, a time came out %v too old", lost)
	}
	if got := clock.Translate(ms(9000), ms(701)); got != ms(701) {
		t.Errorf("a time in the future became %d, want now", got)
	}
}

func proof(at int, position shard.Position) Proof {
	return ProofOfRound(ms(at), shard.Point{Position: position})
}

func TestLedgerCountsOnlyProofsThatWereReached(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ledger Ledger
		added := map[Proof]bool{{}: true}
		var position shard.Position
		var newest Proof
		for range rapid.IntRange(1, 200).Draw(t, "steps") {
			p := proof(rapid.IntRange(1, 500).Draw(t, "at"), shard.Position(rapid.IntRange(0, 500).Draw(t, "position")))
			if added[p] = true; p.At > newest.At {
				newest = p
			}
			before := ledger.Newest()
			ledger.Add(p)
			position += shard.Position(rapid.IntRange(0, 2).Draw(t, "applied"))
			changed, got := ledger.Reach(position), ledger.Newest()
			if !added[got] || got.Point.Position > position || got.At < before.At || changed != (got != before) {
				t.Fatalf("at position %d, %+v followed %+v", position, got, before)
			}
		}
		if ledger.Reach(500); ledger.Newest() != newest {
			t.Fatalf("with everything applied, the newest is %+v, want %+v", ledger.Newest(), newest)
		}
	})
}

func TestAFullLedgerKeepsItsOldestAndNewestProofs(t *testing.T) {
	var ledger Ledger
	for i := 1; i <= 10*maxQueued; i++ {
		ledger.Add(proof(i, shard.Position(i)))
	}
	if len(ledger.queued) > maxQueued {
		t.Errorf("%d proofs are queued", len(ledger.queued))
	}
	for _, i := range []int{1, 10 * maxQueued} {
		if ledger.Reach(shard.Position(i)); ledger.Newest().At != ms(i) {
			t.Errorf("at position %d, the newest is %+v", i, ledger.Newest())
		}
	}
}

func TestOneRequestForARoundIsInFlight(t *testing.T) {
	var ledger Ledger
	ask := func(at int, want bool) {
		t.Helper()
		if got := ledger.Ask(ms(at)); got != want {
			t.Fatalf("at %d ms, Ask is %v", at, got)
		}
	}
	arrive := func(at int) { ledger.Add(proof(at, 0)); ledger.Reach(0) }
	ask(1, false)
	ledger.Want(ms(2))
	ask(2, true)
	ledger.Want(ms(5))
	ask(5, false)
	arrive(3)
	ask(6, true)
	arrive(7)
	ask(8, false)
}

func TestReadRule(t *testing.T) {
	second := Bound{After: 10, MaxAge: time.Second, Arrival: ms(1000)}
	for name, c := range map[string]struct {
		bound       Bound
		applied     shard.Position
		proven, now shard.Instant
		want        Verdict
	}{
		"just young enough":           {second, 10, ms(0), ms(1000), Fresh},
		"just too old":                {second, 10, ms(0) - 1, ms(1000), Stale},
		"no proof":                    {second, 10, 0, ms(1000), Stale},
		"behind":                      {second, 9, ms(900), ms(1000), Behind},
		"age counts from the arrival": {second, 10, ms(0), ms(4000), Fresh},
		"but never past five seconds": {second, 10, ms(0), ms(5001), Stale},
		"age zero, before":            {Bound{Arrival: ms(7)}, 0, ms(6), ms(8), Stale},
		"age zero, after":             {Bound{Arrival: ms(7)}, 0, ms(7), ms(8), Fresh},
	} {
		if got := c.bound.Judge(c.applied, Date{c.proven, c.proven}, c.now); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", name, got, c.want)
		}
	}
}
