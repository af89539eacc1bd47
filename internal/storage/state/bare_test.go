package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func newExpiry(key, value string, until shard.WallTime) shard.Effect {
	return shard.Effect{Kind: shard.SetExpiry, Key: []byte(key), ValueBytes: uint32(len(value)), ExpiresAt: until}
}

// openWithColdRow returns a store that has the row only on disk.
func openWithColdRow(t *testing.T, key, value string) *Store {
	s := openSpacious(t, nil)
	write(t, s, 0, put(key, value))
	check(t, s.Flush())
	s.cache.remove(s.cacheKey(s.shard(0).rows, []byte(key)))
	return s
}

func TestANewExpiryOfAColdRowReadsNothingAndCountsAsItsValue(t *testing.T) {
	const key = "{u}session"
	value := strings.Repeat("v", 10_000)
	s := openWithColdRow(t, key, value)
	write(t, s, 0, newExpiry(key, value, 7))
	write(t, s, 0, newExpiry(key, value, 9))
	sh := s.shard(0)
	if row, _ := sh.active.decides(key); row.Type != bareString || len(row.Value) > 0 {
		t.Fatalf("the table has %.50s, which only the disk could have given", describe(row))
	}
	if size := sh.active.size(); size < int64(len(value)) || size >= 2*int64(len(value)) {
		t.Errorf("the table counts %d bytes for a flush of one value of %d", size, len(value))
	}
	want := shard.Row{Key: []byte(key), Value: []byte(value), Version: 3, ExpiresAt: 9}
	scanned, _, err := s.Scan(0, shard.Range{Prefix: []byte("{u}"), Limit: 1}, nil, &Arena{})
	if check(t, err); !slices.EqualFunc(scanned, []shard.Row{want}, sameRows) {
		t.Errorf("a scan got %.80s", describe(scanned...))
	}
	_, err = s.WalkKeys(0, Walk{Effort: 100}, func(row shard.Row) bool {
		if row.Type != shard.TypeString || row.ExpiresAt != 9 {
			t.Errorf("a walk got %+v", row)
		}
		return true
	})
	check(t, err)
	due, err := s.Expired(0, 9, 1)
	if check(t, err); len(due) != 1 || due[0].Type != shard.TypeString {
		t.Errorf("the due keys are %+v", due)
	}
	got, err := s.Lookup(0, want.Key)
	if check(t, err); !sameRows(got, want) {
		t.Errorf("a read got %.80s", describe(got))
	}
	if !s.fromCache(s.cacheKey(sh.rows, want.Key), &got, &Arena{}) || !sameRows(got, want) {
		t.Error("the read did not cache the row")
	}
}

func TestASlowReaderCachesARowWithItsNewestLifetime(t *testing.T) {
	s, key := openWithColdRow(t, "k", "value"), []byte("k")
	sh := s.shard(0)
	files, err := s.disk.read(nil, search{mayWait: true})
	check(t, err)
	write(t, s, 0, newExpiry("k", "value", 7))
	old, err := s.fromDisk(sh, sh.view, files, shard.Row{Key: key, Version: onDisk}, &Arena{})
	check(t, files.finish(err))
	next, err := s.Lookup(0, key)
	if check(t, err); describe(old, next) != `"k"="value"@1/0 "k"="value"@2/7 ` {
		t.Errorf("the slow reader and the next got %s", describe(old, next))
	}
}

func TestANewExpiryOfAMissingRowIsDamage(t *testing.T) {
	s, err := Open(Options{Dir: t.TempDir(), Memory: MinMemory})
	check(t, err)
	write(t, s, 0, newExpiry("k", "value", 7))
	if err := s.Close(); !errors.Is(err, ErrDamaged) {
		t.Errorf("the flush ended with %v", err)
	}
}

// BenchmarkNewExpiries times what a copy spends on a new expiry for a row that is only in its files, from the
// entry to the end of the flush. The files are in the page cache.
func BenchmarkNewExpiries(b *testing.B) {
	for _, size := range []int{100, 1000, 4000, 200_000} {
		for _, form := range []string{"whole", "bare"} {
			b.Run(fmt.Sprintf("%d/%s", size, form), func(b *testing.B) {
				s, err := Open(Options{Dir: b.TempDir()})
				check(b, err)
				defer s.Close()
				value, rows := make([]byte, size), min(20_000, 20_000_000/size)
				round := func(bare bool, until shard.WallTime) {
					random := rand.NewChaCha8([32]byte{})
					for i := range rows {
						e := shard.Effect{Kind: shard.Put, Key: fmt.Append(nil, i), Value: value, ExpiresAt: until}
						_, _ = random.Read(value)
						if bare {
							e.Kind, e.ValueBytes = shard.SetExpiry, uint32(size)
						}
						s.cache.remove(s.cacheKey(s.shard(0).rows, e.Key))
						write(b, s, 0, e)
					}
					check(b, s.Flush())
				}
				round(false, 0)
				for until := shard.WallTime(1); b.Loop(); until++ {
					round(form == "bare", until)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*rows), "µs/row")
			})
		}
	}
}

func TestAWriteIsGivenNoBareRow(t *testing.T) {
	s, key := openWithColdRow(t, "k", "value"), []byte("k")
	write(t, s, 0, newExpiry("k", "value", 7))
	if row, err := s.InMemory().Lookup(0, key); !errors.Is(err, ErrOnDisk) {
		t.Fatalf("memory gave %+v and %v for a row whose value is on disk", row, err)
	}
	_, err := s.Lookup(0, key)
	check(t, err)
	row, err := s.InMemory().Lookup(0, key)
	if check(t, err); describe(row) != `"k"="value"@2/7 ` || row.Type != shard.TypeString {
		t.Errorf("after a worker's read, memory gave %+v", row)
	}
}
