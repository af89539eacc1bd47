package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/protocol/collection"
	"github.com/cascade-kv/cascade/internal/shard"
)

// TagPlan is what putting one tag back would change in a live cluster.
type TagPlan struct {
	Added, Replaced, Deleted []string // Keys, in order.
	Unchanged                int

	cluster *Cluster
	tag     []byte
	wanted  tagRows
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
	byName := func(a, b collection.Member) int { return bytes.Compare(a.Name, b.Name) }
	inOrder := slices.Clone(wanted.members) // A small collection is put back in its own order.
	slices.SortFunc(inOrder, byName)
	slices.SortFunc(present.members, byName)
	return bytes.Equal(present.Value, wanted.Value) && slices.EqualFunc(present.members, inOrder, func(a, b collection.Member) bool {
		return byName(a, b) == 0 && bytes.Equal(a.Value, b.Value) && a.Score == b.Score
	})
}

// PlanTag checks the files that hold a tag, and compares its keys there with the cluster's. It changes nothing.
func (c *Cluster) PlanTag(ctx context.Context, from Origin, tag string) (*TagPlan, error) {
	if tag == "" || strings.Contains(tag, "}") || len(tag) > shard.MaxKeyBytes {
		return nil, fmt.Errorf("a tag is given without braces, and has 1 to %d bytes", shard.MaxKeyBytes)
	}
	s, err := from.open(ctx, noCut)
	if err != nil {
		return nil, err
	}
	defer s.close()
	p := &TagPlan{cluster: c, tag: []byte(tag), wanted: newTagRows([]byte(tag))}
	part, present := shard.OfTag(p.tag, len(s.manifest.Shards)), newTagRows(p.tag)
	if err := s.check(ctx, []shard.ID{part}, c.progress); err != nil {
		return nil, err
	}
	if err := s.read(ctx, part, 1, func(it item, _ Line) error { return cmp.Or(ctx.Err(), p.wanted.add(it)) }); err != nil {
		return nil, err
	}
	if len(p.wanted.items) == 0 { // A slip in the tag or the time must not delete a user.
		return nil, fmt.Errorf("the tag %.100q had no key then, so nothing was changed; `cascade del --tag` deletes a tag", tag)
	}
	if _, err := c.readShard(ctx, shard.OfTag(p.tag, c.shards), present); err != nil {
		return nil, err
	}
	p.compare(present.items, c.router.TimeOfDay(0))
	return p, nil
}

func (p *TagPlan) compare(present map[string]item, now shard.WallTime) {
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
func (p *TagPlan) Apply(ctx context.Context) error {
	var ops []shard.Op
	size := 0
	add := func(more []shard.Op, cost int) (err error) {
		if ops != nil && (len(ops)+len(more) > shard.MaxBatchKeys || size+cost > shard.MaxBatchBytes/2) {
			err = p.cluster.write(ctx, ops...)
			ops, size = nil, 0
		}
		ops, size = append(ops, more...), size+cost
		return err
	}
	for _, key := range slices.Concat(p.Added, p.Replaced) {
		for _, piece := range p.wanted.items[key].pieces() {
			if err := add(piece.appendOps(nil), piece.cost()); err != nil {
				return err
			}
		}
	}
	for _, key := range p.Deleted {
		if err := add([]shard.Op{{Kind: shard.OpDelete, Key: []byte(key)}}, len(key)); err != nil {
			return err
		}
	}
	if ops == nil {
		return nil
	}
	return p.cluster.write(ctx, ops...)
}
