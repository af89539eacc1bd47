package placement

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

var histories = flag.Int("placement.histories", 400, "how many seeded histories the planner is checked on")

type diskCopy struct {
	node shard.NodeID
	id   shard.ID
}

// history is a model whose copies take any time to build. It knows by itself which disks
// hold which shards, and checks rule S12 against that at each step of the planner.
type history struct {
	*model
	random *rand.Rand
	data   map[diskCopy]bool
	slow   map[shard.NodeID]bool // They finish no copy.
	// owed has the shards that four hosts of their group have served together, since an operator last gave any up.
	owed map[shard.ID]bool
	log  []string
}

func newHistory(t *testing.T, seed uint64, spec Spec, nodes []Node) *history {
	h := &history{
		model: newModel(t, spec, nodes), random: rand.New(rand.NewPCG(seed, 1)),
		data: map[diskCopy]bool{}, slow: map[shard.NodeID]bool{}, owed: map[shard.ID]bool{}, log: []string{fmt.Sprint("seed ", seed)},
	}
	h.onDisk = func(node shard.NodeID, id shard.ID) bool { return h.data[diskCopy{node, id}] }
	h.watch = h.checkStep
	for id := range shard.ID(spec.Shards) {
		for _, node := range h.layout.Holders(id) {
			h.data[diskCopy{node, id}] = true
		}
	}
	return h
}

func (h *history) note(format string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(format, args...))
}

// pass takes some rounds. After each, nodes free the copies that they no longer keep, and may finish others.
func (h *history) pass(rounds int) {
	for range rounds {
		h.round()
		for id := range shard.ID(h.layout.Shards()) {
			keepers := h.layout.Keepers(id)
			sources, _ := spreadOf(h.layout, h.running(h.layout, id))
			for c := range h.data {
				if c.id == id && !slices.Contains(keepers, c.node) {
					delete(h.data, c)
				}
			}
			for _, node := range keepers {
				if sources > 0 && !h.dead[node] && !h.slow[node] && !h.layout.Halted(id, node) && h.random.IntN(2) == 0 {
					h.data[diskCopy{node, id}] = true
				}
			}
		}
	}
}

// running returns a shard's keepers that are alive and have its data.
func (h *history) running(l *Layout, id shard.ID) []shard.NodeID {
	return slices.DeleteFunc(slices.Clone(l.Keepers(id)), func(n shard.NodeID) bool { return h.dead[n] || !h.data[diskCopy{n, id}] })
}

func spreadOf(l *Layout, nodes []shard.NodeID) (hosts, regions int) {
	hostSet, regionSet := map[string]bool{}, map[shard.Region]bool{}
	for _, n := range nodes {
		hostSet[l.HostOf(n)], regionSet[l.RegionOf(n)] = true, true
	}
	return len(hostSet), len(regionSet)
}

// canWrite reports that the running copies are all that a layout asks of a write.
func (h *history) canWrite(l *Layout, id shard.ID) bool {
	hosts, regions := spreadOf(l, h.running(l, id))
	return (hosts >= shard.FullSet || hosts == shard.MinSet && !l.NeedsThreeDisks(id)) && (regions > 1 || !l.NeedsTwoRegions(id))
}

// checkStep judges a change that no operator has made.
func (h *history) checkStep(before, after *Layout) {
	if change := Diff(before, after); !change.empty() {
		h.note("groups %v, homes %v, states %v, transfers %v, newcomers %v", change.Groups, change.Homes, after.States, after.Transfers, after.Newcomers)
	}
	for id := range shard.ID(after.Shards()) {
		require := func(holds bool, what string) {
			if !holds {
				h.t.Fatalf("shard %d %s; its data runs on %v\n%s\n%+v", id, what, h.running(before, id), strings.Join(h.log, "\n"), after)
			}
		}
		hosts, regions := spreadOf(after, h.running(after, id))
		retired := slices.ContainsFunc(before.Keepers(id), func(n shard.NodeID) bool { return before.States[n] == Drained || before.States[n] == Removing })
		// The hosts that a shard is about to leave count for as long as they are there.
		passing := before.Homes[id].Move.Stage == Switching || slices.ContainsFunc(before.Keepers(id), func(n shard.NodeID) bool { _, goes := before.Transfers[n]; return goes })

		require(!h.canWrite(before, id) || h.canWrite(after, id), "has been stopped")
		require(before.NeedsThreeDisks(id) || !after.NeedsThreeDisks(id) || hosts > shard.FullSet, "has come to need three disks without four running copies")
		require(before.NeedsTwoRegions(id) || !after.NeedsTwoRegions(id) || regions > 1, "has come to need a region that has no running copy")
		require(!before.NeedsThreeDisks(id) || after.NeedsThreeDisks(id) || retired || passing || before.Splitting, "has lost its third disk")
		require(!before.NeedsTwoRegions(id) || after.NeedsTwoRegions(id) || retired, "has lost its second region")
		require(!h.owed[id] || after.NeedsThreeDisks(id), "needs two disks, although four hosts have served it together")
	}
}

