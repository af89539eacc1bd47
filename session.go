package cascade

import (
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/net/route"
)

// Session remembers the highest position that it has read or written in each
// shard, so its reads never go backwards and always show its own writes. It is
// safe for concurrent use, holds no connection and needs no closing.
type Session struct {
	client   *Client
	database Database
	*sessionState
}

// sessionState is what a session has in all databases.
type sessionState struct {
	seen *route.Session
	// looksBack says that seen may have a position from before the client's start: that
	// of a feed's event, or the first outcome of a repeated write.
	looksBack atomic.Bool
}

// NewSession returns an empty session that shares the client's connections.
func (c *Client) NewSession() *Session {
	return &Session{client: c, database: c.database, sessionState: &sessionState{seen: route.NewSession(c.router.Layout().Cluster, c.shards)}}
}

// Token exports the session as a short URL-safe string, for Resume in any
// client of the same cluster. Given keys, it covers only their shards.
//
// In a client's first five seconds, Token may wait for a read of up to 128 shards
// that the session has not used. If one of them is down, it waits until those
// seconds are over. After a Resume of a token that lists no positions, it may wait
// up to a second for them.
func (s *Session) Token(keys ...string) string {
	shards := make([]ShardID, len(keys))
	for i, key := range keys {
		shards[i] = s.ShardOf(key)
	}
	return s.client.pastBarrier(s.coveringStart(shards), shards).Token(shards...)
}

// Resume merges a token into the session. One that is malformed, altered or
// from another cluster changes nothing, and gets ErrInvalid.
func (s *Session) Resume(token string) error { return s.seen.Resume(token) }

// Position returns the highest position that the session has seen in a shard.
func (s *Session) Position(id ShardID) Position { return s.seen.After(id) }
