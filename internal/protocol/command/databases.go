package command

import (
	"bytes"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has the commands on all of a numbered database. Their one key is its prefix.

// ErrOnlyNumbered refuses them in database 0.
var ErrOnlyNumbered = invalid("database 0 is spread over all shards, so this cannot be done at once; use SCAN, or SELECT another database")

// listedKeysPerVisit is for a walk over keys, which reads no values.
const listedKeysPerVisit = 8

// inDatabase makes an action of one that needs a numbered database.
func inDatabase(do func(*Runner, shard.Database) *wire.Refusal) action {
	return func(r *Runner) *wire.Refusal {
		database := shard.DatabaseOf(r.keys[0])
		if database == 0 || r.Scripting.Guard == nil {
			return ErrOnlyNumbered
		}
		r.Varies = true // Its key is also that of the empty name, whose version says nothing of the others.
		return do(r, database)
	}
}

// eachName visits the names of a database's keys, in no order. They last only for the call.
func (r *Runner) eachName(database shard.Database, visit func(name []byte) bool) {
	var changed map[string]bool
	flushed, listed := false, 0
	if r.store != nil {
		changed, flushed = r.store.changedIn(database)
	}
	offer := func(name []byte, certain bool) bool {
		if listed++; listed%listedKeysPerVisit == 0 && !r.visit() {
			return false
		}
		if certain {
			return visit(name)
		}
		key, _ := database.Store(name)
		return r.visit() && (!r.source.Row(key).Exists() || visit(name))
	}
	if !flushed {
		r.Scripting.Guard.ListKeys(database, func(name []byte, certain bool) bool { return changed[string(name)] || offer(name, certain) })
	}
	for _, name := range slices.Sorted(maps.Keys(changed)) {
		if !offer([]byte(name), false) {
			return
		}
	}
}

// changedIn implements Store.
func (e *evaluation) changedIn(database shard.Database) (names map[string]bool, flushed bool) {
	names = map[string]bool{}
	e.runner.spend(len(e.effects) / listedKeysPerVisit)
	for _, effect := range e.effects {
		switch {
		case effect.Kind == shard.DeleteTag:
			flushed = flushed || bytes.Equal(effect.Key, database.Tag())
		case effect.Kind < shard.DeleteTag && shard.DatabaseOf(effect.Key) == database:
			names[string(shard.NameOf(effect.Key))] = true
		}
	}
	return names, flushed
}

func listKeys(r *Runner, database shard.Database) *wire.Refusal {
	r.eachName(database, func(name []byte) bool {
		fits, _ := r.match(r.args[0], name)
		return !r.Stopped() && (!fits || r.pick(item{name: name}))
	})
	r.out.names(&r.picked)
	return nil
}

func countKeys(r *Runner, database shard.Database) *wire.Refusal {
	count := 0
	r.eachName(database, func([]byte) bool {
		count++
		return true
	})
	r.out.count(count)
	return nil
}

// CheckFlush takes the arguments of FLUSHDB.
func CheckFlush(arguments [][]byte) *wire.Refusal {
	if len(arguments) == 0 || len(arguments) == 1 && (Is(arguments[0], "sync") || Is(arguments[0], "async")) {
		return nil
	}
	return ErrSyntax
}

// flush is FLUSHDB in a script. A server sends the op itself.
func flush(r *Runner, database shard.Database) *wire.Refusal {
	if bad := CheckFlush(r.args); bad != nil {
		return bad
	}
	r.Scripting.Guard.ReachAll(database)
	r.store.run(new(database.Flush()))
	r.out.OK()
	return nil
}