// noteService follows a round in which the planner has seen the copies as they still are.
func (h *history) noteService() {
	l := h.layout
	for id := range shard.ID(l.Shards()) {
		settled := slices.DeleteFunc(slices.Clone(l.Holders(id)), func(n shard.NodeID) bool {
			_, goes := l.Transfers[n]
			return goes || l.States[n] != "" || l.Newcomers[n] || !h.Serves(n, id)
		})
		if hosts, _ := spreadOf(l, settled); hosts > shard.FullSet && len(h.SyncSet(id)) == shard.FullSet && !l.Splitting {
			h.owed[id] = true
		}
	}
}

// look gives the planner one step, with nothing else changing.
func (h *history) look() {
	h.advance()
	h.noteService()
}

func (h *history) giveUp(state State, node shard.NodeID) {
	group := h.layout.GroupOf(node)
	if h.edit(func(l *Layout) error { return l.Retire(state, node) }) != nil {
		return
	}
	for id, home := range h.layout.Homes {
		if group == NoGroup || home.involves(group) {
			delete(h.owed, shard.ID(id))
		}
	}
}

// happen lets one random thing befall the first few nodes of a fleet, and returns how many it has afterwards.
func (h *history) happen(fleet []Node, known int) int {
	events := []string{"die", "die", "return", "grow", "grow", "slow", "quick", "remove", "drain", "undrain", "followers", "time", "pause", "stall"}
	event, node, policy := events[h.random.IntN(len(events))], fleet[h.random.IntN(known)].ID, h.layout.Policy
	switch h.note("%s %s", event, node); event {
	case "die":
		h.killUnlessLast(node)
	case "return":
		delete(h.dead, node)
	case "grow":
		for more := 1 + h.random.IntN(4); more > 0 && known < len(fleet); more, known = more-1, known+1 {
			h.slow[fleet[known].ID] = h.random.IntN(2) == 0
		}
	case "slow":
		h.slow[node] = true
	case "quick":
		clear(h.slow)
	case "remove":
		h.giveUp(Removing, node)
	case "drain":
		h.giveUp(Drained, node)
	case "undrain":
		_ = h.edit(func(l *Layout) error { return l.Restore(node) })
	case "followers":
		if policy.Followers = h.random.IntN(4); policy.Followers == 0 && h.layout.Policy.Followers > 0 {
			clear(h.owed)
		}
	case "pause":
		policy.Paused = !policy.Paused && h.random.IntN(2) == 0
	case "time":
		h.silence = []time.Duration{time.Second, time.Minute, time.Hour}[h.random.IntN(3)]
	case "stall":
		h.quiet = time.Hour - h.quiet
	}
	_ = h.edit(func(l *Layout) error { return l.SetPolicy(policy) })
	h.admit(fleet[:known]...)
	return known
}

func TestNoStepOfThePlannerStopsOrWeakensWrites(t *testing.T) {
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playHistory(t, seed)
		})
	}
}

func playHistory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	perHost := []int{1, 1, 2, 3}[random.IntN(4)]
	fleet, known := planFleet(24, 1+random.IntN(3), perHost), shard.FullSet*perHost+random.IntN(6)
	if random.IntN(2) == 0 { // It begins in one region.
		for i := range fleet[:(known+perHost-1)/perHost*perHost] {
			fleet[i].Region = DefaultRegion
		}
	}
	h := newHistory(t, seed, Spec{
		Shards: 1 + random.IntN(6), Followers: random.IntN(min(3, known-shard.MinSet)), SyncSets: 1 + random.IntN(2), LocalSync: random.IntN(6) == 0,
	}, fleet[:known])
	for range 1 + random.IntN(16) {
		h.look()
		known = h.happen(fleet, known)
		h.pass(random.IntN(12))
	}
	h.heal()
}

// heal ends every fault, and requires that the planner then comes to rest with every shard taking writes.
func (h *history) heal() {
	h.note("heal")
	clear(h.dead)
	clear(h.slow)
	h.quiet = 0
	_ = h.edit(func(l *Layout) error { l.Policy.Paused = false; return nil })
	for rounds := 0; h.round() || !h.filled(); rounds++ {
		if h.pass(1); rounds > 1000 {
			h.t.Fatalf("the layout never rests\n%s\n%+v", strings.Join(h.log[:min(len(h.log), 100)], "\n"), h.layout)
		}
	}
	for id, home := range h.layout.Homes {
		if !h.canWrite(h.layout, shard.ID(id)) || len(home.Unfilled) > 0 || home.Move.Stage != "" {
			h.t.Fatalf("shard %d has not recovered\n%s\n%+v", id, strings.Join(h.log, "\n"), h.layout)
		}
	}
}

func (h *history) filled() bool {
	for id := range shard.ID(h.layout.Shards()) {
		if len(h.running(h.layout, id)) < len(h.layout.Keepers(id)) {
			return false
		}
	}
	return true
}
