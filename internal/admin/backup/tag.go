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
	changes  []keyChange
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
	return bytes.Equal(present.Value, wanted.Value) && slices.EqualFunc(present.members, inOrder, sameMember)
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
	if err := c.router.CheckLevel(); err != nil {
		return nil, err
	}
	s, err := from.open(ctx, noCut)
	if err != nil {
		return nil, err
	}
	defer s.close()
	p := &TagPlan{cluster: c, tag: tag}
	part, wanted, present := shard.OfTag(p.tag, len(s.manifest.Shards)), newTagRows(tag), newTagRows(tag)
	if err := s.check(ctx, []shard.ID{part}, c.progress); err != nil {
		return nil, err
	}
	if err := s.read(ctx, part, 1, func(it item, _ Line) error { return cmp.Or(ctx.Err(), wanted.add(it)) }); err != nil {
		return nil, err
	}
	if len(wanted.items) == 0 { // A slip in the tag or the time must not delete a user.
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
	p.compare(wanted.items, present.items, now)
	return p, nil
}

// dropExpired removes the keys and the fields whose time has come.
func dropExpired(items map[string]item, now shard.WallTime) {
	for key, it := range items {
		it.members = slices.DeleteFunc(it.members, func(m command.Member) bool { return endOf(m) <= now })
		items[key] = it
		if it.Due(now) || it.Type.IsCollection() && len(it.members) == 0 {
			delete(items, key)
		}
	}
}

func (p *TagPlan) compare(wanted, present map[string]item, now shard.WallTime) {
	p.versions = make(map[string]shard.Position, len(present))
	for key, it := range present {
		p.versions[key] = it.Version
	}
	dropExpired(wanted, now)
	dropExpired(present, now)
	for _, key := range slices.Sorted(maps.Keys(wanted)) {
		old, exists := present[key]
		delete(present, key)
		switch {
		case !exists:
			p.Added = append(p.Added, key)
		case !sameContents(old, wanted[key]):
			p.Replaced = append(p.Replaced, key)
		default:
			p.Unchanged++
			continue
		}
		p.changes = append(p.changes, changeTo(wanted[key], old))
	}
	p.Deleted = slices.Sorted(maps.Keys(present))
	for _, key := range p.Deleted {
		p.changes = append(p.changes, deletionOf(key))
	}
}

// Apply changes the plan's keys and no others: in one write if they fit, and otherwise in several.
// It stops at a write with a key that some program has written since the plan was made.
func (p *TagPlan) Apply(ctx context.Context) error {
	w := newTagWriter(p.cluster, p.tag, p.listedAt, maps.Clone(p.versions))
	err := w.writeAll(ctx, p.changes)
	switch {
	case err == nil:
	case !w.touched:
		return fmt.Errorf("%w\nNothing was changed. Run the command again for a new list", err)
	case w.unfinished != "":
		return fmt.Errorf("%w\nThe tag is only partly restored, and so may the key %.100q be. Run the command again", err, shard.NameOf([]byte(w.unfinished)))
	default:
		return fmt.Errorf("%w\nThe tag may be only partly restored, with each key either as it was or as it was saved. Run the command again", err)
	}
	if w.writes > 1 {
		fmt.Fprintf(p.cluster.progress, "the changes took %d writes, so readers may have seen a part of them\n", w.writes)
	}
	return nil
}
