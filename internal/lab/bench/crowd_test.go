package bench

import (
	"fmt"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/fair"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func crowdLoad(w Workload) Options {
	opts := lightLoad(w)
	opts.Clients = 10
	return opts
}

func TestTheCrowdMakesAllWritesAndAFifthOfTheReads(t *testing.T) {
	f, opts := &fakeCluster{far: true}, crowdLoad(Plain)
	opts.Duration = 2 * time.Second
	r := mustRun(t, f.start(t, 4), opts)
	if !r.Passed {
		t.Fatalf("problems %q", r.Problems)
	}
	if near, all := r.NearExcess.Count, r.WriteExcess.Count; near < all/3 || near > 2*all/3 || r.Lag.Excess.Count > near {
		t.Errorf("of %d writes, %d came from the primary's region, and %d had their lag sampled", all, near, r.Lag.Excess.Count)
	}
	if writers := f.writers.Load(); writers < int64(opts.Clients) {
		t.Errorf("%d clients wrote through %d connections", opts.Clients, writers)
	}

	l, err := Start(t.Context(), f.layout.Nodes[0].Addr, opts)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	const draws = 10_000
	s, thin := l.newSource(), 0
	for range draws {
		c := s.newCall(0)
		if s.anyReader(c); c.client.own != nil {
			thin++
		}
	}
	if math.Abs(float64(thin)/draws-CrowdReadShare) > 0.03 {
		t.Errorf("the crowd makes %d of %d reads", thin, draws)
	}
}

func TestTheCrowdReadsInItsZones(t *testing.T) {
	fair.RunShared(t, func(t *testing.T) {
		opts := crowdLoad(Plain)
		opts.CrowdOnly = true
		r := mustRun(t, (&fakeCluster{zones: 2}).start(t, 4), opts)
		z := r.Zones
		if !r.Passed || z.Own+z.Other != r.Reads.Answered {
			t.Fatalf("of %d reads, %+v, with problems %q", r.Reads.Answered, z, r.Problems)
		}
		if z.Own < z.Other*2 { // A client whose read is slow rightly leaves its zone for a second.
			fair.Timed(t).Errorf("the reads were %+v", z)
		}
	})
}

func TestWrongAnswersToTheCrowdFailTheRun(t *testing.T) {
	opts := crowdLoad(Murmur)
	opts.WriteRate, opts.ReadRate, opts.Scratch = 1000, 0, true
	if r := mustRun(t, (&fakeCluster{lie: onWrite(shard.OpIncrement, again)}).start(t, 2), opts); r.Passed || r.Wrong.Count == 0 {
		t.Fatalf("passed %v with %d wrong answers", r.Passed, r.Wrong.Count)
	}
}

func TestPartsShareTheCrowdEvenly(t *testing.T) {
	regions, all := []shard.Region{"a", "b", "c"}, 0
	for _, region := range regions {
		for part := 1; part <= 2; part++ {
			own := Share{Region: region, Part: part, Parts: 2}.options(Options{Clients: 2000}, scope{portion: 0.1}, regions).Clients
			if all += own; own < 333 || own > 334 {
				t.Errorf("part %d of %s has %d clients", part, region, own)
			}
		}
	}
	if all != 2000 {
		t.Errorf("the parts have %d clients", all)
	}
}

func TestTimelineWithAReconnectionABurstAndPings(t *testing.T) {
	echo, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Echo(t.Context(), echo) //nolint:errcheck // Without it, no ping is counted.
	const step = time.Second
	f, opts := new(fakeCluster), crowdLoad(Murmur)
	opts.Duration, opts.Warmup, opts.ReconnectAt, opts.Ping = 4*step, step, step, []string{echo.LocalAddr().String()}
	opts.WriteRate, opts.ReadRate, opts.Burst = 150, 100, Burst{WriteRate: 600, At: 2 * step, For: step}
	m, err := RunTimeline(t.Context(), f.start(t, 4), opts, step)
	if err != nil {
		t.Fatal(err)
	}
	if !m.Passed || len(m.Stages) != 3 || !m.Stages[1].InBurst {
		t.Fatalf("passed %v in %d stages, with problems %q", m.Passed, len(m.Stages), m.Stages[0].Problems)
	}
	if before, burst := m.Stages[0], m.Stages[1]; burst.Writes.PerSecond < 2*before.Writes.PerSecond || before.Pings.Count == 0 {
		t.Errorf("%.0f writes/s and then %.0f, with %d pings", before.Writes.PerSecond, burst.Writes.PerSecond, before.Pings.Count)
	}
	if writers := f.writers.Load(); writers < 2*int64(opts.Clients) {
		t.Errorf("%d clients that reconnected wrote through %d connections", opts.Clients, writers)
	}
}

func TestTimelineNamesItsBadStretches(t *testing.T) {
	shed, slow := Figures{Writes: Traffic{Failed: 1}}, Figures{WriteExcess: Spread{P99: 14}}
	allowed := slow
	allowed.Pings.P99 = 5
	var m Merged
	for i, f := range []Figures{{}, shed, shed, slow, allowed, slow} {
		f.Seconds, f.Reads.Served = 1, 1
		m.Timeline = append(m.Timeline, Row{From: float64(i), Figures: f, Health: f.health(1)})
	}
	var out strings.Builder
	if m.Print(&out); !strings.Contains(out.String(), "Not held: 1-4 s, 5-6 s\nTroubled: 1-3 s\n") {
		t.Fatal(out.String())
	}
}

func TestServersTellMembersFromFollowers(t *testing.T) {
	layout := &placement.Layout{Homes: make([]placement.Home, 1), Groups: make([]placement.Group, 1)}
	before, after := survey.New(layout), survey.New(layout)
	for i, role := range []wire.Role{wire.Primary, wire.Follower, wire.Secondary, wire.Follower, wire.Follower} {
		node := placement.Node{ID: shard.NodeID(fmt.Sprint("n", i)), Host: fmt.Sprint("h", i/2)}
		layout.Nodes = append(layout.Nodes, node)
		before.Add(&wire.NodeStatus{Node: node.ID, Copies: []wire.CopyStatus{{Role: role, Config: shard.Config{Epoch: 1}}}})
		after.Add(&wire.NodeStatus{Node: node.ID, CPU: time.Second << i, Copies: []wire.CopyStatus{{Role: role, Config: shard.Config{Epoch: 2}}}})
	}
	var s Servers
	for range 2 {
		s.add(ServersBetween(before, after, time.Second), 0.5)
	}
	const want = "31 5 map[n0:1 n2:4] map[h0:3 h1:12] map[0:2]"
	if got := fmt.Sprint(s.Cores, s.MemberCores, s.Members, s.MemberHosts, s.Changed); got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}
