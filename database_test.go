package cascade_test

import (
	"slices"
	"testing"

	"github.com/cascade-kv/cascade"
)

func testDatabases(t *testing.T, c *cascade.Client) {
	ctx, fifth, sixth := t.Context(), c.In(5), c.In(6)
	start := must(c.Head(ctx, fifth.ShardOf("any")))
	must(sixth.Put(ctx, "a", []byte("other")))
	must(fifth.Batch(ctx, cascade.PutOp("a", []byte("1")), cascade.PutOp("b", []byte("2")), cascade.CommandOp([]string{"rename", "b", "c"})))

	items, page := must(fifth.MultiGet(ctx, []string{"a", "b", "c"})), must(fifth.Scan(ctx, cascade.Range{From: "a"}))
	if string(items[0].Value) != "1" || items[1].Exists() || items[2].Key != "c" || len(page.Rows) != 1 || page.Rows[0].Key != "c" {
		t.Errorf("got %+v and %+v", items, page)
	}
	if keys := must(fifth.Query(ctx, []string{"keys", "*"})).Value.Strings(); !slices.Equal(slices.Sorted(slices.Values(keys)), []string{"a", "c"}) {
		t.Errorf("the keys are %q", keys)
	}
	var seen []cascade.Change
	for event, err := range fifth.Watch(ctx, cascade.Feed{After: start}) {
		seen = must(event, err).Changes
		break
	}
	if len(seen) != 4 || seen[0].Key != "a" || seen[0].Database != 5 {
		t.Errorf("the feed has %+v", seen)
	}

	must(fifth.Put(ctx, "", nil))
	for r, want := range map[cascade.Range][]string{{Limit: 1}: {"", "a", "c"}, {Reverse: true}: {"c", "a", ""}} {
		var keys []string
		for item, err := range fifth.ScanAll(ctx, r) {
			if keys = append(keys, must(item, err).Key); len(keys) > len(want) {
				break
			}
		}
		if !slices.Equal(keys, want) {
			t.Errorf("%+v gave %q", r, keys)
		}
	}

	const stored = "cascade:restoring:{}0005}a"
	wantError(t, failure(c.Get(ctx, stored)), cascade.ErrInvalid)
	wantError(t, failure(c.MultiGet(ctx, []string{stored})), cascade.ErrInvalid)
	wantError(t, failure(c.Delete(ctx, stored)), cascade.ErrInvalid)
	wantError(t, failure(c.Scan(ctx, cascade.Range{Prefix: stored})), cascade.ErrInvalid)
	wantError(t, failure(c.Query(ctx, []string{"strlen", stored})), cascade.ErrInvalid)
	wantError(t, failure(c.DeleteTag(ctx, "}0005")), cascade.ErrInvalid)
	wantError(t, failure(c.FlushDatabase(ctx)), cascade.ErrInvalid)
	wantError(t, failure(fifth.DeleteTag(ctx, "t")), cascade.ErrInvalid)
	wantError(t, failure(c.In(cascade.Databases).Get(ctx, "a")), cascade.ErrInvalid)

	must(fifth.FlushDatabase(ctx))
	if must(fifth.Get(ctx, "a")).Exists() || string(must(sixth.Get(ctx, "a")).Value) != "other" {
		t.Error("the flush has missed its own database, or reached another")
	}
}

func testScripts(t *testing.T, c *cascade.Client) {
	ctx := t.Context()
	eval := func(name, source string) []string { return []string{name, source, "1", "{lua}n"} }
	written := must(c.Batch(ctx, cascade.CommandOp(eval("eval", "return {redis.call('incr',KEYS[1]),'text',{ok='fine'}}"))))
	if got := written.Replies[0].Strings(); !slices.Equal(got, []string{"1", "text", "fine"}) {
		t.Errorf("the reply is %q", got)
	}
	wantError(t, failure(c.Batch(ctx, cascade.CommandOp(eval("eval", "redis.call('incr',KEYS[1]) error('late')")))), cascade.ErrInvalid)
	if got := must(c.Query(ctx, eval("eval_ro", "return redis.call('get',KEYS[1])"))).Value.Int(); got != 1 {
		t.Errorf("a script that failed has left %d", got)
	}
}
