package node

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// A node remembers its last keptEvents, for up to wire.EventLife.
	keptEvents = 32

	fetchFailed replica.EventKind = "could not fetch a snapshot"
)

// observer implements replica.Observer.
type observer struct {
	*reads
	events *events
}

func (o observer) Happened(e replica.Event) { o.events.add(e) }

func failedFetch(id shard.ID, donor shard.NodeID, err error) replica.Event {
	return replica.Event{Kind: fetchFailed, Shard: id, Peer: donor, Reason: err.Error()}
}

// events logs what the protocol did, away from its steps, and remembers the latest.
type events struct {
	logger   *slog.Logger
	mu       sync.Mutex
	gathered []gathered
	recent   []wire.Event                // Oldest first.
	leaders  map[shard.ID]shard.NodeID   // The last other node to lead each shard.
	departed map[shard.ID][]shard.NodeID // The members that have left each sync set, and whose places no recruit has taken.
	recruits []replica.Event             // The protocol tells of these just before the config that shows whom they replace.
}

// gathered is the same event on some number of shards. It names the first.
type gathered struct {
	replica.Event
	at     time.Time
	shards int
}

// ledBy notes that another node leads a shard, so that a takeover can name it.
func (l *events) ledBy(id shard.ID, primary shard.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leaders == nil {
		l.leaders = map[shard.ID]shard.NodeID{}
	}
	l.leaders[id] = primary
}

// reconfigured notes who has left a sync set, and tells whose place each of the config's recruits takes.
func (l *events) reconfigured(before, after shard.Config) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.departed == nil {
		l.departed = map[shard.ID][]shard.NodeID{}
	}
	gone := slices.Concat(l.departed[after.Shard], shard.Nodes(before.Members))
	gone = slices.DeleteFunc(gone, func(node shard.NodeID) bool {
		_, listed := after.Listed(node)
		return listed
	})
	places := max(0, shard.FullSet-len(after.Members))
	for _, m := range after.Members {
		if _, listed := before.Listed(m.Node); !listed {
			places++
		}
	}
	gone = gone[max(0, len(gone)-places):]
	for _, e := range l.recruits {
		if len(gone) > 0 {
			e.Reason, gone = "in place of "+string(gone[0]), gone[1:]
		}
		l.gather(e)
	}
	l.departed[after.Shard], l.recruits = gone, nil
}

func (l *events) add(e replica.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.Kind == replica.TookOver {
		e.Peer = l.leaders[e.Shard]
		delete(l.leaders, e.Shard)
	}
	if e.Kind == replica.Recruited {
		l.recruits = append(l.recruits, e)
		return
	}
	l.gather(e)
}

// gather needs l.mu.
func (l *events) gather(e replica.Event) {
	i := slices.IndexFunc(l.gathered, func(g gathered) bool { return g.Kind == e.Kind && g.Peer == e.Peer && g.Reason == e.Reason })
	if i >= 0 {
		l.gathered[i].shards++
		return
	}
	if l.gathered = append(l.gathered, gathered{Event: e, at: time.Now(), shards: 1}); len(l.gathered) == 1 {
		time.AfterFunc(gatherFor, l.flush)
	}
}

func (l *events) flush() {
	l.mu.Lock()
	all := l.gathered
	l.gathered = nil
	for _, g := range all {
		l.remember(g)
	}
	l.mu.Unlock()
	for _, g := range all {
		level := slog.LevelInfo
		if g.Kind == replica.Alarm || g.Reason == string(replica.OtherHistory) {
			level = slog.LevelError
		}
		record := slog.NewRecord(g.at, level, string(g.Kind), 0)
		record.Add("shards", g.shards, "first", g.Shard)
		if g.Peer != "" {
			record.Add("peer", g.Peer)
		}
		if g.Reason != "" {
			record.Add("reason", g.Reason)
		}
		if g.Kind == replica.Installed {
			record.Add("from", g.From.Position, "from_epoch", g.From.Epoch, "to", g.To.Position, "to_epoch", g.To.Epoch)
		}
		if ctx := context.Background(); l.logger.Enabled(ctx, level) {
			_ = l.logger.Handler().Handle(ctx, record)
		}
	}
}

func (l *events) remember(g gathered) {
	at := wire.MicrosOf(g.at)
	if n := len(l.recent); n > 0 {
		at = max(at, l.recent[n-1].At+1) // Viewers use it as a cursor.
	}
	if len(l.recent) == keptEvents {
		l.recent = slices.Delete(l.recent, 0, 1)
	}
	l.recent = append(l.recent, wire.Event{At: at, Kind: string(g.Kind), Peer: g.Peer, Reason: g.Reason, Shard: g.Shard, Shards: g.shards})
}

// since returns the remembered events after a time.
func (l *events) since(after wire.Micros) []wire.Event {
	after = max(after, wire.MicrosOf(time.Now().Add(-wire.EventLife)))
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.recent), func(e wire.Event) bool { return e.At <= after })
}
