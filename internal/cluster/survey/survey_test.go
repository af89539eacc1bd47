package survey

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

type copies map[shard.NodeID]*wire.CopyStatus

func config(epoch shard.Epoch, nodes ...shard.NodeID) shard.Config {
	c := shard.Config{Epoch: epoch}
	for _, node := range nodes {
		c.Members = append(c.Members, shard.Member{Node: node})
	}
	return c
}

// surveyOf returns a healthy shard on five nodes in two regions, as changed by edit.
func surveyOf(edit func(copies)) *Survey {
	layout := &placement.Layout{Groups: make([]placement.Group, 1), Homes: make([]placement.Home, 1)}
	all := copies{}
	for i, parent := range []shard.NodeID{"", "", "", "n1", "n3"} {
		id := shard.NodeID(fmt.Sprint("n", i))
		layout.Nodes = append(layout.Nodes, placement.Node{ID: id, Region: shard.Region(fmt.Sprint("r", i%2))})
		layout.Groups[0].Nodes = append(layout.Groups[0].Nodes, id)
		all[id] = &wire.CopyStatus{Config: config(1, "n0", "n1", "n2"), Writable: i == 0, Serving: true, Parent: parent, Committed: shard.Point{Position: 9}}
	}
	edit(all)
	s := New(layout)
	for _, node := range layout.Nodes {
		if c := all[node.ID]; c != nil {
			s.Add(&wire.NodeStatus{Node: node.ID, Copies: []wire.CopyStatus{*c}})
		} else {
			s.Silent[node.ID] = "no answer after 1s"
		}
	}
	return s
}

func TestStatusLeadsWithTheWorstProblem(t *testing.T) {
	for want, edit := range map[string]func(copies){
		"Healthy":                                              func(copies) {},
		"WARNING: node n4: no answer":                          func(c copies) { delete(c, "n4") },
		"OUTAGE: shard 0 on node n0: no writes":                func(c copies) { delete(c, "n0") },
		"OUTAGE: shard 0 on node n1: no writes":                func(c copies) { c["n4"].Config = config(2, "n1", "n2") },
		"WARNING: shard 0: the sync set has 2 of 3":            func(c copies) { c["n0"].Config = config(2, "n0", "n1") },
		"WARNING: shard 0: the sync set is all in region r0":   func(c copies) { c["n0"].Config = config(2, "n0", "n2", "n4") },
		"WARNING: shard 0 on nodes n3, n4: waits for a donor":  func(c copies) { c["n3"].Problem, c["n4"].Problem = "waits for a donor", "waits for a donor" },
		"WARNING: shard 0 on node n3: a copy has no fresh pro": func(c copies) { c["n3"].Serving = false },
	} {
		var out strings.Builder
		summary := surveyOf(edit).Summarise()
		if summary.Print(&out); !strings.HasPrefix(out.String(), want) || summary.HasOutage() != strings.HasPrefix(want, "OUTAGE") {
			t.Errorf("got:\n%swant it to start with %q", &out, want)
		}
	}
}

func TestStatusSaysWhyANewCopyWillNeverBeFinished(t *testing.T) {
	newcomer := func(l *placement.Layout) { l.Newcomers = map[shard.NodeID]bool{"n4": true} }
	guest := func(l *placement.Layout) {
		l.Groups = []placement.Group{{Nodes: l.Groups[0].Nodes[:4]}, {Nodes: l.Groups[0].Nodes[4:]}}
		l.Homes[0].Move = placement.Move{Stage: placement.Copying, Other: 1}
	}
	for problem, want := range map[string]string{"it is catching up": "Healthy", wire.TooSlow: "WARNING: shard 0 on node n4: " + wire.TooSlow} {
		for _, arrive := range []func(*placement.Layout){newcomer, guest} {
			s := surveyOf(func(c copies) { c["n4"].Serving, c["n4"].Problem = false, problem })
			arrive(s.Layout)
			var out strings.Builder
			if s.Summarise().Print(&out); !strings.HasPrefix(out.String(), want) {
				t.Errorf("got:\n%swant it to start with %q", &out, want)
			}
		}
	}
}

