package node

import (
	"bytes"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxListings is how many pages of keys a node works on at once.
	maxListings = 2
	// listEffort is how many rows one page may pass, which takes a few milliseconds.
	listEffort = 16 << 10
	// listBytes of keys end a page.
	listBytes = 256 << 10
)

// list fills in the answer to a wire.List.
func (r *reads) list(req *wire.Request, out *wire.Response) (err error) {
	r.listings.enter()
	defer r.listings.leave()
	l, size := req.Listing, 0
	out.Rows, out.Count = nil, 0
	walk := state.Walk{Prefix: l.Prefix, From: l.From, Effort: listEffort, Pattern: append([]byte{}, l.Pattern...)}
	out.Document, err = r.node.state.WalkKeys(req.Shard, walk, func(row shard.Row) bool {
		if !l.Types.Has(row.Type) || shard.Reserved(row.Key) || len(l.Prefix) == 0 && shard.InDatabase(row.Key) {
			return true
		}
		if out.Count++; l.Limit == 0 {
			return true
		}
		out.Rows, size = append(out.Rows, shard.Row{Key: bytes.Clone(row.Key), ExpiresAt: row.ExpiresAt}), size+len(row.Key)
		return out.Count < l.Limit && size < listBytes
	})
	out.Position = r.node.state.Position(req.Shard)
	return err
}

// concludeList answers a wire.List whose wait is over. It runs beside the client's other reads, which a page would hold up.
func (c *client) concludeList(z *sleeper, out *wire.Response) {
	defer c.leave(z.req.Verb, z.bytes)
	c.listing.Lock()
	defer c.listing.Unlock()
	if c.awaitRoom() != nil || c.ctx.Err() != nil {
		return
	}
	reads := &c.node.reads
	out, due := reads.finish(c.ctx, z.req, out, z.arrival, nil)
	for due.holdsUp() {
		out, due = reads.finish(c.ctx, z.req, reads.outlive(c.ctx, z.req, due, z.deadline), z.arrival, nil)
	}
	_ = c.send(out) // It fails only if the connection has ended.
}
