package workload

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/verify/history"
)

const (
	watchedTags = 4
	feedStretch = 64 // Events in one recorded operation.
	watchFor    = 2 * time.Second
)

// events is a change feed, which ends with an error.
type events = iter.Seq2[cascade.Event, error]

// watch follows one tag's change feed, and resumes it on another client every
// few seconds: through either interface, as the tag's own feed or its shard's.
func (a actor) watch(tag history.Tag) {
	var at history.Position
	for Sleep(a.running, retryPause) {
		d := &goDriver{a.Recorder, a.anyClient().NewSession()}
		if at == 0 {
			op := history.Op{Kind: history.Get, Tag: tag, MaxAge: history.DefaultAge, Items: []history.Item{{}}}
			a.attempt(a.running, &op, attemptTimeout, func(ctx context.Context) error { return d.get(ctx, &op) })
			at = op.Position
			continue
		}
		feed := cascade.Feed{Shard: cascade.ShardID(a.ShardOf[tag]), After: cascade.Position(at)}
		if a.percent(50) {
			feed.Tag = a.TagName(tag)
		}
		ctx, cancel := context.WithTimeout(a.running, watchFor)
		if a.percent(50) {
			at = a.follow(ctx, history.GoClient, tag, feed, d.session.Watch(ctx, feed))
		} else {
			at = a.follow(ctx, history.Extended, tag, feed, a.maybeClustered(&respDriver{Recorder: a.Recorder}).watch(ctx, feed))
		}
		cancel()
	}
}

// follow records a tag's changes among all, until ctx ends. It returns the
// position to go on from, or zero if that has been trimmed.
func (r *Recorder) follow(ctx context.Context, via history.Via, tag history.Tag, feed cascade.Feed, all events) history.Position {
	after := history.Position(feed.After)
	op := history.Op{Kind: history.Feed, Via: via, Tag: tag, After: after, Position: after, Start: r.Now(), MaxAge: history.DefaultAge}
	if feed.Tag != "" {
		op.Flags = history.OwnFeed
	}
	flush := func(err error) {
		if len(op.Items) > 0 || err != nil {
			r.finish(&op, err)
			r.Record(&op)
		}
		op.Items, op.After, op.Start = nil, op.Position, r.Now()
	}
	defer flush(nil)
	for event, err := range all {
		if feed.Tag == "" && errors.Is(err, cascade.ErrNoPerm) && r.options.Credentials != "" {
			return after // Any token but the admin's follows only tags.
		}
		if err == nil {
			err = r.addEvent(&op, event, feed.Tag == "")
		} else {
			flush(nil)
		}
		if err != nil && ctx.Err() == nil {
			flush(err)
		}
		if errors.Is(err, cascade.ErrTrimmed) {
			return 0
		}
		if err != nil {
			break
		}
		if len(op.Items) >= feedStretch {
			flush(nil)
		}
	}
	return op.Position
}

// addEvent adds the state in which an event left each key that it changed.
func (r *Recorder) addEvent(op *history.Op, event cascade.Event, wholeShard bool) error {
	at := history.Position(event.Position)
	var items []history.Item
	for _, change := range event.Changes {
		if wholeShard && change.Key != r.TagName(op.Tag) && !strings.HasPrefix(change.Key, r.Prefix(op.Tag)) {
			continue
		}
		if change.Kind == cascade.TagDeleted && change.Key == r.TagName(op.Tag) {
			items = allSlots(history.Item{Version: at})
			continue
		}
		slot, err := slotOf(&r.Header, op.Tag, change.Key)
		if err != nil {
			return err
		}
		sameKey := func(earlier history.Item) bool { return earlier.Slot == slot }
		if change.Kind == cascade.ExpiryChanged { // The workload changes a lifetime only in the write that puts the value.
			if !slices.ContainsFunc(items, sameKey) {
				return malformed("the lifetime of %s changed at %d without a put", change.Key, at)
			}
			continue
		}
		items = slices.DeleteFunc(items, sameKey)
		items = append(items, saw(change.Key, slot, change.Value, change.Kind == cascade.KeyPut, at))
	}
	op.Items = append(op.Items, items...)
	return r.place(op, int(event.Shard), max(op.Position, at))
}

// watch is the Go client's Watch, over CS.CHANGES.
func (d *respDriver) watch(ctx context.Context, feed cascade.Feed) events {
	return func(yield func(cascade.Event, error) bool) {
		defer d.disconnect()
		for {
			page, err := d.changes(ctx, &feed)
			if err != nil {
				yield(cascade.Event{}, err)
				return
			}
			for _, event := range page {
				if !yield(event, nil) {
					return
				}
			}
		}
	}
}

var changeKinds = map[string]cascade.ChangeKind{
	"set": cascade.KeyPut, "del": cascade.KeyDeleted, "deltag": cascade.TagDeleted, "expire": cascade.ExpiryChanged,
}

// changes reads one page of a feed, and moves the feed past it.
func (d *respDriver) changes(ctx context.Context, feed *cascade.Feed) (page []cascade.Event, err error) {
	kind, name := "TAG", feed.Tag
	if name == "" {
		kind, name = "SHARD", fmt.Sprint(feed.Shard)
	}
	r, err := d.call(ctx, new(history.Op), "*::", "CS.CHANGES", kind, name, "AFTER", fmt.Sprint(feed.After))
	if err != nil {
		return nil, err
	}
	for _, c := range r.list[0].list {
		if c.is(":$$*:") || c.is(":$$*::") || c.is(":$$$::") { // A recorder's own keys hold no collection, and are in database 0.
			continue
		}
		if !c.is(":$$$:") || changeKinds[string(c.list[1].text)] == 0 {
			return nil, malformed("want a change's position, kind, key, value and expiry")
		}
		if at := cascade.Position(c.list[0].number); len(page) == 0 || page[len(page)-1].Position != at {
			page = append(page, cascade.Event{Shard: cascade.ShardID(r.list[1].number), Position: at})
		}
		event := &page[len(page)-1]
		event.Changes = append(event.Changes, cascade.Change{
			Kind: changeKinds[string(c.list[1].text)], Key: string(c.list[2].text), Value: c.list[3].text,
		})
	}
	feed.After = cascade.Position(r.list[2].number)
	return page, nil
}
