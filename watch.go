package cascade

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Feed selects the writes that Watch yields. In a numbered database those are all of its own, and only After is given.
type Feed struct {
	Tag   string   // Only changes under this tag, given without braces. It implies the shard.
	Shard ShardID  // Without a Tag: every change in this shard, for the admin token only.
	After Position // Exclusive. Zero is the start of the log; a read's Position goes on from that read.
}

// ChangeKind says what a Change did.
type ChangeKind = shard.EffectKind

// The kinds of Change. An expiry is a KeyDeleted, in an Event that is Expired.
const (
	KeyPut     ChangeKind = shard.Put
	KeyDeleted ChangeKind = shard.Delete
	TagDeleted ChangeKind = shard.DeleteTag // Key is the tag. It is empty if the whole Database was flushed.
	// ExpiryChanged gives a string of over 1 KiB a new ExpiresAt. It has no Value, since that stays as it was.
	// A shorter string comes whole, as a KeyPut.
	ExpiryChanged ChangeKind = shard.SetExpiry
	// MembersChanged is a write to a collection, which creates it if need be. One that loses its last member is deleted.
	MembersChanged ChangeKind = shard.PutElement
)

// Change is one effect of a write.
type Change struct {
	Kind      ChangeKind
	Database  Database
	Key       string
	Value     []byte
	ExpiresAt time.Time // Zero means never.

	// These come with MembersChanged.
	Type    Type
	Size    int      // How many members it has afterwards.
	Whole   bool     // Members has all of them, and any other is gone.
	Members []Member // Those that were stored.
	Removed []string
	// Deadlines has those of the stored fields that have a lifetime. A field whose lifetime changes is stored again, and one that expires is removed.
	Deadlines map[string]time.Time
}

func (c *Change) noteDeadline(m command.Member) {
	if m.ExpiresAt == 0 {
		delete(c.Deadlines, string(m.Name))
		return
	}
	if c.Deadlines == nil {
		c.Deadlines = map[string]time.Time{}
	}
	c.Deadlines[string(m.Name)] = timeOf(m.ExpiresAt)
}

// Event is one committed write. To resume after it, set Feed.After to its Position.
type Event struct {
	Shard    ShardID
	Position Position
	Time     time.Time // When the primary took the write.
	Expired  bool      // No client made these changes: lifetimes have ended.
	Changes  []Change
}

// Head returns a position at or past every write confirmed in a shard before the
// call. A Feed after it yields what happens from now on.
func (s *Session) Head(ctx context.Context, id ShardID) (Position, error) {
	if int(id) >= s.client.shards {
		return 0, invalid("there is no shard %d; the cluster has %d", id, s.client.shards)
	}
	item, err := s.In(0).Type(ctx, string(s.client.router.KeyIn(id)), MaxAge(0))
	return item.Position, err
}

// minFeedTimeout outlasts the second for which a node holds an idle Follow.
const minFeedTimeout = 5 * time.Second

// Watch yields committed writes in order, with no gap or repeat, across
// failovers and changes of follower. It ends with an error: the context's,
// ErrTrimmed if no log still holds the next position, or that of a read if no
// copy serves for Options.Timeout. Of the options, Local and MaxAge apply.
//
// A tag's feed leaves out the changes that a later deletion of the tag has
// erased, and goes on with that deletion.
func (s *Session) Watch(ctx context.Context, feed Feed, opts ...ReadOption) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := s.follow(ctx, feed, opts, yield); err != nil {
			yield(Event{}, err)
		}
	}
}

func (s *Session) follow(ctx context.Context, feed Feed, opts []ReadOption, yield func(Event, error) bool) error {
	if strings.Contains(feed.Tag, "}") || len(feed.Tag) > shard.MaxKeyBytes {
		return invalid("a tag is given without braces, and has at most %d bytes", shard.MaxKeyBytes)
	}
	req := wire.Request{Verb: wire.Follow, Shard: feed.Shard, Tag: []byte(feed.Tag)}
	if s.database != 0 {
		if _, err := s.store(nil); err != nil || feed.Tag != "" {
			return cmp.Or(err, invalid("only database 0 has feeds by tag"))
		}
		req.Tag = s.database.Tag()
	}
	if len(req.Tag) > 0 {
		req.Shard = shard.OfTag(req.Tag, s.client.shards)
	}
	timeout := route.DefaultTimeout
	if s.client.timeout > 0 {
		timeout = max(s.client.timeout, minFeedTimeout)
	}
	for {
		plan, err := s.prepare(&req, route.Plan{Timeout: timeout}, opts)
		if err != nil {
			return err
		}
		req.After = feed.After
		result := outlastOverload(ctx, plan, func(plan route.Plan) route.Result { return s.client.router.Do(ctx, &req, plan) })
		if result.Err != nil {
			return result.Err
		}
		for _, entry := range result.Response.Entries {
			if event := s.eventOf(req.Shard, entry, req.Tag, plan.Session); len(event.Changes) > 0 && !yield(event, nil) {
				return nil
			}
		}
		feed.After = max(feed.After, result.Response.Position)
	}
}

// outlastOverload repeats a request that is shed, for as long as its plan allows. A caller
// can repeat a read that has failed, but a watch would end.
func outlastOverload(ctx context.Context, plan route.Plan, attempt func(route.Plan) route.Result) route.Result {
	const firstPause, longestPause = 100 * time.Millisecond, time.Second
	deadline := clock.Now().Add(plan.Timeout)
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		result := attempt(plan)
		if result.Err == nil || result.Err.Code != wire.Overloaded || clock.Now() >= deadline {
			return result
		}
		_ = clock.Sleep(ctx, pause-rand.N(pause/2)) // The next attempt reports a context that has ended.
		plan.Timeout = max(deadline.Sub(clock.Now()), minFeedTimeout)
	}
}

// eventOf returns an entry's event, and adds it to seen unless that is nil. A read that an event prompts must show it.
func (s *Session) eventOf(id ShardID, entry shard.Entry, tag []byte, seen *route.Session) Event {
	if seen != nil {
		s.looksBack.Store(true)
		seen.Observe(id, entry.Position)
	}
	event := Event{Shard: id, Position: entry.Position, Time: timeOf(entry.Date()), Changes: changesOf(entry, tag)}
	event.Expired = entry.Date() != 0 && entry.IsExpiry() // An older release gives a tag's entries without date or outcome.
	return event
}

// changesOf returns an entry's effects under tag, or all of them if tag is empty.
func changesOf(entry shard.Entry, tag []byte) []Change {
	var changes []Change
	for e := range command.Changes(entry) {
		if !e.Under(tag) {
			continue
		}
		database, name := e.Place()
		change := Change{Kind: e.Kind, Database: database, Key: string(name), Value: e.Value, ExpiresAt: timeOf(e.ExpiresAt)}
		if e.Type.IsCollection() {
			change.Kind, change.Type, change.Size, change.Whole, change.Removed = MembersChanged, e.Type, e.Size, e.Whole, Reply(e.Removed).Strings()
			for _, m := range e.Members {
				change.Members = append(change.Members, Member{Name: string(m.Name), Value: m.Value, Score: m.Score})
				change.noteDeadline(m)
			}
		}
		changes = append(changes, change)
	}
	return changes
}
