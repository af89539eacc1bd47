package bench

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func smallLoad(w Workload) Options {
	return Options{Workload: w, Seed: 1, Duration: 400 * time.Millisecond, Keys: 20, ValueBytes: 50, WriteRate: 1000, ReadRate: 3000}
}

// lightLoad is for runs that must pass. A client sheds what its own machine is too slow for, and
// smallLoad takes most of a processor under the race detector.
func lightLoad(w Workload) Options {
	opts := smallLoad(w)
	opts.WriteRate, opts.ReadRate = 200, 300
	return opts
}

func mustRun(t *testing.T, addr string, opts Options) *Report {
	t.Helper()
	r, err := Run(t.Context(), addr, opts)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestHonestClusterPassesAlsoWithOldData(t *testing.T) {
	for _, w := range []Workload{Plain, Murmur} {
		t.Run(string(w), func(t *testing.T) {
			addr := new(fakeCluster).start(t, 4)
			open, closed := lightLoad(w), lightLoad(w)
			closed.WriteRate, closed.ReadRate, closed.Writers, closed.Readers = 0, 0, 4, 4
			for _, opts := range []Options{open, open, closed} {
				r := mustRun(t, addr, opts)
				if !r.Passed || r.Reads.Answered == 0 || r.Writes.Answered == 0 || r.Lag.Excess.Count == 0 {
					t.Fatalf("problems %q, figures %+v", r.Problems, r.Figures)
				}
			}
		})
	}
}

func TestAnotherProgramsKeyIsNotOverwritten(t *testing.T) {
	for w, key := range map[Workload]string{Plain: "bench:7", Murmur: "{bench:7}:profile"} {
		client, err := cascade.Dial(t.Context(), new(fakeCluster).start(t, 4), cascade.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if _, err := client.Put(t.Context(), key, []byte("mine")); err != nil {
			t.Fatal(err)
		}
		_, refusal := Run(t.Context(), client.Nodes()[0].Addr, smallLoad(w))
		if item, err := client.Get(t.Context(), key); string(item.Value) != "mine" || !strings.Contains(fmt.Sprint(refusal), key) {
			t.Errorf("%s: the run ended with %v, and left %q, %v", w, refusal, item.Value, err)
		}
	}
}

// onWrite alters the answers to single writes of one kind, and so spares the preload.
func onWrite(kind shard.OpKind, alter func(*fakeShard, shard.Op, *wire.Response)) lie {
	return func(s *fakeShard, req *wire.Request, answer *wire.Response) {
		if req.Verb == wire.Change && s.at > 10 && len(req.Write.Ops) == 1 && req.Write.Ops[0].Kind == kind {
			alter(s, req.Write.Ops[0], answer)
		}
	}
}

func onRead(verb wire.Verb, alter func(*fakeShard, *wire.Request, *wire.Response)) lie {
	return func(s *fakeShard, req *wire.Request, answer *wire.Response) {
		if req.Verb == verb && len(answer.Rows) > 0 {
			alter(s, req, answer)
		}
	}
}

func undo(s *fakeShard, op shard.Op, _ *wire.Response) {
	s.rows(op.Key)[string(op.Key)] = s.replaced[string(op.Key)]
}

func again(s *fakeShard, op shard.Op, _ *wire.Response) { s.apply([]shard.Op{op}) }

var plantedLies = []struct {
	name     string
	workload Workload
	want     string
	lie      lie
}{
	{"flipped bit", Plain, "never written", onRead(wire.Get, func(_ *fakeShard, _ *wire.Request, a *wire.Response) {
		a.Rows[0].Value = bytes.Clone(a.Rows[0].Value)
		a.Rows[0].Value[40] ^= 1
	})},
	{"another key's value", Plain, "never written", onRead(wire.Get, func(s *fakeShard, _ *wire.Request, a *wire.Response) {
		for _, row := range s.rows(nil) {
			a.Rows[0].Value = row.Value
		}
	})},
	{"vanished key", Plain, "hides the write", onRead(wire.Get, func(_ *fakeShard, _ *wire.Request, a *wire.Response) {
		a.Rows[0] = shard.Row{}
	})},
	{"stale cache", Plain, "hides the write", onRead(wire.Get, func(s *fakeShard, req *wire.Request, a *wire.Response) {
		if old, ok := s.replaced[string(req.Keys[0])]; ok {
			a.Rows[0] = old
		}
	})},
	{"position goes back", Plain, "went back", onRead(wire.Get, func(_ *fakeShard, _ *wire.Request, a *wire.Response) {
		a.Position = a.Rows[0].Version
	})},
	{"lost write", Plain, "hides the write", onWrite(shard.OpPut, undo)},
	{"write applied twice", Plain, "one write appears at", onWrite(shard.OpPut, again)},
	{"position used twice", Plain, "two writes were acknowledged", onWrite(shard.OpPut, func(_ *fakeShard, _ shard.Op, a *wire.Response) {
		a.Position = 5
	})},
	{"refused write applied", Plain, "refused", onWrite(shard.OpPut, func(_ *fakeShard, _ shard.Op, a *wire.Response) {
		a.Refusal = *wire.Refuse(wire.TooLarge, "planted")
	})},
	{"increment applied twice", Murmur, "the counter is", onWrite(shard.OpIncrement, again)},
	{"lost delete", Murmur, "was deleted at", onWrite(shard.OpDelete, undo)},
	{"hole in a page", Murmur, "is missing", onRead(wire.Scan, func(_ *fakeShard, _ *wire.Request, a *wire.Response) {
		a.Rows = a.Rows[1:]
	})},
}

func TestPlantedWrongAnswersFailTheRun(t *testing.T) {
	for _, c := range plantedLies {
		t.Run(c.name, func(t *testing.T) {
			addr := (&fakeCluster{lie: c.lie}).start(t, 2)
			opts := smallLoad(c.workload)
			opts.Scratch = true // The lies are for the load, not for the look before it.
			r := mustRun(t, addr, opts)
			if r.Passed || r.Held || !strings.Contains(strings.Join(r.Wrong.Examples, "\n"), c.want) {
				t.Fatalf("passed %v with wrong answers %q, want one with %q", r.Passed, r.Wrong.Examples, c.want)
			}
		})
	}
}

func TestSlowFollowersMissTheLimitButPass(t *testing.T) {
	const delay = 60 * time.Millisecond
	opts := lightLoad(Plain)
	opts.ReadRate = 0
	r := mustRun(t, (&fakeCluster{delay: delay}).start(t, 2), opts)
	if !r.Passed || r.Held || r.Lag.Excess.P50 < MillisOf(delay/2) {
		t.Fatalf("passed %v, held %v, excess lag %v", r.Passed, r.Held, r.Lag.Excess)
	}
}

func TestRefusalsCountAsLate(t *testing.T) {
	asked := map[shard.Position]bool{}
	refuseOnce := onRead(wire.Get, func(_ *fakeShard, req *wire.Request, a *wire.Response) {
		if req.After > 0 && !asked[req.After] {
			asked[req.After], a.Refusal = true, *wire.Refuse(wire.Stale, "planted")
		}
	})
	opts := smallLoad(Plain)
	opts.ReadRate, opts.Scratch = 0, true
	if r := mustRun(t, (&fakeCluster{lie: refuseOnce}).start(t, 1), opts); r.Lag.Late != 1 || r.Held {
		t.Fatalf("late share %v, held %v", r.Lag.Late, r.Held)
	}
}

func TestNewcomersDoNotCountAsLagging(t *testing.T) {
	if r := mustRun(t, (&fakeCluster{joining: "n04"}).start(t, 2), lightLoad(Plain)); !r.Passed || r.Lag.Late != 0 {
		t.Fatalf("passed %v, late share %v", r.Passed, r.Lag.Late)
	}
}

func TestDemoPrintsUntilCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	addr, done := new(fakeCluster).start(t, 2), make(chan error, 1)
	from, to := io.Pipe()
	go func() {
		done <- Demo(ctx, addr, nil, to)
		to.Close()
	}()
	line, _ := bufio.NewReader(from).ReadString('\n')
	cancel()
	from.Close()
	if err := <-done; err != nil || !strings.Contains(line, "lag") {
		t.Fatalf("printed %q, and returned %v", line, err)
	}
}

func TestAFormerMemberIsJudgedFromTheNextPeriod(t *testing.T) {
	l, err := Start(t.Context(), new(fakeCluster).start(t, 1), smallLoad(Plain))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	former, w := l.view(0).readers[0].node.ID, l.Open(Focus{})
	served := map[shard.NodeID]uint64{}
	for _, r := range l.view(0).readers[1:] {
		served[r.node.ID] = 7
	}
	leastIn := func(w *Period) uint64 {
		return slices.Min(slices.Collect(maps.Values(l.followersReads(w, served, nil, nil).Served)))
	}
	if least := leastIn(w); least != 0 {
		t.Fatalf("a follower served nothing, and the least is %d", least)
	}
	l.SetAbsent([]shard.NodeID{former}) // As a member is, it is then not read from.
	w = l.Open(Focus{})
	time.Sleep(time.Millisecond)
	l.SetAbsent(nil)
	during := leastIn(w)
	if after := leastIn(l.Open(Focus{})); during != 7 || after != 0 {
		t.Fatalf("the least is %d in the period of its return, and then %d", during, after)
	}
}

func TestFollowersAreJudgedOverAllIntervalsTogether(t *testing.T) {
	e := evenness{}
	e.add(followersReads{2, map[shard.NodeID]uint64{"a": 100, "b": 0}}, 100)
	e.add(followersReads{2, map[shard.NodeID]uint64{"a": 20, "b": 80}}, 100)
	if least, most := e.shares(); least != 0.8 || most != 1.2 {
		t.Errorf("the shares are from %v to %v", least, most)
	}
}
