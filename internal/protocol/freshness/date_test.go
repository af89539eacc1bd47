package freshness

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAHistoryDatesOnlyForward(t *testing.T) {
	var h History
	h.Add(Exchange{Sent: ms(0), Read: ms(1000)})
	h.Add(Exchange{Sent: ms(10_000), Read: ms(1250)}) // The peer's clock stopped in between.
	for name, c := range map[string]struct{ theirs, want Date }{
		"before any exchange": {Date{ms(999), ms(1300)}, Date{}},
		"before the stop":     {Date{ms(1100), ms(2000)}, Date{ms(0), ms(999)}},
		"after it":            {Date{ms(1250), ms(1250)}, Date{ms(10_000), ms(10_000)}},
		"in our future":       {Date{ms(1250), ms(9000)}, Date{ms(10_000), ms(10_100)}},
		"nonsense":            {Date{ms(1250), ms(0)}, Date{}},
	} {
		if got := h.Date(c.theirs, ms(10_100)); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestABurstOfPingsLeavesAHistoryLongEnough(t *testing.T) {
	var h History
	const last = 20_000
	for i := range last + 1 {
		h.Add(Exchange{Sent: ms(i), Read: ms(i)})
	}
	for _, at := range []shard.Instant{ms(last), ms(last).Add(-shard.MaxAge)} {
		if got := h.Date(Date{at, at}, ms(last)); at.Sub(got.Anchor) > exchangeGap || len(h.exchanges) > maxExchanges {
			t.Errorf("%d exchanges give an anchor %v early", len(h.exchanges), at.Sub(got.Anchor))
		}
	}
}

func TestALedgerKeepsTheBestOfProofsThatDisagree(t *testing.T) {
	var ledger Ledger
	ledger.Add(Proof{At: ms(9), Point: shard.Point{Position: 2}})
	ledger.Add(proof(5, 1))
	ledger.Reach(2)
	if got, want := ledger.Newest(), (Proof{ms(9), Date{ms(5), ms(5)}, shard.Point{Position: 2}}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestReadRuleWhenClocksStop(t *testing.T) {
	sent := func(reading, latest int) Bound {
		return Bound{MaxAge: time.Second, Arrival: ms(1000), Sent: wire.Sent{Reading: ms(reading), Latest: ms(latest)}}
	}
	for name, c := range map[string]struct {
		bound  Bound
		proven Date
		want   Verdict
	}{
		"age zero ignores counted time":       {Bound{Arrival: ms(1000)}, Date{ms(999), ms(1000)}, Stale},
		"no anchor":                           {Bound{MaxAge: time.Second, Arrival: ms(1000)}, Date{0, ms(1000)}, Stale},
		"the clocks agree":                    {sent(1, 1000), Date{ms(1), ms(1)}, Fresh},
		"the client has counted more":         {sent(1, 11_000), Date{ms(900), ms(999)}, Stale},
		"anchored before the client's sample": {sent(950, 1000), Date{ms(900), ms(999)}, Stale},
		"a later round always serves":         {sent(1, 11_000), Date{ms(1000), ms(1000)}, Fresh},
	} {
		if got := c.bound.Judge(0, c.proven, ms(1000)); got != c.want {
			t.Errorf("%s: got verdict %d, want %d", name, got, c.want)
		}
	}
}
