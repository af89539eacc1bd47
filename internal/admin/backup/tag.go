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
	listed  map[string]listedKey // Those that exist.
}

// listedKey is a key as the plan found it in the cluster.
type listedKey struct {
	version shard.Position
	bytes   int // At least what its primary reads to look it up.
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
	maps.DeleteFunc(present, func(_ string, it item) bool { return it.Due(now) })
	p.listed = map[string]listedKey{}
	for key, it := range present {
		p.listed[key] = listedKey{it.Version, min(it.cost(), shard.MaxValueBytes)}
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
	w := tagWriter{cluster: p.cluster}
	err := p.write(ctx, &w)
	if conflicts(err) {
		err = errors.New("a listed key has been written since the list was made, and that write is kept")
		if w.last == 0 {
			return fmt.Errorf("%w\nNothing was changed. Run the command again for a new list", err)
		}
	}
	if err != nil {
		return fmt.Errorf("%w\nThe tag may be only partly restored. Run the command again", err)
	}
	return nil
}

func (p *TagPlan) write(ctx context.Context, w *tagWriter) error {
	for _, key := range slices.Concat(p.Added, p.Replaced) {
		listed := new(p.listed[key])
		for _, piece := range p.wanted.items[key].pieces() {
			if err := w.add(ctx, piece.appendOps(nil), piece.cost(), listed); err != nil {
				return err
			}
			listed = nil
		}
	}
	for _, key := range p.Deleted {
		if err := w.add(ctx, []shard.Op{{Kind: shard.OpDelete, Key: []byte(key)}}, len(key), new(p.listed[key])); err != nil {
			return err
		}
	}
	return w.flush(ctx)
}

// tagWriter gathers ops into writes that fail if one of their keys is not as it was listed, or as the write before left it.
type tagWriter struct {
	cluster         *Cluster
	ops             []shard.Op
	bytes, lookedUp int
	last            shard.Position
}

// add takes the ops for one key. listed is nil if they go on with the key before.
func (w *tagWriter) add(ctx context.Context, ops []shard.Op, bytes int, listed *listedKey) error {
	if len(w.ops)+len(ops) > shard.MaxBatchKeys || w.bytes+bytes > shard.MaxBatchBytes/2 || w.lookedUp > shard.MaxLookupBytes-shard.MaxBatchBytes {
		if err := w.flush(ctx); err != nil {
			return err
		}
	}
	if listed == nil && w.ops == nil {
		listed = &listedKey{version: w.last}
	}
	if listed != nil {
		ops[0].If, ops[0].Version, w.lookedUp = shard.IfVersion, listed.version, w.lookedUp+listed.bytes
	}
	w.ops, w.bytes = append(w.ops, ops...), w.bytes+bytes
	return nil
}

func (w *tagWriter) flush(ctx context.Context) error {
	if w.ops == nil {
		return nil
	}
	at, err := w.cluster.commit(ctx, w.ops)
	if err == nil {
		*w = tagWriter{cluster: w.cluster, last: at}
	}
	return err
}
