package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// numbered returns a collection with the members from first up to end, whose values have this many bytes.
func numbered(key string, kind shard.Type, first, end, valueBytes int) item {
	it := item{Row: shard.Row{Key: []byte(key), Type: kind}}
	for i := first; i < end; i++ {
		it.members = append(it.members, command.ListMember(int64(i), make([]byte, valueBytes)))
	}
	return it
}

// saveThenReplace backs some keys up, overwrites them, and lists their return.
func saveThenReplace(t *testing.T, c *Cluster, saved, live []item) (plan func() *TagPlan) {
	dir := t.TempDir()
	must(t, c.writeItems(t.Context(), saved, nil))
	_, err := c.Backup(t.Context(), depot.Folder(dir), false)
	must(t, err)
	must(t, c.write(t.Context(), shard.Op{Kind: shard.OpDeleteTag, Key: []byte("u")}))
	must(t, c.writeItems(t.Context(), live, nil))
	return func() *TagPlan {
		p, err := c.PlanTag(t.Context(), folder(dir), "u")
		must(t, err)
		return p
	}
}

func wantNothingLeft(t *testing.T, p *TagPlan) {
	t.Helper()
	if left := slices.Concat(p.Added, p.Replaced, p.Deleted); len(left) > 0 || p.Unchanged == 0 {
		t.Errorf("%d keys are as they were saved, and these are not: %.200q", p.Unchanged, left)
	}
}

func timeOf(t *testing.T, c *Cluster) shard.WallTime {
	now, err := c.askTime(t.Context(), 0)
	must(t, err)
	return now
}

// expire gives fields of a hash, or else the key, a short life, and waits for its end. The plan takes that for
// what it had listed, so only the expiry follows its list. It reports false if the life was over before that write had an answer.
func expire(t *testing.T, c *Cluster, p *TagPlan, life shard.WallTime, key string, fields ...command.Member) bool {
	at := timeOf(t, c) + life
	op := expiryOp([]byte(key), at)
	for i := range fields {
		fields[i].ExpiresAt = at
		op = command.AddOp([]byte(key), shard.TypeHash, fields)
	}
	position, err := c.commit(t.Context(), []shard.Op{op})
	must(t, err)
	if timeOf(t, c) >= at {
		return false
	}
	p.listedAt, p.versions[key] = position, position
	awaitThat(t, "the expiry is logged", func() bool {
		rows, _, err := c.get(t.Context(), 0, []byte(key))
		return err == nil && (len(rows) == 0 || rows[0].Version != position)
	})
	return true
}

func TestPuttingATagBackTakesNoExpiryForAWrite(t *testing.T) {
	c := oneShard(t)
	text := func(value string) item { return item{Row: shard.Row{Key: []byte("{u}text"), Value: []byte(value)}} }
	for name, test := range map[string]struct {
		key    string
		fields []command.Member
	}{
		"a string":          {key: "{u}text"},
		"a whole hash":      {key: "{u}hash"},
		"a field of a hash": {"{u}hash", []command.Member{{Name: []byte("brief")}}},
	} {
		t.Run(name, func(t *testing.T) {
			for life := shard.WallTime(500); ; life *= 4 { // Only the set-up is repeated, if the machine has stalled in it.
				plan := saveThenReplace(t, c,
					[]item{text("saved"), numbered("{u}hash", shard.TypeHash, 0, 3000, 1000)},
					[]item{text("live"), numbered("{u}hash", shard.TypeHash, 1, 3000, 1000)})
				if listed := plan(); expire(t, c, listed, life, test.key, test.fields...) {
					must(t, listed.Apply(t.Context()))
					wantNothingLeft(t, plan())
					return
				}
			}
		})
	}
}

func TestAHashIsPutBackWhileItsSavedFieldsExpire(t *testing.T) {
	const brief, all = 3000, 6000
	c := oneShard(t)
	saved, live := numbered("{u}hash", shard.TypeHash, 0, all, 1000), numbered("{u}hash", shard.TypeHash, brief, brief+1, 1)
	first := timeOf(t, c) + 500
	for i := range brief {
		saved.members[i].ExpiresAt = first + shard.WallTime(i/2)
	}
	plan := saveThenReplace(t, c, []item{saved}, []item{live})
	listed := plan()
	awaitThat(t, "fields expire", func() bool { return timeOf(t, c) > first+brief/4 })
	must(t, listed.Apply(t.Context()))
	awaitThat(t, "all have expired", func() bool { return timeOf(t, c) > first+brief/2 })
	wantNothingLeft(t, plan())
}

