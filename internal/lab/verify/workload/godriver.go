package workload

import (
	"context"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

// goDriver uses one session of the Go client.
type goDriver struct {
	*Recorder
	session *cascade.Session
}

func (d *goDriver) readOptions(op *history.Op) []cascade.ReadOption {
	var options []cascade.ReadOption
	if op.MaxAge != history.DefaultAge {
		options = append(options, cascade.MaxAge(op.MaxAge))
	}
	if op.After != 0 {
		options = append(options, cascade.After(cascade.Position(op.After)))
	}
	if op.Is(history.Local) && op.Node != 0 {
		options = append(options, cascade.Local(d.nodes[op.Node-1].ID))
	}
	if op.Session == 0 {
		options = append(options, cascade.NoSession())
	}
	return options
}

// answeredBy notes who answered, and where in which shard.
func (d *goDriver) answeredBy(op *history.Op, node cascade.NodeID, shard cascade.ShardID, at cascade.Position) error {
	if op.Is(history.Local) && d.nodeNamed(node) != op.Node {
		return malformed("%s answered a LOCAL read for another node", node)
	}
	op.Node = d.nodeNamed(node)
	return d.place(op, int(shard), history.Position(at))
}

// place notes the shard and position that a reply names.
func (r *Recorder) place(op *history.Op, shard int, at history.Position) error {
	op.Position = at
	if shard != r.ShardOf[op.Tag] || at == 0 && op.Kind.Writes() {
		return malformed("the reply names position %d of shard %d", at, shard)
	}
	return nil
}

func (d *goDriver) get(ctx context.Context, op *history.Op) error {
	item, err := d.session.Get(ctx, d.Key(op.Tag, op.Items[0].Slot), d.readOptions(op)...)
	if err != nil {
		return err
	}
	return d.fill(op, 0, item)
}

func (d *goDriver) fill(op *history.Op, i int, item cascade.Item) error {
	slot := op.Items[i].Slot
	op.Items[i] = saw(d.Key(op.Tag, slot), slot, item.Value, item.Exists(), history.Position(item.Version))
	return d.answeredBy(op, item.Node, item.Shard, item.Position)
}

// multiGet reads the items of several ops, each on its own tag, in one call.
func (d *goDriver) multiGet(ctx context.Context, ops []history.Op) error {
	var keys []string
	for i := range ops {
		keys = append(keys, d.keys(&ops[i])...)
	}
	items, err := d.session.MultiGet(ctx, keys, d.readOptions(&ops[0])...)
	if err != nil {
		return err
	}
	if len(items) != len(keys) {
		return malformed("got %d items for %d keys", len(items), len(keys))
	}
	positions := map[cascade.ShardID]cascade.Position{}
	for o := range ops {
		for i := range ops[o].Items {
			item := items[0]
			if at, seen := positions[item.Shard]; seen && at != item.Position {
				return malformed("keys of shard %d were read at %d and at %d", item.Shard, at, item.Position)
			}
			positions[item.Shard], items = item.Position, items[1:]
			if err := d.fill(&ops[o], i, item); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *goDriver) scan(ctx context.Context, op *history.Op, p page) error {
	got, err := d.page(ctx, op, cascade.Range{From: p.from(&d.Header, op.Tag), Limit: p.limit, Reverse: p.reverse})
	if err != nil {
		return err
	}
	rows := make([]row, len(got))
	for i, r := range got {
		rows[i] = row{r.Key, r.Value, history.Position(r.Version)}
	}
	op.Items, err = p.items(&d.Header, op.Tag, rows)
	return err
}

func (d *goDriver) page(ctx context.Context, op *history.Op, r cascade.Range, more ...cascade.ReadOption) ([]cascade.Row, error) {
	r.Prefix = d.Prefix(op.Tag)
	got, err := d.session.Scan(ctx, r, append(d.readOptions(op), more...)...)
	if err != nil {
		return nil, err
	}
	return got.Rows, d.answeredBy(op, got.Node, got.Shard, got.Position)
}

func (d *goDriver) write(ctx context.Context, op *history.Op, requestID string) error {
	var id cascade.WriteOption
	if requestID != "" {
		id = cascade.RequestID(requestID)
	}
	ops, items := d.batchOf(op, id)
	written, err := d.session.Batch(ctx, ops...)
	if err != nil {
		return err
	}
	if len(written.Results) != len(ops) {
		return malformed("got %d results for %d ops", len(written.Results), len(ops))
	}
	if requestID == "" && op.Kind == history.Delete && written.Results[0] == 0 {
		// It may have no entry, and is held to what it then is: a linearizable read that found nothing (W1).
		op.Kind, op.Items[0].Action = history.Get, history.Saw
	}
	for i, item := range items {
		if item.Action == history.Added {
			item.Value = history.Value(written.Results[i])
		}
	}
	return d.answeredBy(op, written.Node, written.Shard, written.Position)
}

// batchOf returns the client's ops for a write, and the item behind each. A
// condition belongs to the item after it.
func (d *goDriver) batchOf(op *history.Op, id cascade.WriteOption) (ops []cascade.Op, items []*history.Item) {
	if op.Kind == history.DeleteTag {
		return []cascade.Op{cascade.DeleteTagOp(d.TagName(op.Tag), id)}, nil
	}
	options := []cascade.WriteOption{id}
	for i := range op.Items {
		item := &op.Items[i]
		key := d.Key(op.Tag, item.Slot)
		switch item.Action {
		case history.Expected:
			options = append(options, cascade.IfVersion(cascade.Position(item.Version)))
			continue
		case history.Stored, history.StoredBrief:
			withPut, expire := lifetimeOf(item, []cascade.WriteOption{cascade.TTL(history.BriefLife)}, nil)
			ops = append(ops, cascade.PutOp(key, encode(key, item.Value), append(options, withPut...)...))
			if expiresApart(item) {
				ops, items = append(ops, cascade.ExpireOp(key, expire...)), append(items, item)
			}
		case history.Deleted:
			ops = append(ops, cascade.DeleteOp(key, options...))
		case history.Added:
			ops = append(ops, cascade.IncrementOp(key, 1, options...))
		}
		items, options = append(items, item), nil
	}
	return ops, items
}
