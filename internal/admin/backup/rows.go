package backup

import (
	"context"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rows is all of a shard's keys at one point. They wait in a temporary file, since a donor may fail midway,
// and waits for no slow reader.
type Rows struct {
	shard.Point
	Lines int64
	file  *depot.Spool
}

// WithRows reads a shard, with every write that was acknowledged before the call, and lends the rows to use.
// It waits out any failure of the cluster, and for its turn among other calls.
func (c *Cluster) WithRows(ctx context.Context, id shard.ID, use func(*Rows) error) error {
	if err := c.lendings.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lendings.Release(1)
	var rows Rows
	defer func() { rows.file.Close() }()
	restart := func() (_ io.Writer, err error) {
		rows.file.Close()
		rows.file, err = depot.NewSpool()
		return rows.file, err
	}
	d := &dump{restart: restart, out: newCompressor(), tally: new(tally)}
	err := c.logs.Outlast(ctx, func() error {
		from, err := c.readShard(ctx, id, d)
		if err != nil && !isFinal(err) {
			return feed.Outage{Err: err}
		}
		rows.Point, rows.Lines = from.at, d.rows
		return err
	})
	if err == nil {
		err = d.out.Close()
	}
	if err != nil {
		return err
	}
	return use(&rows)
}

// Each visits the keys in order. A large collection comes in several pieces.
func (r *Rows) Each(visit func(Piece) error) error {
	text, err := zstd.NewReader(r.file.Contents(), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	_, err = readLines(text, 1, func(it item, _ Line) error { return visit(Piece{it}) })
	return err
}

// Piece is a string, or some or all of the members of a collection.
type Piece struct{ item }

// Members returns those of a collection.
func (p Piece) Members() []command.Member { return p.members }

// Continues reports that the piece adds to the one before it.
func (p Piece) Continues() bool { return p.continues }

// Ops returns those that store the piece.
func (p Piece) Ops() []shard.Op { return p.appendOps(nil) }

// itemOf returns what a change puts into its key.
func itemOf(c *command.Change) item {
	row := shard.Row{Key: c.Key, Value: c.Value, ExpiresAt: c.ExpiresAt, Type: c.Type}
	return item{Row: row, members: c.Members, continues: c.Type.IsCollection() && !c.Whole}
}

// OpsFor returns the ops that repeat a change in a cluster which has the key as it was. If it is partial, they need
// the key to be there, and begin with an optional check of that. It reports false if only a new copy of the key will do.
func OpsFor(c *command.Change) (ops []shard.Op, ok bool) {
	it := itemOf(c)
	store := func(piece item) error {
		ops = piece.appendOps(ops)
		return nil
	}
	switch {
	case c.Kind == shard.Delete:
		return []shard.Op{{Kind: shard.OpDelete, Key: c.Key}}, true
	case c.Kind == shard.DeleteTag:
		return []shard.Op{{Kind: shard.OpDeleteTag, Key: c.Key}}, true
	case c.Kind == shard.Put && !c.Type.IsCollection():
		return it.appendOps(nil), true
	case c.Kind == shard.Put && c.Whole:
		_ = it.split(slices.Values(c.Members), store)
		return ops, true
	case c.Kind != shard.SetExpiry && (c.Kind != shard.Put || !command.GoesByName(c.Type)):
		return nil, false
	}
	// The new deadline comes first, so that the old one cannot end the key between two batches.
	ops = append(ops, shard.Op{Kind: shard.OpCheck, Key: c.Key, If: shard.IfExists, Optional: true}, expiryOp(c.Key, c.ExpiresAt))
	removed := make([]command.Member, len(c.Removed))
	for i, name := range c.Removed {
		removed[i].Name = name
	}
	_ = it.split(slices.Values(removed), func(piece item) error {
		ops = append(ops, piece.removal())
		return nil
	})
	_ = it.split(slices.Values(c.Members), store)
	return ops, true
}

// expiryOp gives a key a deadline, or none if that is zero.
func expiryOp(key []byte, at shard.WallTime) shard.Op {
	op := shard.Op{Kind: shard.OpExpire, Key: key}
	if at != 0 {
		op.Expiry, op.Number = shard.ExpiryAt, int64(at)
	}
	return op
}
