package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cascade-kv/cascade/internal/shard"
)

// longName differs from the others only at its end, so their stored keys share over 64 KiB.
func longName(i int) string {
	return fmt.Sprintf("%s%04d", strings.Repeat("x", shard.MaxMemberBytes), i)
}

func TestLongMembersSurviveFlushesCompactionsAndSnapshots(t *testing.T) {
	const members = 60
	key := "{" + strings.Repeat("k", shard.MaxKeyBytes-2) + "}"
	s, copied := openSpacious(t, nil), openSpacious(t, nil)
	var want []string
	matches := func(s *Store, when string) {
		for _, reverse := range []bool{false, true} {
			var got []string
			check(t, s.WalkElements(0, []byte(key), shard.Walk{Reverse: reverse, Expect: 2}, func(name, _ []byte) bool {
				got = append(got, string(name))
				return true
			}))
			if reverse {
				slices.Reverse(got)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("%s, a walk gave %d of %d members, or others", when, len(got), len(want))
			}
		}
		for i := range members {
			if _, found, err := s.Element(0, []byte(key), []byte(longName(i))); err != nil || found != slices.Contains(want, longName(i)) {
				t.Fatalf("%s, member %d was found: %v, %v", when, i, found, err)
			}
		}
	}
	write(t, s, 0, newCollection(key, 0)...)
	for i := range members {
		write(t, s, 0, element(shard.PutElement, key, longName(i), ""))
		want = append(want, longName(i))
	}
	matches(s, "in memory")
	check(t, s.Flush())
	matches(s, "after a flush")
	for i := 0; i < members; i += 3 {
		write(t, s, 0, element(shard.DeleteElement, key, longName(i), ""))
		want = slices.DeleteFunc(want, func(name string) bool { return name == longName(i) })
	}
	matches(s, "after deletes")
	check(t, s.Reclaim(t.Context()))
	matches(s, "after a compaction")
	snap, err := s.Snapshot(0)
	check(t, err)
	install(t, snap, copied, 0)
	snap.Close()
	matches(copied, "in a copy")
}

func TestACutBetweenFilesIsNoMembersKey(t *testing.T) {
	end := elementSection.appendKey(nil, 0, shard.AppendElementKey(nil, []byte("k"), []byte("member")))
	var upper pebble.SSTableInfo
	upper.Smallest.UserKey, upper.Largest.UserKey = end, prefixEnd(end)
	cuts := cutsAt([][]byte{end}, [][]pebble.SSTableInfo{{upper}})
	if _, _, _, isKey := splitStoredKey(cuts[0]); isKey || bytes.Compare(cuts[0], end) <= 0 {
		t.Error("the cut would remove a member that goes on with zeros")
	}
}

func TestALongDeletedMemberIsChargedAsManyRows(t *testing.T) {
	const deleted = 10
	s := openSpacious(t, nil)
	write(t, s, 0, newCollection("k", 0)...)
	for i := range deleted + 1 {
		write(t, s, 0, element(shard.PutElement, "k", longName(i), ""))
	}
	check(t, s.Flush())
	for i := range deleted {
		write(t, s, 0, element(shard.DeleteElement, "k", longName(i), ""))
	}
	for _, where := range []string{"memory", "a file"} {
		passed := 0
		w := shard.Walk{Passed: func(rows int) bool { passed += rows; return true }}
		check(t, s.WalkElements(0, []byte("k"), w, func(_, _ []byte) bool { return false }))
		if passed < deleted*shard.MaxMemberBytes/(4<<10) {
			t.Errorf("with the deletes in %s, the walk was charged %d rows", where, passed)
		}
		check(t, s.Flush())
	}
}
