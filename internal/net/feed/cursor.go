package feed

import (
	"context"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Cursor is a reader's place in every shard of a cluster. It is stored as JSON.
type Cursor struct {
	Cluster shard.ClusterID `json:"cluster"`
	Shards  []Place         `json:"shards"`
}

// Place is how far a reader has come in one shard.
type Place struct {
	shard.Point      // Of the last entry that it has had.
	Rows        Rows `json:"rows,omitempty"`
}

// Rows says whether a reader has had the keys that a shard held before its entries.
type Rows string

// The states of Rows.
const (
	RowsDone  Rows = ""      // It has had them, or does not want them.
	RowsDue   Rows = "due"   // It has had nothing of the shard, and its Point means nothing.
	RowsBegun Rows = "begun" // It may have had some, as they were at its Point or before.
)

// Clone returns a cursor that moves apart from c.
func (c *Cursor) Clone() *Cursor { return &Cursor{c.Cluster, slices.Clone(c.Shards)} }

// Start returns the cursor of a reader that wants the present data first.
func (l *Logs) Start() *Cursor {
	layout := l.router.Layout()
	return &Cursor{layout.Cluster, slices.Repeat([]Place{{Rows: RowsDue}}, layout.Shards())}
}

// Now returns a cursor that is past every write which was acknowledged before the call. It waits out any Outage.
func (l *Logs) Now(ctx context.Context) (*Cursor, error) {
	c := l.Start()
	err := l.EachShard(ctx, func(ctx context.Context, id shard.ID) error {
		return l.Outlast(ctx, func() error {
			head, err := l.head(ctx, id, 0)
			c.Shards[id] = Place{Point: shard.Point{Position: head}}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}

// Check fails unless the cursor is one of this cluster.
func (l *Logs) Check(c *Cursor) error {
	layout := l.router.Layout()
	switch {
	case c.Cluster != layout.Cluster:
		return fmt.Errorf("it is of cluster %q, and this is cluster %q", c.Cluster, layout.Cluster)
	case len(c.Shards) != layout.Shards():
		return fmt.Errorf("it has %d shards, and the cluster has %d", len(c.Shards), layout.Shards())
	}
	for id, place := range c.Shards {
		if !slices.Contains([]Rows{RowsDone, RowsDue, RowsBegun}, place.Rows) {
			return fmt.Errorf("the rows of its shard %d are %q, which this release does not know", id, place.Rows)
		}
	}
	return nil
}
