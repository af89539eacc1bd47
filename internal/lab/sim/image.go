package sim

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// rows is a shard's data, by key.
type rows map[string]shard.Row

func (r rows) deleteTag(tag []byte) {
	maps.DeleteFunc(r, func(key string, _ shard.Row) bool { return bytes.Equal(shard.Tag([]byte(key)), tag) })
}

// image is a shard's state after one entry. Its contents never change, so a flush,
// a snapshot and a backup each just keep a pointer.
type image struct {
	point    shard.Point
	receipt  shard.Receipt
	rows     rows
	elements elements
	bytes    int64 // Of all the entries that made it. A transfer is taken to be as large.
	prev     *image
	next     *image // The last one made from this, which every copy then shares.
}

func (im *image) apply(e shard.Entry) *image {
	if im.next != nil && im.next.point == e.Point {
		return im.next
	}
	next := &image{point: e.Point, receipt: e.Receipt(), rows: make(rows, len(im.rows)), bytes: im.bytes + int64(len(e.Bytes())), prev: im, elements: im.elements}
	maps.Copy(next.rows, im.rows)
	for effect := range e.Effects() {
		switch effect.Kind {
		case shard.Put:
			next.rows[string(effect.Key)] = shard.Row{Value: effect.Value, Version: e.Position, ExpiresAt: effect.ExpiresAt, Type: effect.Type}
		case shard.SetExpiry:
			next.rows[string(effect.Key)] = shard.Row{Value: next.rows[string(effect.Key)].Value, Version: e.Position, ExpiresAt: effect.ExpiresAt}
		case shard.Delete:
			delete(next.rows, string(effect.Key))
		case shard.DeleteTag:
			next.rows.deleteTag(effect.Key)
		case shard.PutElement, shard.DeleteElement, shard.ClearElements:
			next.elements = next.elements.with(effect)
		}
	}
	im.next = next
	return next
}

// receipts returns just what replica.State promises, oldest first.
func (im *image) receipts() (recent []shard.Receipt) {
	for at := im; at != nil && at.receipt.Time+shard.RequestMemory >= im.receipt.Time; at = at.prev {
		if at.receipt.Request != (shard.RequestID{}) {
			recent = append(recent, at.receipt)
		}
	}
	slices.Reverse(recent)
	return recent
}
