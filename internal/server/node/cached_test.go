package node

import (
	"testing"
	"time"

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
		key     string
		sent    wire.Sent
		maxAge  time.Duration
		prepare func(*node)
		want    bool
	}{
		"a young proof":                  {"plain", counted, shard.MaxAge, nil, true},
		"an old proof":                   {"plain", counted, time.Millisecond, nil, false},
		"age 0":                          {"plain", counted, 0, nil, false},
		"a pause that the client shows":  {"plain", paused, shard.MaxAge, nil, false},
		"a sighting":                     {"plain", wire.Untold, shard.MaxAge, sighted(now, counted), true},
		"a sighting from before":         {"plain", wire.Untold, shard.MaxAge, sighted(now-1, counted), false},
		"a pause that a sighting shows":  {"plain", wire.Untold, shard.MaxAge, sighted(now, paused), false},
		"a deadline, and no clock check": {"timed", counted, shard.MaxAge, nil, false},
		"a collection":                   {"hash", counted, shard.MaxAge, nil, false},
		"a possible restore":             {"plain", counted, shard.MaxAge, func(n *node) { n.reads.copyViews[0].openIn.Store(8) }, false},
	} {
		n := new(node)
		n.state = store
		n.reads.init(n, 1)
		n.reads.lazyFeed.mesh = new(link.Mesh)
		n.engine.clockChecks.wallLead.Store(int64(clock.WallLead()))
		if n.reads.Readable(0, 1, provenAt(now.Add(-time.Second))); c.prepare != nil {
			c.prepare(n)
		}
		var hits state.Hits
		n.reads.readCached([]shard.Key{{Key: []byte(c.key)}}, c.sent, c.maxAge, now, &hits, state.SparingBytes)
		if hit := hits.Of[0]; hit.Found != c.want || hit.Found && (string(hit.Value) != "v" || hit.Position != 1) {
			t.Errorf("with %s, the cache gave %+v", name, hit)
		}
	}
}
