package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func wholeSnapshot(t *testing.T, s *Store) []byte {
	snap, err := s.Snapshot(0)
	check(t, err)
	chunk, _, err := snap.Read(nil, nil, 1<<30)
	check(t, errors.Join(err, snap.Close()))
	return chunk
}

func TestAPatchStagesOnlyWhatDiffers(t *testing.T) {
	t.Parallel()
	const rows, valueBytes = 100, 10 << 10
	from, to := openSound(t, vfs.NewMem()), openSound(t, vfs.NewMem())
	defer from.Close()
	defer to.Close()
	for i := range rows {
		for _, s := range []*Store{from, to} {
			write(t, s, 0, put(fmt.Sprint(i), string(make([]byte, valueBytes))))
		}
	}
	write(t, from, 0, put("5", "the donor's"), shard.Effect{Kind: shard.Delete, Key: []byte("0")})
	write(t, to, 0, put("5", "another one"), put("zz", "only here")) // At the same position.
	snap, err := from.Snapshot(0)
	check(t, err)
	defer snap.Close()
	in := addSnapshot(t, snap, to.BeginPatch(0, snap.Point, snap.Time))
	defer in.Close()
	check(t, in.Commit())
	if staged := in.files[0].bytes; staged > valueBytes {
		t.Errorf("%d bytes were staged", staged)
	}
	if !bytes.Equal(wholeSnapshot(t, from), wholeSnapshot(t, to)) {
		t.Error("the copies differ")
	}
}

func TestAPatchOfACopyThatHasChangedIsRefused(t *testing.T) {
	t.Parallel()
	s := openSound(t, vfs.NewMem())
	defer s.Close()
	write(t, s, 0, put("k", "old"))
	snap, err := s.Snapshot(0)
	check(t, err)
	defer snap.Close()
	in := addSnapshot(t, snap, s.BeginPatch(0, snap.Point, snap.Time))
	defer in.Close()
	write(t, s, 0, put("k", "new"))
	before := wholeSnapshot(t, s)
	if err := in.Commit(); !errors.Is(err, errBaseChanged) || !bytes.Equal(before, wholeSnapshot(t, s)) {
		t.Errorf("the patch gave %v, or changed the copy", err)
	}
}

func TestAShrinkMustFitAndFreeSpace(t *testing.T) {
	t.Parallel()
	const rows, room = 1000, 80 << 10
	key := func(i int) string { return fmt.Sprintf("{t}%0500d", i) }
	for name, c := range map[string]struct {
		deleted, added int
		want           error
	}{
		"many long keys are deleted": {rows - 1, 1, nil},
		"a few keys are deleted":     {fewRows, 0, nil},
		"nothing is deleted":         {0, 1, errNoGain},
		"too much is added":          {rows - 1, 200, errPastRoom},
	} {
		t.Run(name, func(t *testing.T) {
			from, to := openSound(t, vfs.NewMem()), openSound(t, vfs.NewMem())
			defer from.Close()
			defer to.Close()
			for i := range rows {
				write(t, from, 0, put(key(i), key(i)))
			}
			old, err := from.Snapshot(0)
			check(t, err)
			check(t, errors.Join(addSnapshot(t, old, to.BeginInstall(0, old.Point, old.Time)).Commit(), old.Close()))
			for i := range c.deleted {
				write(t, from, 0, shard.Effect{Kind: shard.Delete, Key: []byte(key(i))})
			}
			for i := range c.added {
				write(t, from, 0, put(key(rows+i), "new"))
			}
			snap, err := from.Snapshot(0)
			check(t, err)
			defer snap.Close()
			want, in := wholeSnapshot(t, from), to.BeginShrink(0, snap.Point, snap.Time, room)
			defer in.Close()
			chunk := want
			if c.want != nil {
				want = wholeSnapshot(t, to)
			}
			if err := cmp.Or(in.Add(chunk), in.Commit()); !errors.Is(err, c.want) || !bytes.Equal(want, wholeSnapshot(t, to)) {
				t.Errorf("got %v, want %v, or the copy is wrong", err, c.want)
			}
		})
	}
}

// The patch finds the element on disk, and so does not stage it. Committing it after the sweep would lose that element.
func TestAPatchIsRefusedOnceASweepHasTakenWhatItComparedWith(t *testing.T) {
	t.Parallel()
	const key = "{u}:inbox"
	s := openSpacious(t, nil)
	write(t, s, 0, head(key, largeHash, ""), element(shard.PutElement, key, "name", "value"))
	snap, err := s.Snapshot(0)
	check(t, err)
	defer snap.Close()
	want := wholeSnapshot(t, s)
	write(t, s, 0, put(key, "text"))
	in := addSnapshot(t, snap, s.BeginPatch(0, snap.Point, snap.Time))
	defer in.Close()
	check(t, s.sweepWhole(t.Context(), elementSection))
	if err := in.Commit(); !errors.Is(err, errBaseChanged) {
		t.Fatalf("the patch gave %v", err)
	}
	again := addSnapshot(t, snap, s.BeginPatch(0, snap.Point, snap.Time))
	defer again.Close()
	check(t, again.Commit())
	if !bytes.Equal(want, wholeSnapshot(t, s)) {
		t.Error("the second patch left another copy than the snapshot's")
	}
}
