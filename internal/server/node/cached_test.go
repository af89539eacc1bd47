package node

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestTheCacheAnswersOnlyWhatTheReadRuleAllows(t *testing.T) {
	store, err := state.Open(state.Options{Dir: t.TempDir(), Memory: state.MinMemory})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	entry := shard.Draft{Effects: []shard.Effect{
		{Kind: shard.Put, Key: []byte("plain"), Value: []byte("v")},
		{Kind: shard.Put, Key: []byte("timed"), Value: []byte("v"), ExpiresAt: clock.Wall() + 3600e3},
		{Kind: shard.Put, Key: []byte("hash"), Value: []byte("v"), Type: shard.TypeHash},
	}}.After(shard.Point{})
	if err := store.Apply(0, []shard.Entry{entry}); err != nil {
		t.Fatal(err)
	}
	now := clock.Now()
	counted := wire.Sent{Reading: now.Add(-time.Minute), Latest: now}
	paused := wire.Sent{Reading: counted.Reading, Latest: now.Add(time.Minute)}
	sighted := func(asked shard.Instant, sent wire.Sent) func(*node) {
		return func(n *node) { n.engine.sightings.publish(freshness.Sighting{Asked: asked, Sent: sent}) }
	}
	for name, c := range map[string]struct {
		key       string
		sent      wire.Sent
		maxAge    time.Duration
		prepare   func(*node)
		want      bool
		meanwhile func(*node) // Between the lookup and the verdict.
	}{
		"a young proof":                  {"plain", counted, shard.MaxAge, nil, true, nil},
		"an old proof":                   {"plain", counted, time.Millisecond, nil, false, nil},
		"age 0":                          {"plain", counted, 0, nil, false, nil},
		"a pause that the client shows":  {"plain", paused, shard.MaxAge, nil, false, nil},
		"a sighting":                     {"plain", wire.Untold, shard.MaxAge, sighted(now, counted), true, nil},
		"a sighting from before":         {"plain", wire.Untold, shard.MaxAge, sighted(now-1, counted), false, nil},
		"a pause that a sighting shows":  {"plain", wire.Untold, shard.MaxAge, sighted(now, paused), false, nil},
		"a deadline, and no clock check": {"timed", counted, shard.MaxAge, nil, false, nil},
		"a collection":                   {"hash", counted, shard.MaxAge, nil, false, nil},
		"a possible restore":             {"plain", counted, shard.MaxAge, func(n *node) { n.reads.copyViews[0].openIn.Store(8) }, false, nil},
		"a later standstill":             {"plain", counted, shard.MaxAge, func(n *node) { n.reads.copyViews[0].stoodAt.Store(2) }, false, nil},
		"a sighting after the lookup":    {"plain", wire.Untold, shard.MaxAge, nil, true, sighted(now, counted)},
		"a proof after the lookup":       {"plain", counted, 0, nil, false, func(n *node) { n.reads.Readable(0, 2, provenAt(now)) }},
		"damage after the lookup":        {"plain", counted, shard.MaxAge, nil, false, func(n *node) { n.reads.Readable(0, 0, freshness.Date{}) }},
	} {
		n := new(node)
		n.state = store
		n.reads.init(n, 1)
		n.reads.lazyFeed.mesh = new(link.Mesh)
		n.engine.clockChecks.wallLead.Store(int64(clock.WallLead()))
		if n.reads.Readable(0, 1, provenAt(now.Add(-time.Second))); c.prepare != nil {
			c.prepare(n)
		}
		turn, probes := n.reads.NewTurn(), []state.Probe{{Row: shard.Row{Key: []byte(c.key)}}}
		p := &probes[0]
		turn.Begin(now)
		turn.Warm(probes)
		kept := turn.Find(p) && p.Type == shard.TypeString && turn.Keep(p)
		if c.meanwhile != nil {
			c.meanwhile(n)
		}
		turn.Judge(c.maxAge, c.sent)
		served := kept && turn.Fresh(0) && turn.Unexpired(p.ExpiresAt)
		if served != c.want || served && (string(p.Value) != "v" || p.Position != 1) {
			t.Errorf("with %s, the cache gave %+v, served: %v", name, p.Row, served)
		}
	}
}

func TestCachedAnswersGatherOnlyInATurn(t *testing.T) {
	line := admit.NewLine()
	var others []*admit.Turn
	for other := new(line.Turn()); other.TryBegin(1); other = new(line.Turn()) {
		others = append(others, other)
	}
	c := &client{turn: line.Turn(), workspace: new(workspace)}
	if !c.makeRoom(state.SparingBytes/2) || c.makeRoom(state.SparingBytes/2+1) {
		t.Error("with no turn free, want room for little")
	}
	others[0].End()
	if !c.makeRoom(wire.FullFrameBytes) || !c.turn.Held() || c.makeRoom(wire.FullFrameBytes+1) {
		t.Error("with a turn free, want it taken, and room for a frame")
	}
}
