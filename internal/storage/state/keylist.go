package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// A walk shows each key as it was at some moment of its own. To list a database at one position, Apply notes the changes
// of its keys from before the walk. A View that is taken after the walk then lays those up to its position over it.

const (
	// maxKeyListBytes bounds the keys of one list, and also its changes.
	maxKeyListBytes = 24 << 20
	listedKeyBytes  = 40 // Beside its name.
	keyPageEffort   = 16 << 10
)

type listedKey struct {
	name      []byte
	expiresAt shard.WallTime
}

type keyChange struct {
	listedKey
	kind     shard.EffectKind
	position shard.Position
}

// keyList is the keys of a numbered database. The shard's lock guards all but the first two fields.
type keyList struct {
	database shard.Database
	walked   []listedKey

	changes     []keyChange
	changeBytes int
	through     shard.Position // It has every change up to here.
}

// note comes before some entries are applied.
func (l *keyList) note(entries []shard.Entry) {
	for _, e := range entries {
		if e.Position != l.through+1 || l.changeBytes > maxKeyListBytes { // A snapshot has been installed, or too much is written.
			return
		}
		l.through++
		for effect := range e.Effects() {
			if database, name := effect.Place(); !effect.Kind.OfElements() && database == l.database {
				l.changes = append(l.changes, keyChange{listedKey{bytes.Clone(name), effect.ExpiresAt}, effect.Kind, e.Position})
				l.changeBytes += 2*listedKeyBytes + len(name)
			}
		}
	}
}

// EachKey is WalkKeys for all the keys under a prefix that holds a whole tag. Passed is as in shard.Walk.
func (s *Store) EachKey(id shard.ID, prefix []byte, passed func(rows int) bool, visit func(shard.Row) bool) (err error) {
	goOn := true
	w := Walk{Prefix: prefix, Effort: keyPageEffort, Passed: func() bool {
		goOn = passed(1)
		return goOn
	}}
	for more := true; more; more = goOn && err == nil && len(w.From) > 0 {
		w.From, err = s.WalkKeys(id, w, func(row shard.Row) bool {
			goOn = visit(row)
			return goOn
		})
	}
	return err
}

// startList walks a database, and notes its changes until endLists.
func (v *View) startList(database shard.Database) error {
	l, size := &keyList{database: database}, 0
	v.sh.mu.Lock()
	l.through, v.sh.lists = v.sh.point.Position, append(v.sh.lists, l)
	v.sh.mu.Unlock()
	v.lists = append(v.lists, l)
	err := v.store.EachKey(v.sh.id, database.Prefix(), func(int) bool { return true }, func(row shard.Row) bool {
		name := shard.NameOf(row.Key)
		l.walked, size = append(l.walked, listedKey{bytes.Clone(name), row.ExpiresAt}), size+listedKeyBytes+len(name)
		return size <= maxKeyListBytes
	})
	if size > maxKeyListBytes {
		return cmp.Or(err, ErrTooManyKeys)
	}
	return err
}

func (v *View) endLists() {
	if v.lists == nil {
		return
	}
	v.sh.mu.Lock()
	defer v.sh.mu.Unlock()
	v.sh.lists = slices.DeleteFunc(v.sh.lists, func(l *keyList) bool { return slices.Contains(v.lists, l) })
	v.lists = nil
}

// Keys visits the names of a database's keys at the view's position, and reports whether the read can go on.
func (v *View) Keys(database shard.Database, visit func(name []byte, expiresAt shard.WallTime) bool) bool {
	i := slices.IndexFunc(v.lists, func(l *keyList) bool { return l.database == database })
	if i < 0 {
		v.reach.missed, v.reach.unlisted = true, database
		return false
	}
	l := v.lists[i]
	v.sh.mu.RLock()
	changes, through := l.changes, l.through
	v.sh.mu.RUnlock()
	if through < v.position {
		v.err = cmp.Or(v.err, ErrUnsteady)
		return false
	}
	walked, last := l.walked, map[string]keyChange{}
	for _, c := range changes {
		switch {
		case c.position > v.position:
		case c.kind == shard.DeleteTag:
			walked = nil
			clear(last)
		default:
			last[string(c.name)] = c
		}
	}
	for _, key := range walked {
		if _, changed := last[string(key.name)]; !changed && !visit(key.name, key.expiresAt) {
			return true
		}
	}
	for _, c := range last {
		if c.kind != shard.Delete && !visit(c.name, c.expiresAt) {
			break
		}
	}
	return true
}
