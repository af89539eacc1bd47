package bench

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func fleetOf(t *testing.T, nodes, shards int) *placement.Layout {
	t.Helper()
	fleet := make([]placement.Node, nodes)
	for i := range fleet {
		name := fmt.Sprint("n", i)
		fleet[i] = placement.Node{ID: shard.NodeID(name), Region: shard.Region(fmt.Sprint("r", i%6)), Host: name, Addr: name}
	}
	layout, err := placement.Plan(placement.Spec{Shards: shards, Nodes: nodes, Followers: 60}, fleet)
	if err != nil {
		t.Fatal(err)
	}
	return &layout
}

func TestPartsCoverEveryNodeOnceAndKnowOnlyTheirGroups(t *testing.T) {
	const parts = 8
	whole, readers, portion := fleetOf(t, 3000, 4096), map[shard.NodeID]int{}, 0.0
	for _, region := range regionsOf(whole.Nodes) {
		for part := 1; part <= parts; part++ {
			own, err := Share{Region: region, Part: part, Parts: parts}.scope(whole, false)
			if err != nil {
				t.Fatal(err)
			}
			if len(own.layout.Nodes) > 6*64 {
				t.Fatalf("part %d knows %d nodes, which is more than its six groups", part, len(own.layout.Nodes))
			}
			for _, n := range own.nodes {
				readers[n.ID]++
			}
			portion += own.portion
			for _, r := range newPlain(Options{Keys: 100}, own).residents {
				if len(own.layout.Holders(r.shard)) == 0 {
					t.Fatalf("part %d has a key in shard %d, which is not its own", part, r.shard)
				}
			}
		}
	}
	for _, n := range whole.Nodes {
		if readers[n.ID] != 1 {
			t.Fatalf("%d parts read from %s", readers[n.ID], n.ID)
		}
	}
	if math.Abs(portion-1) > 1e-9 {
		t.Fatalf("the parts make %v of the load", portion)
	}
}

func TestPartsThatOutnumberTheGroupsDivideTheNodes(t *testing.T) {
	const parts, shards = 3, 86
	whole, readers, portion := fleetOf(t, 63, shards), map[shard.NodeID]int{}, 0.0
	for _, region := range regionsOf(whole.Nodes) {
		for part := 1; part <= parts; part++ {
			own, err := Share{Region: region, Part: part, Parts: parts}.scope(whole, false)
			if err != nil || len(own.shards) != shards {
				t.Fatalf("part %d has %d shards: %v", part, len(own.shards), err)
			}
			for _, n := range own.nodes {
				readers[n.ID]++
			}
			portion += own.portion
		}
	}
	if len(readers) != len(whole.Nodes) || math.Abs(portion-1) > 1e-9 {
		t.Fatalf("the parts read from %d nodes, and make %v of the load", len(readers), portion)
	}
	if _, err := (Share{Region: "r0", Part: 1, Parts: 12}).scope(whole, false); err == nil {
		t.Fatal("11 nodes were split into 12 parts")
	}
}

func TestAPartOfAFleetStoresItsUsersInFullBatches(t *testing.T) {
	const users, roundSize = 6000, 1 << 20
	own, err := Share{Region: "r0", Part: 1, Parts: 40}.scope(fleetOf(t, 3000, 1024), true)
	if err != nil {
		t.Fatal(err)
	}
	l := &Load{scope: own, workload: newMurmur(Options{Keys: users}, own), samples: make([]item, own.layout.Shards())}
	batches, profiles := 0, map[slot]bool{}
	for round := range l.rounds(roundSize) {
		for _, b := range round {
			batches += min(len(b.rows), 1)
			for _, row := range b.rows {
				if row.opaque && row.slot.field() == profile {
					profiles[row.slot] = true
				}
			}
		}
	}
	if len(profiles) != users || batches > users/5 {
		t.Errorf("%d of %d users took %d batches", len(profiles), users, batches)
	}
}

const stageLength = 800 * time.Millisecond

// runParts runs a generator in each of the fake cluster's two regions, and returns their files.
func runParts(t *testing.T, f *fakeCluster) []string {
	t.Helper()
	f.far = true
	addr, start, opts := f.start(t, 4), time.Now().Add(2*time.Second), lightLoad(Murmur)
	opts.Duration = stageLength
	var paths []string
	var running sync.WaitGroup
	for _, region := range []shard.Region{"here", "there"} {
		out, err := os.Create(filepath.Join(t.TempDir(), "part"))
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		paths = append(paths, out.Name())
		share := Share{Region: region, Part: 1, Parts: 1, Start: start, Stages: []float64{0.5, 1, 1, 1, 1}, Interval: opts.Duration / 2}
		running.Go(func() {
			if _, err := RunShare(t.Context(), addr, opts, share, out); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	return paths
}

func mustMerge(t *testing.T, paths []string, s Selection) *Merged {
	t.Helper()
	m, err := Merge(paths, s)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestMergeAddsUpTheParts(t *testing.T) {
	paths, last := runParts(t, new(fakeCluster)), Selection{From: 4 * stageLength}
	both, near, far := mustMerge(t, paths, last), mustMerge(t, paths[:1], last), mustMerge(t, paths[1:], last)
	all, a, b := both.Stages[0], near.Stages[0], far.Stages[0]
	if !both.Passed || len(both.Stages) != 1 || len(both.Timeline) != 2 {
		t.Fatalf("%d stages and %d rows, with problems %q", len(both.Stages), len(both.Timeline), all.Problems)
	}
	if b.Reads.Answered == 0 || all.Reads.Answered != a.Reads.Answered+b.Reads.Answered || all.Reads.Latency.Count != int64(all.Reads.Answered) {
		t.Errorf("reads %+v are not the sum of %+v and %+v", all.Reads, a.Reads, b.Reads)
	}
	if a.Lag.Excess.Count == 0 || b.Lag.Excess.Count > 0 {
		t.Errorf("%d lag samples beside the primary, and %d elsewhere", a.Lag.Excess.Count, b.Lag.Excess.Count)
	}
	if !strings.Contains(fmt.Sprint(a.Misses), "made 80% of the load") {
		t.Errorf("one part alone misses only %q", a.Misses)
	}
	if _, err := Merge([]string{paths[0], paths[0]}, last); err == nil {
		t.Error("a part was counted twice")
	}

	whole, err := os.ReadFile(paths[1])
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(paths[1], whole[:len(whole)-5], 0o600); err != nil {
		t.Fatal(err)
	}
	if mustMerge(t, paths, last).Passed {
		t.Error("a part that did not finish passed")
	}
}

func TestMergeFailsOnAWrongAnswerOfOnePart(t *testing.T) {
	m := mustMerge(t, runParts(t, &fakeCluster{lie: onWrite(shard.OpIncrement, func(s *fakeShard, op shard.Op, a *wire.Response) {
		if strings.HasPrefix(string(op.Key), "{bench:r1") {
			again(s, op, a)
		}
	})}), Selection{})
	if m.Passed || m.Stages[0].Wrong.Count == 0 {
		t.Fatalf("passed %v with %d wrong answers", m.Passed, m.Stages[0].Wrong.Count)
	}
}

func TestOnlyExcusedPlacesLoseTheirSlowLag(t *testing.T) {
	var one, all Sums
	for _, p := range []place{{"a", "a1"}, {"a", "a2"}, {"b", "b1"}, {"c", "c1"}} {
		one.slowLagOf(p).record(3*time.Second, 0, true)
	}
	if all.add(&one, []string{"a", "b1"}); all.Lag.Late != 1 {
		t.Fatalf("%d late samples are left, want that of c1", all.Lag.Late)
	}
}
