package node

import (
	"context"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// bulk is the node's few places for making a large answer. Nothing counts an answer until it
// is sent, and its size shows only as it is read. So a read first tries with a sparing arena,
// and starts again in one of these places. Its holder waits for no client and no turn.
type bulk chan struct{}

func (b bulk) enter() { b <- struct{}{} }
func (b bulk) leave() { <-b }

// A query that outgrows a sparing arena may go on for seconds, over millions of members. So it is
// never made in the line of a connection's requests. See journal/final-check-of-features.md.
func mayBeLong(req *wire.Request) bool { return req.Verb == wire.Get && len(req.Queries) > 0 }

// enterInTime is enter for a long query, and reports whether that has a place. A node does not always learn
// that a caller has given up. So the wait is bounded, or the line could hold hours of work for nobody.
func (b bulk) enterInTime(ctx context.Context, arrival shard.Instant) bool {
	select {
	case b <- struct{}{}:
		return true
	default:
	}
	ctx, cancel := context.WithTimeout(ctx, arrival.Add(maxQueryWait).Sub(clock.Now()))
	defer cancel()
	select {
	case b <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *reads) refuseLong(req *wire.Request) *wire.Response {
	return r.refuse(req, wire.Refuse(wire.Overloaded, "too many reads of large collections wait on %s", r.node.ID))
}

// readLarge tries a read again that has outgrown the workspace's arena.
func (c *client) readLarge(req *wire.Request, arrival shard.Instant) (sent bool, err error) {
	if err := c.standAside(); err != nil {
		return false, err
	}
	reads := &c.node.reads
	reads.bulk.enter()
	if sent = reads.tryInto(req, arrival, &c.response, &c.arena); sent {
		err = c.send(&c.response)
	}
	c.dropBuffers()
	if reads.bulk.leave(); err != nil {
		return sent, err
	}
	return sent, c.awaitRoom()
}

// send gives an answer a frame of its own.
func (c *client) send(out *wire.Response) error {
	return c.conn.Send(out.Suit(c.level).Append(make([]byte, 0, answerBytes(out))))
}

// answerBytes is about the size of a read's answer.
func answerBytes(out *wire.Response) int {
	const fieldBytes = 32
	size := fieldBytes
	for i := range out.Rows {
		size += len(out.Rows[i].Key) + len(out.Rows[i].Value) + fieldBytes
	}
	for _, e := range out.Entries {
		size += len(e.Bytes()) + fieldBytes
	}
	return size
}
