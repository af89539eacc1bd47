package state

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// filesWith returns the files that hold some bytes.
func filesWith(t *testing.T, s *Store, text string) (found []string) {
	names, err := s.disk.fs.List(testDir)
	check(t, err)
	for _, name := range names {
		if f, err := s.disk.fs.Open(s.disk.fs.PathJoin(testDir, name)); err == nil {
			data, _ := io.ReadAll(f)
			if check(t, f.Close()); bytes.Contains(data, []byte(text)) {
				found = append(found, name)
			}
		}
	}
	return found
}

func TestExpungeLeavesNoDeletedBytes(t *testing.T) {
	deletion := func(key string) shard.Effect { return shard.Effect{Kind: shard.Delete, Key: []byte(key)} }
	const secret = "Zq8Xw3Lk0Vb7Hn5Jd2Rf9Tg" // It repeats nothing, so compression leaves it as it is.
	expiring := put(secret, "v")
	expiring.ExpiresAt = 1 << 50
	for name, c := range map[string]struct{ stored, then []shard.Effect }{
		"a delete":        {[]shard.Effect{put("k", secret)}, []shard.Effect{deletion("k")}},
		"an overwrite":    {[]shard.Effect{put("k", secret)}, []shard.Effect{put("k", "other")}},
		"a deleted tag":   {[]shard.Effect{put("{u}k", secret)}, []shard.Effect{{Kind: shard.DeleteTag, Key: []byte("u")}}},
		"a key's name":    {[]shard.Effect{expiring}, []shard.Effect{deletion(secret)}},
		"a set over hash": {append(newCollection("h", 40), element(shard.PutElement, "h", "f", secret)), []shard.Effect{put("h", "plain")}},
		"a set's member":  {append(newCollection("a", 0), element(shard.PutElement, "a", secret, "")), []shard.Effect{deletion("a")}},
		"a freed copy":    {stored: []shard.Effect{put("k", secret)}},
	} {
		t.Run(name, func(t *testing.T) {
			s, kept := openSpacious(t, nil), rand.Text()
			for id := range shard.ID(3) {
				write(t, s, id, append(newCollection("kept", 30), put("a", kept))...)
			}
			check(t, s.Flush()) // So the next file starts with what is stored, and the manifest names that.
			write(t, s, 1, c.stored...)
			check(t, s.Expunge(t.Context()))
			if len(filesWith(t, s, secret)) == 0 {
				t.Fatal("the search does not find what is stored")
			}
			if c.then == nil {
				check(t, s.Erase(1))
			} else {
				write(t, s, 1, c.then...)
			}
			check(t, s.Expunge(t.Context()))
			awaitGone(t, s, secret)
			for _, id := range []shard.ID{0, 2} {
				if rows, elements := countStored(t, s, id, rowSection), countStored(t, s, id, elementSection); rows != 2 || elements != 30 {
					t.Errorf("shard %d has %d rows and %d elements left", id, rows, elements)
				}
			}
		})
	}
}

func TestElementsThatWereLeftBehindAreSwept(t *testing.T) {
	const collections = 2*leftoversPerStep + 10
	s := openSpacious(t, nil)
	for i := range collections {
		write(t, s, shard.ID(i%2), newCollection(fmt.Sprint("{", i, "}h"), 2)...)
	}
	check(t, s.Flush())
	for i := 0; i < collections; i += 3 {
		write(t, s, shard.ID(i%2), put(fmt.Sprint("{", i, "}h"), "plain"))
	}
	for range 3 {
		check(t, s.Reclaim(t.Context()))
	}
	if got, want := countStored(t, s, 0, elementSection)+countStored(t, s, 1, elementSection), 2*collections*2/3; got != want {
		t.Errorf("%d elements are stored, want %d", got, want)
	}
}

// storeWithLeftovers has several steps' worth of collections, of which strings have replaced every nth.
func storeWithLeftovers(t *testing.T, nth int) (s *Store, live int) {
	const collections = 4 * leftoversPerStep
	s = openSpacious(t, nil)
	s.stopFlusher()
	for i := range collections {
		write(t, s, 0, append(newCollection(fmt.Sprint(i), 0), element(shard.PutElement, fmt.Sprint(i), "f", string(make([]byte, 1<<10))))...)
	}
	check(t, s.Flush())
	for i := 0; i < collections; i += nth {
		write(t, s, 0, put(fmt.Sprint(i), "plain"))
	}
	check(t, s.Flush())
	return s, collections - collections/nth
}

func TestTheSweepOfElementsCatchesUp(t *testing.T) {
	for name, test := range map[string]struct {
		nth   int
		sweep func(*testing.T, *Store)
	}{
		"with the flushes": {128, func(t *testing.T, s *Store) { check(t, s.sweepElements(t.Context(), 0)) }},
		"on a full disk": {2, func(t *testing.T, s *Store) {
			s.elementSweep.owed.Store(0)
			check(t, s.Reclaim(t.Context()))
		}},
		"after a start": {128, func(t *testing.T, s *Store) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*firstSweepDelay)
			defer cancel()
			s.keepSweeping(ctx)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, live := storeWithLeftovers(t, test.nth)
				if test.sweep(t, s); countStored(t, s, 0, elementSection) != live {
					t.Errorf("%d collections are stored, want %d", countStored(t, s, 0, elementSection), live)
				}
			})
		})
	}
}

func TestAnOldReplyLeavesAChunkThatHasYoungerReceipts(t *testing.T) {
	const secret = "Zq8Xw3Lk0Vb7Hn5Jd2Rf9Tg"
	popped := shard.Draft{Epoch: 1, Time: 1, Request: shard.RequestID{1}, Outcome: shard.Outcome{Results: []int64{0}, Replies: [][]byte{[]byte(secret)}}.Pack()}.After(shard.Point{})
	plain := shard.Draft{Epoch: 1, Time: 2, Request: shard.RequestID{2}, Outcome: shard.Outcome{Results: []int64{1}}.Pack()}.After(popped.Point)
	lapse := shard.Draft{Epoch: 1, Time: 2 + shard.RequestMemory}.After(plain.Point)
	for _, stored := range []bool{false, true} {
		s := openSpacious(t, nil)
		if check(t, s.Apply(0, []shard.Entry{popped, plain})); stored {
			check(t, s.Flush())
		}
		check(t, s.Apply(0, []shard.Entry{lapse}))
		check(t, s.Expunge(t.Context()))
		awaitGone(t, s, secret)
		if left, err := s.Receipts(0); err != nil || len(left) != 1 || left[0].Position != plain.Position {
			t.Errorf("the receipts are %+v, with %v", left, err)
		}
	}
}

// awaitGone waits for Pebble, which removes files in the background.
func awaitGone(t *testing.T, s *Store, text string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); len(filesWith(t, s, text)) > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%v still hold it", filesWith(t, s, text))
		}
	}
}
