package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// TagPlan is what putting one tag back would change in a live cluster.
type TagPlan struct {
	Added, Replaced, Deleted []string // Stored keys, in order.
	Unchanged                int

	cluster  *Cluster
	tag      []byte
	wanted   tagRows
	versions map[string]shard.Position // Of the keys that exist.
	listedAt shard.Position
}

// tagRows is a rowSink that keeps one tag's keys, each as a whole item.
type tagRows struct {
	tag   []byte
	items map[string]item
}

func newTagRows(tag []byte) tagRows { return tagRows{tag, map[string]item{}} }

func (t tagRows) begin() error {
	clear(t.items)
	return nil
}

func (t tagRows) add(it item) error {
	if !bytes.Equal(shard.Tag(it.Key), t.tag) || shard.Reserved(it.Key) {
		return nil
	}
	if it = it.clone(); it.continues {
		it = t.items[string(it.Key)].extended(it)
	}
	t.items[string(it.Key)] = it
	return nil
}

func (it item) clone() item {
	it.Key, it.Value, it.members = bytes.Clone(it.Key), bytes.Clone(it.Value), slices.Clone(it.members)
	for i, m := range it.members {
		it.members[i].Name, it.members[i].Value = bytes.Clone(m.Name), bytes.Clone(m.Value)
	}
	return it
}

// sameContents compares two whole items of one key, whose members may be in any order. It sorts those of present.
func sameContents(present, wanted item) bool {
	if present.Type != wanted.Type || present.ExpiresAt != wanted.ExpiresAt || len(present.members) != len(wanted.members) {
		return false
	}
	byName := func(a, b command.Member) int { return bytes.Compare(a.Name, b.Name) }
	inOrder := slices.Clone(wanted.members) // A small collection is put back in its own order.
	slices.SortFunc(inOrder, byName)
	slices.SortFunc(present.members, byName)
	return bytes.Equal(present.Value, wanted.Value) && slices.EqualFunc(present.members, inOrder, func(a, b command.Member) bool {
		return byName(a, b) == 0 && bytes.Equal(a.Value, b.Value) && a.Score == b.Score && a.ExpiresAt == b.ExpiresAt
	})
}

// PlanTag checks the files that hold a tag, and compares its keys there with the cluster's. It changes nothing.
func (c *Cluster) PlanTag(ctx context.Context, from Origin, tag string) (*TagPlan, error) {
	if tag == "" || strings.Contains(tag, "}") || len(tag) > shard.MaxKeyBytes {
		return nil, fmt.Errorf("a tag is given without braces, and has 1 to %d bytes", shard.MaxKeyBytes)
	}
	return c.plan(ctx, from, []byte(tag), fmt.Sprintf("the tag %.100q had no key then, so nothing was changed; `cascade del --tag` deletes a tag", tag))
}

// PlanDatabase is PlanTag for all of a numbered database.
func (c *Cluster) PlanDatabase(ctx context.Context, from Origin, database shard.Database) (*TagPlan, error) {
	if database == 0 || database >= shard.Databases {
		return nil, fmt.Errorf("the databases that can be restored alone are 1 to %d", shard.Databases-1)
	}
	return c.plan(ctx, from, database.Tag(), fmt.Sprintf("database %d had no key then, so nothing was changed; FLUSHDB empties a database", database))
}

func (c *Cluster) plan(ctx context.Context, from Origin, tag []byte, ifEmpty string) (*TagPlan, error) {
	s, err := from.open(ctx, noCut)
	if err != nil {
		return nil, err
	}
	defer s.close()
	p := &TagPlan{cluster: c, tag: tag, wanted: newTagRows(tag)}
	part, present := shard.OfTag(p.tag, len(s.manifest.Shards)), newTagRows(p.tag)
	if err := s.check(ctx, []shard.ID{part}, c.progress); err != nil {
		return nil, err
	}
	if err := s.read(ctx, part, 1, func(it item, _ Line) error { return cmp.Or(ctx.Err(), p.wanted.add(it)) }); err != nil {
		return nil, err
	}
	if len(p.wanted.items) == 0 { // A slip in the tag or the time must not delete a user.
		return nil, errors.New(ifEmpty)
	}
	id := shard.OfTag(p.tag, c.shards)
	read, err := c.readShard(ctx, id, present)
	if err != nil {
		return nil, err
	}
	now, err := c.askTime(ctx, id)
	if err != nil {
		return nil, err
	}
	p.listedAt = read.at.Position
	p.compare(present.items, now)
	return p, nil
}

func (p *TagPlan) compare(present map[string]item, now shard.WallTime) {
	maps.DeleteFunc(present, func(_ string, it item) bool { return it.Due(now) })
	p.versions = map[string]shard.Position{}
	for key, it := range present {
		p.versions[key] = it.Version
	}
	maps.DeleteFunc(p.wanted.items, func(_ string, it item) bool { return it.Due(now) })
	for _, key := range slices.Sorted(maps.Keys(p.wanted.items)) {
		switch old, exists := present[key]; {
		case !exists:
			p.Added = append(p.Added, key)
		case !sameContents(old, p.wanted.items[key]):
			p.Replaced = append(p.Replaced, key)
		default:
			p.Unchanged++
		}
		delete(present, key)
	}
	p.Deleted = slices.Sorted(maps.Keys(present))
}

// Apply changes the plan's keys and no others: in one write if they fit, and otherwise in several.
// It stops at a write with a key that has changed since the plan was made.
func (p *TagPlan) Apply(ctx context.Context) error {
	w := tagWriter{cluster: p.cluster, tag: p.tag, searched: p.listedAt, written: map[string]bool{}}
	err := w.writeAll(ctx, p.steps())
	if conflicts(err) {
		err = errors.New("a listed key has been written since the list was made, and that write is kept")
	}
	if err != nil && !w.touched {
		return fmt.Errorf("%w\nNothing was changed. Run the command again for a new list", err)
	}
	if err != nil {
		return fmt.Errorf("%w\nThe tag may be only partly restored. Run the command again", err)
	}
	if w.writes > 1 {
		fmt.Fprintf(p.cluster.progress, "the changes took %d writes, so readers may have seen a part of them\n", w.writes)
	}
	return nil
}

// tagStep is the ops for a key, or for a piece of a collection.
type tagStep struct {
	ops       []shard.Op
	continues bool
	version   shard.Position // The key's when it was listed.
	members   int
	cost      int // As item.cost has it.
}

func (p *TagPlan) steps() (steps []tagStep) {
	for _, key := range slices.Concat(p.Added, p.Replaced) {
		for _, piece := range p.wanted.items[key].pieces() {
			steps = append(steps, tagStep{piece.appendOps(nil), piece.continues, p.versions[key], len(piece.members), piece.cost()})
		}
	}
	for _, key := range p.Deleted {
		steps = append(steps, tagStep{ops: []shard.Op{{Kind: shard.OpDelete, Key: []byte(key)}}, version: p.versions[key], cost: len(key)})
	}
	return steps
}