func TestStatusKnowsThatAStandstillServesReads(t *testing.T) {
	for ending, want := range map[string]bool{"": true, wire.StandsStill: false} {
		problems := fmt.Sprint(surveyOf(func(all copies) {
			for _, c := range all {
				c.Serving, c.Writable = false, false
			}
			all["n0"].Problem = "a write needs three disks" + ending
		}).Problems())
		if strings.Contains(problems, "no copy serves reads") != want {
			t.Errorf("with %q: got %s", ending, problems)
		}
	}
}

func TestFarNodeHasTimeForItsHandshakes(t *testing.T) {
	layout := surveyOf(func(copies) {}).Layout
	if got := timeoutFor(layout, 0, "n1"); got != Timeout {
		t.Errorf("with no distances a node has %v, want %v", got, Timeout)
	}
	const trip = 215 * time.Millisecond
	layout.Distances = placement.Distances{Regions: []shard.Region{"r0", "r1"}, RTT: [][]float64{{0, 215}, {215, 0}}}
	// Six round trips for a first answer, and two more to repair a lost packet.
	if got := timeoutFor(layout, 0, "n1"); got < 8*trip {
		t.Errorf("a node %v away has only %v", trip, got)
	}
}

func TestStatusWarnsOfAnUnreachableControlStore(t *testing.T) {
	s := surveyOf(func(copies) {})
	s.Status["n0"].Store.Cut = true
	if problems := fmt.Sprint(s.Problems()); !strings.Contains(problems, "majority of the control store") {
		t.Errorf("got %s", problems)
	}
}

func TestStatusNamesAControlMemberThatIsDown(t *testing.T) {
	s := surveyOf(func(copies) {})
	for _, status := range s.Status {
		status.Store.Unreached = []string{"10.0.0.2:7000"}
	}
	if problems := s.Problems(); len(problems) != 1 || !strings.HasSuffix(problems[0].What, "10.0.0.2:7000") {
		t.Errorf("got %v, want one problem that names the member", problems)
	}
}

func TestLocateUsesTheNewestConfigAndNullsTheSilent(t *testing.T) {
	got, err := json.Marshal(surveyOf(func(c copies) {
		c["n4"].Config = config(3, "n1", "n2")
		delete(c, "n0")
	}).Locate(0))
	want := `{"shard":0,"epoch":3,"primary":"n1","secondaries":["n2"],"followers":[{"id":"n0","parent":null,"position":null},` +
		`{"id":"n3","parent":"n1","position":9},{"id":"n4","parent":"n3","position":9}]}`
	if err != nil || string(got) != want {
		t.Fatalf("got %s, %v\nwant %s", got, err, want)
	}
}

func TestTreeShowsEveryNodeOnce(t *testing.T) {
	var out strings.Builder
	surveyOf(func(c copies) { delete(c, "n3") }).DrawTree(&out, 0)
	want := `shard 0, epoch 1
n0 (r0) primary at 9, proof 0s old
├─ n1 (r1) secondary at 9, proof 0s old
└─ n2 (r0) secondary at 9, proof 0s old
not known to be attached:
n3 (r1): no answer
└─ n4 (r0) at 9, proof 0s old
`
	if out.String() != want {
		t.Fatalf("got:\n%swant:\n%s", &out, want)
	}
	out.Reset()
	surveyOf(func(c copies) { c["n3"].Parent = "n4" }).DrawTree(&out, 0)
	if strings.Count(out.String(), "n3") != 1 {
		t.Fatalf("a cycle was drawn as:\n%s", &out)
	}
}

func TestStatusReportsMembersThatShareAHost(t *testing.T) {
	s := surveyOf(func(copies) {})
	s.Layout.Nodes[0].Host, s.Layout.Nodes[2].Host = "h", "h"
	if got := s.Problems(); len(got) != 1 || !strings.Contains(got[0].What, "on one host") {
		t.Errorf("got %+v, want a warning of members on one host", got)
	}
}
