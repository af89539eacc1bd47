package cascade

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A new client reads nothing from before its start (R3), and neither may the bearer of its
// token. Once the client is as old as a read may be, every read anywhere keeps that rule.
// Until then a token needs a position from after the start for each of its shards, or a name for that moment.

// maxStartShards have positions that always fit a cookie.
const maxStartShards = 128

// coveringStart returns positions that stand for the session and for its client's start, in
// these shards or in all. It learns a few that it lacks, or else waits until none is needed.
func (s *Session) coveringStart(only []ShardID) *route.Session {
	c := s.client
	if c.birth.Left() == 0 {
		return s.seen
	}
	lacking := slices.DeleteFunc(c.theseOrAll(only), func(id ShardID) bool { return s.seen.Observed(id) != 0 && !s.looksBack.Load() })
	covering := c.NewSession().seen
	if len(lacking) > maxStartShards || s.seen.BehindBarrier() {
		covering.Merge(s.seen)
		covering.Follow(c.born)
		return covering
	}
	if !c.learnStart(lacking) {
		time.Sleep(c.birth.Left())
		return s.seen
	}
	covering.Merge(s.seen)
	for _, id := range lacking {
		covering.Observe(id, c.start.After(id))
	}
	return covering
}

// learnStart reads those of the shards that c.start lacks, and reports that it has them all.
func (c *Client) learnStart(shards []ShardID) bool {
	left := c.birth.Left()
	if left == 0 {
		return false
	}
	shards = slices.DeleteFunc(slices.Clone(shards), func(id ShardID) bool { return c.start.After(id) != 0 })
	return c.readInto(c.start, shards, left)
}

// theseOrAll returns each of some shards once, or all shards if none is named.
func (c *Client) theseOrAll(only []ShardID) []ShardID {
	shards := slices.Compact(slices.Sorted(slices.Values(only)))
	for id := ShardID(0); len(only) == 0 && int(id) < c.shards; id++ {
		shards = append(shards, id)
	}
	return shards
}

// readInto reads each of the shards in a session, and reports that all have answered in the time left.
func (c *Client) readInto(session *route.Session, shards []ShardID, left time.Duration) bool {
	answered := make(chan bool, len(shards))
	for _, id := range shards {
		req := wire.Request{Verb: wire.Get, Shard: id, Keys: [][]byte{c.router.KeyIn(id)}, MaxAge: c.birth.Cap(shard.MaxAge)}
		c.router.Submit(&req, route.Plan{Timeout: left, Session: session}, route.ReceiverFunc(func(r *route.Result) { answered <- r.Err == nil }))
	}
	over := time.After(left) // The caller may be a callback, which holds up the answers.
	for range shards {
		select {
		case ok := <-answered:
			if !ok {
				return false
			}
		case <-over:
			return false
		}
	}
	return true
}
