package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestPuttingATagBackKeepsAWriteThatFollowedItsList(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	c, s, dir := connect(t, cluster, ""), newShop(t, cluster), t.TempDir()
	crowd := []any{"SADD", "{u}crowd"}
	for member := range 3 * maxPieceMembers {
		crowd = append(crowd, member)
	}
	s.do(crowd...)
	s.do("MSET", "{u}added", "old", "{u}replaced", "old")
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	export := func() string {
		var lines strings.Builder
		_, err := c.Export(t.Context(), &lines)
		must(t, err)
		return lines.String()
	}
	old := export()
	for _, late := range [][]any{{"SET", "{u}added", "new"}, {"SET", "{u}replaced", "new"}, {"SET", "{u}deleted", "new"}, {"SADD", "{u}crowd", "new"}, {"DEL", "{u}replaced"}, nil} {
		s.do("DEL", "{u}added")
		s.do("SREM", "{u}crowd", 7)
		s.do("MSET", "{u}replaced", "wrong", "{u}deleted", "wrong")
		plan, err := c.PlanTag(t.Context(), folder(dir), "u")
		must(t, err)
		want := old
		if late == nil {
			must(t, plan.Apply(t.Context()))
		} else {
			s.do(late...)
			want = export()
			wantError(t, plan.Apply(t.Context()), "Nothing was changed")
		}
		if got := export(); got != want {
			t.Errorf("after %v the tag is %.300s, want %.300s", late, got, want)
		}
	}
}

func TestPuttingATagBackDeletesMoreThanOneWriteCanLookUp(t *testing.T) {
	c, dir, rows := oneShard(t), t.TempDir(), table{}
	writeRound(t, c, rows, 0)
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	for i := range shard.MaxLookupBytes/shard.MaxValueBytes + 1 {
		must(t, c.write(t.Context(), shard.Op{Kind: shard.OpPut, Key: fmt.Append(nil, "{u1}large", i), Value: make([]byte, shard.MaxValueBytes)}))
	}
	plan, err := c.PlanTag(t.Context(), folder(dir), "u1")
	must(t, err)
	must(t, plan.Apply(t.Context()))
	exported(t, c).mustEqual(t, rows)
}

func TestALaterPieceDoesNotMakeADeletedKeyAnew(t *testing.T) {
	c := oneShard(t)
	w, key := newTagWriter(c, []byte("u"), 0, map[string]shard.Position{}), []byte("{u}crowd")
	add := func(member string, continues bool) error {
		piece := item{Row: shard.Row{Key: key, Type: shard.TypeSet}, members: []command.Member{{Name: []byte(member)}}, continues: continues}
		return w.write(t.Context(), func() tagSteps { return tagSteps{storing(piece)} })
	}
	must(t, add("first", false))
	w.unfinished = string(key)
	must(t, add("second", true))
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDelete, Key: key}))
	if err := add("third", true); !errors.Is(err, errWrittenSince) {
		t.Errorf("got %v, want a conflict", err)
	}
	exported(t, c).mustEqual(t, table{})
}

func TestATagOfManySmallMembersIsPutBackInOneWrite(t *testing.T) {
	c, dir := oneShard(t), t.TempDir()
	inbox := item{Row: shard.Row{Key: []byte("{u}:inbox"), Type: shard.TypeSortedSet}}
	for i := range 25_000 {
		inbox.members = append(inbox.members, command.Member{Name: fmt.Appendf(nil, "m%07d", i), Score: float64(i)})
	}
	must(t, c.writeItems(t.Context(), []item{inbox}, nil))
	put(t, c, "{u}:count")
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("u")}))
	plan, err := c.PlanTag(t.Context(), folder(dir), "u")
	must(t, err)
	must(t, plan.Apply(t.Context()))
	plan, err = c.PlanTag(t.Context(), folder(dir), "u")
	if must(t, err); plan.Unchanged != 2 || plan.versions["{u}:count"] != plan.versions["{u}:inbox"] {
		t.Errorf("%d keys are as they were, with the versions %v", plan.Unchanged, plan.versions)
	}
}

// A primary takes no other write while it works on a large one.
func TestATagThatFitsNoWriteIsPutBackInSmallOnes(t *testing.T) {
	const members, mostPerWrite = 70_000, 4000
	c, dir := oneShard(t), t.TempDir()
	inbox := item{Row: shard.Row{Key: []byte("{u}:inbox"), Type: shard.TypeSortedSet}}
	for i := range members {
		inbox.members = append(inbox.members, command.Member{Name: fmt.Appendf(nil, "message%07d", i), Score: float64(i)})
	}
	must(t, c.writeItems(t.Context(), []item{inbox}, nil))
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("u")}))
	before, err := c.PlanTag(t.Context(), folder(dir), "u")
	must(t, err)
	must(t, before.Apply(t.Context()))
	after, err := c.PlanTag(t.Context(), folder(dir), "u")
	must(t, err)
	if writes := after.listedAt - before.listedAt; after.Unchanged != 1 || writes < members/mostPerWrite {
		t.Errorf("%d keys are as they were, after %d writes", after.Unchanged, writes)
	}
}

func TestPuttingATagBackUndoesNoDeleteThatFollowedItsList(t *testing.T) {
	c, dir, key := oneShard(t), t.TempDir(), []byte("{u}gone")
	putAndDelete := func(between func()) {
		put(t, c, string(key))
		between()
		must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDelete, Key: key}))
	}
	putAndDelete(func() {
		_, err := c.Backup(t.Context(), depot.Folder(dir), false)
		must(t, err)
	})
	plan, err := c.PlanTag(t.Context(), folder(dir), "u")
	must(t, err)
	putAndDelete(func() {})
	wantError(t, plan.Apply(t.Context()), "Nothing was changed")
	exported(t, c).mustEqual(t, table{})
}

func TestADeleteAfterTheSearchOfATagsLogFailsTheWrite(t *testing.T) {
	c, key := oneShard(t), []byte("{u}gone")
	w := newTagWriter(c, []byte("u"), 0, map[string]shard.Position{})
	must(t, w.searchLog(t.Context()))
	ops, err := w.guarded(tagSteps{{ops: []shard.Op{{Kind: shard.OpPut, Key: key}}}})
	must(t, err)
	put(t, c, string(key))
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDelete, Key: key}))
	if err := c.write(t.Context(), ops...); !conflicts(err) || len(ops) != 1 {
		t.Errorf("%d ops ended with %v, want one and a conflict", len(ops), err)
	}
}

// planOfOneAdd lists the return of a key that was deleted after a backup.
func planOfOneAdd(t *testing.T, c *Cluster, key string) *TagPlan {
	dir := t.TempDir()
	put(t, c, key)
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDelete, Key: []byte(key)}))
	plan, err := c.PlanTag(t.Context(), folder(dir), string(shard.Tag([]byte(key))))
	must(t, err)
	return plan
}

func TestPuttingATagBackUndoesNoDeletionOfTheTagThatFollowedItsList(t *testing.T) {
	const key = "{u}gone"
	c := oneShard(t)
	for _, writtenFirst := range []bool{false, true} {
		plan := planOfOneAdd(t, c, key)
		if writtenFirst {
			put(t, c, key)
		}
		must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("u")}))
		wantError(t, plan.Apply(t.Context()), "Nothing was changed")
		exported(t, c).mustEqual(t, table{})
	}
}

func TestATagIsNotCalledPartlyRestoredIfNoWriteWasSent(t *testing.T) {
	plan := planOfOneAdd(t, oneShard(t), "{u}gone")
	plan.cluster.router.Close()
	wantError(t, plan.Apply(t.Context()), "Nothing was changed")
}
