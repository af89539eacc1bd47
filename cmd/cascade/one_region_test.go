package main

import (
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestForbidWaitsForTheNodesToHearIt(t *testing.T) {
	layout := &placement.Layout{Version: 5, Nodes: []placement.Node{{ID: "a"}, {ID: "b"}}, Groups: []placement.Group{{Nodes: []shard.NodeID{"a", "b"}}}}
	told := func(versions ...shard.LayoutVersion) survey.Progress {
		s := survey.New(layout)
		for i, version := range versions {
			s.Add(&wire.NodeStatus{Node: layout.Nodes[i].ID, Layout: version})
		}
		return s.Progress()
	}
	judge := untilForbidden(time.Hour)
	if words, err := judge(layout, told(5, 4)); words != "" || err != nil {
		t.Errorf("before b has heard, it says %q and %v", words, err)
	}
	if _, err := untilForbidden(0)(layout, told(5, 4)); err == nil || !strings.Contains(err.Error(), "node b") {
		t.Errorf("if b never hears, it ends with %v", err)
	}
	for _, progress := range []survey.Progress{told(5), told(5, 0)} {
		if words, _ := judge(layout, progress); !strings.Contains(words, "unknown for node b") {
			t.Errorf("if b tells nothing, it says %q", words)
		}
	}
	layout.Version++
	if words, _ := judge(layout, told(5, 5)); words != "Writes need two regions again." {
		t.Errorf("once both have heard, it says %q", words)
	}
}

func TestForbidNamesASilentNodeThatIsBeingDrained(t *testing.T) {
	progress := survey.Progress{Leaving: []survey.Departure{{Node: "b", Seats: 1}}}
	if words, _ := untilForbidden(0)(&placement.Layout{Version: 1}, progress); !strings.Contains(words, "unknown for node b") {
		t.Errorf("it says %q", words)
	}
}
