package cascade

import (
	"context"
	"encoding/json"
	"iter"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Cursor is a place in the changes of all shards. Its JSON is a checkpoint of `cascade changes`, so either
// can go on from the other's. It is not safe for concurrent use.
type Cursor struct{ at feed.Cursor }

// MarshalJSON returns the cursor for keeping.
func (c Cursor) MarshalJSON() ([]byte, error) { return json.Marshal(c.at) }

// UnmarshalJSON takes what MarshalJSON has returned.
func (c *Cursor) UnmarshalJSON(text []byte) error {
	c.at = feed.Cursor{}
	return json.Unmarshal(text, &c.at)
}

func (s *Session) logs() *feed.Logs { return feed.New(s.client.router, func(error) {}) }

// Cursor returns one that is past every write which was confirmed before the call. The session's later reads show
// all that lies before it. It waits for a shard that is down.
func (s *Session) Cursor(ctx context.Context) (*Cursor, error) {
	at, err := s.logs().Now(ctx)
	if err != nil {
		return nil, err
	}
	for id, place := range at.Shards {
		s.seen.Observe(ShardID(id), place.Position)
	}
	return &Cursor{*at}, nil
}

// Changes yields every committed write after the cursor, in all shards and databases. Each shard's come in order,
// with no gap or repeat. It moves the cursor past an event as it yields that, so save the cursor once the event has been dealt with.
//
// It waits for a shard that is down, while the others go on. It ends with an error: the context's, ErrNoPerm
// if the token may not read whole shards, or ErrTrimmed if some shard's log does not go on from the cursor.
func (s *Session) Changes(ctx context.Context, cursor *Cursor) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		if err := s.streamChanges(ctx, cursor, yield); err != nil {
			yield(Event{}, err)
		}
	}
}

// shardPage is some entries of a shard.
type shardPage struct {
	shard   ShardID
	entries []shard.Entry
}

func (s *Session) streamChanges(ctx context.Context, cursor *Cursor, yield func(Event, error) bool) error {
	logs := s.logs()
	if err := checkCursor(logs, cursor); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	pages, ended, from := make(chan shardPage), make(chan error, 2), cursor.at.Clone()
	go func() { // The shards do not wait for this, so that a call with a short deadline gets somewhere too.
		if err := logs.CheckAccess(ctx); err != nil {
			ended <- err
		}
	}()
	go func() {
		ended <- logs.EachShard(ctx, func(ctx context.Context, id ShardID) error {
			return logs.Follow(ctx, id, from.Shards[id].Point, func(entries []shard.Entry) error {
				select {
				case pages <- shardPage{id, entries}:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
		})
	}()
	for {
		select {
		case err := <-ended:
			return err
		case page := <-pages:
			for _, entry := range page.entries {
				cursor.at.Shards[page.shard].Point = entry.Point
				if event := s.eventOf(page.shard, entry, nil, s.seen); len(event.Changes) > 0 && !yield(event, nil) {
					return nil
				}
			}
		}
	}
}

func checkCursor(logs *feed.Logs, cursor *Cursor) error {
	if cursor == nil || cursor.at.Cluster == "" {
		return invalid("the cursor is empty; take one from Cursor, or from the JSON of an earlier one")
	}
	if err := logs.Check(&cursor.at); err != nil {
		return invalid("the cursor does not fit: %v", err)
	}
	if slices.ContainsFunc(cursor.at.Shards, func(p feed.Place) bool { return p.Rows != feed.RowsDone }) {
		return invalid("the cursor has not had all the present data yet; let `cascade changes --from-start` finish that")
	}
	return nil
}
