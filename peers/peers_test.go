package main

import (
	"context"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// fakeCluster is one map, whose writes become readable after a delay.
type fakeCluster struct {
	lag     time.Duration
	swapped bool // Loaded reads get the hottest key's value.
	rows    sync.Map
}

func (f *fakeCluster) put(key string, value []byte, done func(error)) {
	if f.lag == 0 {
		f.rows.Store(key, value)
	} else {
		time.AfterFunc(f.lag, func() { f.rows.Store(key, value) })
	}
	done(nil)
}

func (f *fakeCluster) get(follower int, key string, done func([]byte, error)) {
	if f.swapped {
		key = keyName(0)
	}
	f.probe(follower, key, done)
}

func (f *fakeCluster) probe(_ int, key string, done func([]byte, error)) {
	stored, _ := f.rows.Load(key)
	value, _ := stored.([]byte)
	done(value, nil)
}

func (f *fakeCluster) fill(_ context.Context, rows iter.Seq2[string, []byte]) error {
	for key, value := range rows {
		f.rows.Store(key, value)
	}
	return nil
}

func (f *fakeCluster) leader() *devcluster.Process { return nil }

func offerTo(t *testing.T, f *fakeCluster, crowd ...cluster) result {
	t.Helper()
	l := &lab{keys: newKeyspace(1000), options: options{GeneratorCPUs: cpuSet{0, 1}}}
	if err := f.fill(t.Context(), l.keys.rows(0)); err != nil {
		t.Fatal(err)
	}
	r, err := l.offer(t.Context(), &site{keys: l.keys, crowd: crowd, shape: shape{followers: 2}}, f, 1, 0.05, 300*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestLagIsSeen(t *testing.T) {
	r := offerTo(t, &fakeCluster{lag: 60 * time.Millisecond})
	if r.Figures[lagP50] < 50 || r.Figures[heldRuns] != 0 || !strings.Contains(strings.Join(r.Misses, " "), "lag") {
		t.Errorf("a lag of 60 ms gave %v", r)
	}
}

func TestAnotherKeysValueIsWrong(t *testing.T) {
	if r := offerTo(t, &fakeCluster{}); r.Wrong.Count != 0 {
		t.Errorf("a correct store gave %v", r)
	}
	if r := offerTo(t, &fakeCluster{swapped: true}); r.Wrong.Count == 0 || r.Figures[heldRuns] != 0 {
		t.Errorf("swapped values gave %v", r)
	}
}

// countingClient notes how many requests go through it.
type countingClient struct {
	cluster
	puts, gets atomic.Int64
}

func (c *countingClient) put(key string, value []byte, done func(error)) {
	c.puts.Add(1)
	c.cluster.put(key, value, done)
}

func (c *countingClient) get(follower int, key string, done func([]byte, error)) {
	c.gets.Add(1)
	c.cluster.get(follower, key, done)
}

func TestTheCrowdMakesAllWritesAndAFifthOfTheReads(t *testing.T) {
	f := &fakeCluster{}
	a, b := &countingClient{cluster: f}, &countingClient{cluster: f}
	offerTo(t, f, a, b)
	// In 1.3 s, 273 writes and 682 reads are due.
	if puts, gets := a.puts.Load()+b.puts.Load(), a.gets.Load()+b.gets.Load(); puts < 200 || gets < 70 || gets > 210 || a.puts.Load() < puts/3 {
		t.Errorf("the crowd made %d writes and %d reads, and its first client %d of the writes", puts, gets, a.puts.Load())
	}
}

func TestLostWriteIsWrong(t *testing.T) {
	f, g := &fakeCluster{}, newLedger()
	g.put(f, "k", func(bench.Digest, error) {})
	first, _ := f.rows.Load("k")
	g.origin = g.origin.Add(-time.Second) // The second write is clearly later.
	g.put(f, "k", func(bench.Digest, error) {})
	f.rows.Store("k", first)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if g.readBack(ctx, f, 1); g.verdict().Count != 1 {
		t.Errorf("got %v, want one wrong answer", g.verdict())
	}
}

func TestSurvivors(t *testing.T) {
	replaced, overlapping, last, unknown := write{1, 0, 5}, write{2, 4, 12}, write{3, 10, 11}, write{4, 1, never}
	if got := survivors([]write{replaced, overlapping, last, unknown}); !slices.Equal(got, []bench.Digest{2, 3, 4}) {
		t.Errorf("got %v", got)
	}
	if got := survivors([]write{unknown}); got != nil {
		t.Errorf("without an acknowledgement, got %v", got)
	}
}

func TestUnansweredRequestsCount(t *testing.T) {
	tallies := make([]tally, 1)
	tallies[0].begin()
	tallies[0].begin()
	tallies[0].end(time.Millisecond, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	sum, _ := total(ctx, period{0, time.Second}, tallies)
	if sum.Served != 0.5 || sum.Latency.P99 < bench.MillisOf(drainTimeout) {
		t.Errorf("got %+v", sum)
	}
}

func TestGapSpansTheFault(t *testing.T) {
	var m gapMeter
	m.acked(90, 100)
	m.struck = 101
	m.acked(99, 102) // Was on its way.
	m.acked(103, 900)
	m.acked(890, 901)
	if m.longest != 798 || m.since != 2 {
		t.Errorf("got a gap of %d, and %d writes since", m.longest, m.since)
	}
}

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	for _, limit := range []float64{0.13, 0.9, 1, 3, 63} {
		got, _ := highestHeld(1, func(scale float64) (bool, error) { return scale <= limit, nil })
		if got > limit || got < limit/1.2 {
			t.Errorf("limit %v: got %v", limit, got)
		}
	}
	if got, _ := highestHeld(1, func(float64) (bool, error) { return false, nil }); got != 0 {
		t.Errorf("nothing held: got %v", got)
	}
}

func TestBadFlagsAreRefused(t *testing.T) {
	for _, args := range []string{"--case nope", "--systems redis", "--runs 0", "--scale NaN", "--keys 0", "--clients -1", "--cpus 3-1", "--followers 61", "--base-port 65500", "slice"} {
		if _, err := parse(strings.Fields(args), io.Discard); err == nil {
			t.Errorf("%s was accepted", args)
		}
	}
	all := cpuSet{0, 1, 2, 3}
	if servers, generator, err := divideCPUs(all, nil, nil); err != nil || servers.String() != "0-1" || generator.String() != "2-3" {
		t.Errorf("by default: %v and %v, %v", servers, generator, err)
	}
	for _, sets := range [][2]cpuSet{{all, nil}, {{0, 1}, {1, 2}}, {{7}, nil}} {
		if _, _, err := divideCPUs(all, sets[0], sets[1]); err == nil {
			t.Errorf("cores %v were accepted", sets)
		}
	}
}

func TestFullSummaryIsShort(t *testing.T) {
	var r report
	for _, h := range headlines {
		entrants := []entrant{{System: valkeyName}, {System: natsName}, {System: etcdName}, {cascadeName, "86 shards"}}
		if h.inCase == caseWrites || h.inCase == caseOneWriter || h.inCase == caseReads {
			entrants = append(entrants, entrant{cascadeName, "1 shard"})
		}
		for i, e := range entrants {
			r.Results = append(r.Results, result{Case: h.inCase, entrant: e, Figures: figures{h.figure: float64(i + 1)}})
		}
	}
	var text strings.Builder
	if r.printSummary(&text); text.Len() > 1700 {
		t.Errorf("%d characters:\n%s", text.Len(), &text)
	}
	if lower, higher := r.rows(headlines[0])[0].Lead, r.rows(headline{casePeak, peakSlices, true})[0].Lead; lower != 1.0/4 || higher != 4.0/3 {
		t.Errorf("the leads over the best peer are %v and %v", lower, higher)
	}
}
