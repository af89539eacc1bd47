package state

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestMemoryOnlyReadsSucceedOnceTheRowsWereFetched(t *testing.T) {
	fs := vfs.NewMem()
	s := openSound(t, fs)
	write(t, s, 0, put("{t}a", "1"))
	check(t, s.Close())
	s = openSound(t, fs)
	defer func() { check(t, s.Close()) }()
	reads := map[string]func(*Arena) ([]shard.Row, shard.Position, error){
		"get": func(a *Arena) ([]shard.Row, shard.Position, error) { return s.Get(0, [][]byte{[]byte("{t}a")}, nil, a) },
		"scan": func(a *Arena) ([]shard.Row, shard.Position, error) {
			return s.Scan(0, shard.Range{Prefix: []byte("{t}"), Limit: 5}, nil, a)
		},
	}
	for name, read := range reads {
		if _, _, err := read(&Arena{MemoryOnly: true}); !errors.Is(err, ErrOnDisk) {
			t.Errorf("a cold %s got %v, want ErrOnDisk", name, err)
		}
		_, _, err := read(new(Arena))
		check(t, err)
		if rows, _, err := read(&Arena{MemoryOnly: true}); err != nil || len(rows) != 1 || string(rows[0].Value) != "1" {
			t.Errorf("a warm %s got %s, %v", name, describe(rows...), err)
		}
	}
}

func TestALargeAnswerLeavesAnArenaMemoryOnly(t *testing.T) {
	fs := vfs.NewMem()
	s := openSound(t, fs)
	write(t, s, 0, put("cold", "1"))
	check(t, s.Close())
	s = openSound(t, fs)
	defer func() { check(t, s.Close()) }()
	write(t, s, 0, put("large", strings.Repeat("x", 2*maxKeptArenaBytes)))
	arena := Arena{MemoryOnly: true}
	_, _, err := s.Get(0, [][]byte{[]byte("large")}, nil, &arena)
	check(t, err)
	arena.Reset()
	if _, _, err := s.Get(0, [][]byte{[]byte("cold")}, nil, &arena); !errors.Is(err, ErrOnDisk) {
		t.Errorf("a cold get after a large answer got %v, want ErrOnDisk", err)
	}
}

func TestASparingArenaRefusesALargeAnswerWithoutCopyingIt(t *testing.T) {
	s, large := openSpacious(t, vfs.NewMem()), strings.Repeat("x", 4*SparingBytes)
	write(t, s, 0, put("{small}k", "1"), put("{large}k", large))
	reads := map[string]func(tag string, a *Arena) ([]shard.Row, shard.Position, error){
		"get": func(tag string, a *Arena) ([]shard.Row, shard.Position, error) {
			return s.Get(0, [][]byte{[]byte(tag + "k")}, nil, a)
		},
		"scan": func(tag string, a *Arena) ([]shard.Row, shard.Position, error) {
			return s.Scan(0, shard.Range{Prefix: []byte(tag), Limit: 5}, nil, a)
		},
	}
	for _, place := range []string{"memory", "the disk"} {
		for name, read := range reads {
			arena := &Arena{Sparing: true}
			if _, _, err := read("{large}", arena); !errors.Is(err, ErrOutgrown) || arena.kept > SparingBytes {
				t.Errorf("a large %s from %s copied %d bytes, and got %v", name, place, arena.kept, err)
			}
			arena.Reset()
			if rows, _, err := read("{small}", arena); err != nil || len(rows) != 1 || string(rows[0].Value) != "1" {
				t.Errorf("a small %s from %s got %s, %v", name, place, describe(rows...), err)
			}
			if rows, _, err := read("{large}", new(Arena)); err != nil || len(rows) != 1 || string(rows[0].Value) != large {
				t.Errorf("the next %s from %s got %d rows, and %v", name, place, len(rows), err)
			}
		}
		check(t, s.Flush())
	}
}