func TestALargeCollectionThatDiffersLittleIsPutBackInOneWrite(t *testing.T) {
	c := oneShard(t)
	for _, kind := range []shard.Type{shard.TypeHash, shard.TypeList} {
		live := numbered("{u}large", kind, 100, 3100, 1000)
		live.members[7].Value, live.ExpiresAt = []byte("wrong"), timeOf(t, c)+3_600_000
		plan := saveThenReplace(t, c, []item{numbered("{u}large", kind, 0, 3000, 1000)}, []item{live})
		before := plan()
		must(t, before.Apply(t.Context()))
		after := plan()
		wantNothingLeft(t, after)
		if writes := after.listedAt - before.listedAt; writes != 1 {
			t.Errorf("the %v took %d writes", kind, writes)
		}
	}
}

// The hash follows so many strings that a write which is filled up would end within it.
func TestAFailedRestoreOfATagLeavesEachKeyAsItWasOrAsItWasSaved(t *testing.T) {
	c := oneShard(t)
	saved := []item{numbered("{u}m", shard.TypeHash, 0, 1500, 300)}
	for i := range shard.MaxBatchKeys + 100 {
		saved = append(saved, item{Row: shard.Row{Key: fmt.Appendf(nil, "{u}a%04d", i), Value: []byte("saved")}})
	}
	saved = append(saved, item{Row: shard.Row{Key: []byte("{u}z"), Value: []byte("saved")}})
	plan := saveThenReplace(t, c, saved, []item{numbered("{u}m", shard.TypeHash, 1500, 1510, 1)})
	listed := plan()
	put(t, c, "{u}z")
	wantError(t, listed.Apply(t.Context()), "that write is kept")
	var lines strings.Builder
	_, err := c.Export(t.Context(), &lines)
	must(t, err)
	if fields := strings.Count(lines.String(), `"name"`); fields != 10 && fields != 1500 {
		t.Errorf("the hash has %d fields", fields)
	}
}

// interruptedAfter ends once a writer has made its first write.
type interruptedAfter struct {
	context.Context //nolint:containedctx // It is one.
	writer          *tagWriter
}

func (c interruptedAfter) Err() error {
	if c.writer.writes > 0 {
		return context.Canceled
	}
	return nil
}

func TestAnInterruptWaitsForTheKeyInHand(t *testing.T) {
	c := oneShard(t)
	plan := saveThenReplace(t, c, []item{numbered("{u}a", shard.TypeHash, 0, 3000, 1000), numbered("{u}b", shard.TypeHash, 0, 1, 1)}, nil)
	p := plan()
	w := newTagWriter(c, p.tag, p.listedAt, p.versions)
	if err := w.writeAll(interruptedAfter{context.Background(), w}, p.changes); !errors.Is(err, context.Canceled) || w.writes < 2 {
		t.Errorf("it ended with %v after %d writes", err, w.writes)
	}
	if p = plan(); p.Unchanged != 1 || !slices.Equal(p.Added, []string{"{u}b"}) {
		t.Errorf("%d keys are whole, and %q are missing", p.Unchanged, p.Added)
	}
}

// A run that is killed after its first write leaves what that wrote.
func TestAKilledRestoreLeavesAHugeKeyAsItWasOrAsItWasSaved(t *testing.T) {
	c := oneShard(t)
	bug := knownbug.Always(t, "failed-restore-leaves-a-huge-key-in-part", "neither")
	const common, saved = 100, 3000
	p := saveThenReplace(t, c, []item{numbered("{u}a", shard.TypeHash, 0, saved, 1000)}, []item{numbered("{u}a", shard.TypeHash, saved-common, saved, 1000)})()
	w := newTagWriter(c, p.tag, p.listedAt, p.versions)
	if err := w.writeAtOnce(t.Context(), p.changes); errors.Is(err, errTooMuch) {
		must(t, w.write(t.Context(), w.safest(p.changes[0]).firstBatch))
	}
	var lines strings.Builder
	_, err := c.Export(t.Context(), &lines)
	must(t, err)
	if !strings.Contains(lines.String(), fmt.Sprintf(`"name":"%d"`, saved-1)) {
		t.Error("a field is gone that the hash had, and that was saved")
	}
	if fields := strings.Count(lines.String(), `"name"`); fields != common && fields != saved {
		bug.Error(fmt.Sprintf("the hash has %d fields, so it is neither as it was nor as it was saved", fields))
	}
}
