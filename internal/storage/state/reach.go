package state

import (
	"errors"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A script names further keys as it runs. The present row of such a key is also that at the View's position, if its
// version is no later. Otherwise the View lets the script go on, only to learn its keys, and starts again with all of them.

// reach is what a View knows of such keys.
type reach struct {
	places   map[string]int // Of all keys among the heads, once there is such a key.
	bytes    int            // Of their values, which the view holds until the read ends.
	missed   bool           // Some row may not be that of the position.
	unlisted shard.Database // One whose keys it has been asked for, and has yet to walk.
}

const (
	maxReachedKeys = shard.MaxPageRows
	maxReadTries   = 8
)

var (
	// ErrUnsteady ends a read whose keys depend on data that keeps changing.
	ErrUnsteady = errors.New("the keys of the read kept changing while it was tried")
	// ErrTooManyKeys ends one that lists a large database, or reaches very many keys.
	ErrTooManyKeys = errors.New("the read has too many keys to take at one position")
)

// Read is Get, and lets read look at the same position through v. It may call read again, and only the last call counts.
// The rows of the keys that read has reached follow those of the given keys.
func (s *Store) Read(id shard.ID, keys [][]byte, rows []shard.Row, arena *Arena, v *View, read func()) ([]shard.Row, shard.Position, error) {
	first := len(rows)
	defer v.endLists()
	for range maxReadTries {
		v.reach = reach{}
		found, position, err := s.readOnce(id, keys, rows[:first], arena, v, read)
		switch {
		case err != nil || !v.reach.missed:
			return found, position, err
		case v.reach.unlisted == 0:
		case arena.Sparing:
			arena.Outgrow()
			return found[:first], 0, ErrOutgrown
		default:
			if err := v.startList(v.reach.unlisted); err != nil {
				return found[:first], 0, err
			}
		}
		rows, keys = found, make([][]byte, 0, len(found)-first)
		for i := range found[first:] {
			keys = append(keys, found[first+i].Key)
		}
	}
	return rows[:first], 0, ErrUnsteady
}

// Reach makes a key one of the view's, and reports whether the read can go on. The key must not change.
// It cannot once the values of all such keys have passed mostBytes.
func (v *View) Reach(key []byte, mostBytes int) bool {
	defer endOnPanic()
	if v.reach.places == nil {
		v.reach.places = make(map[string]int)
		for i := range v.heads {
			v.reach.places[string(v.heads[i].Key)] = i
		}
	}
	if _, known := v.reach.places[string(key)]; known || v.err != nil {
		return v.err == nil && v.reach.bytes <= mostBytes
	}
	place := len(v.heads)
	if place >= maxReachedKeys {
		v.err = ErrTooManyKeys
		return false
	}
	var position shard.Position
	if v.heads, position, v.err = v.store.Get(v.sh.id, [][]byte{key}, v.heads, v.arena); v.err != nil {
		return false
	}
	v.reach.places[string(key)] = place
	row := &v.heads[place]
	v.reach.bytes += len(row.Value)
	unchanged := position == v.position || row.Exists() && row.Version <= v.position && position.Generation() == v.position.Generation()
	if unpinned := row.Type.IsLarge() && v.pin != nil; unpinned || !unchanged {
		v.reach.missed = true
		if row.Type.IsLarge() { // Its elements could not be read as its head describes them.
			*row = shard.Row{Key: key}
		}
	}
	return v.reach.bytes <= mostBytes
}
