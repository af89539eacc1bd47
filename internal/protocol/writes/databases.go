package writes

import (
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A write that lists a database runs on a worker, and claims the database's tag as a script would. So its keys stand still.

// ReachAll implements command.Guard.
func (e *evaluation) ReachAll(database shard.Database) {
	e.reached = append(e.reached, database.Flush())
	if e.obstacle == none && !e.reach.hasAll(database) {
		e.wanted = database.Prefix()
		e.stop(unreservedKey)
	}
}

func (r *reach) hasAll(database shard.Database) bool {
	_, follows := command.ScopesOf(new(database.Flush()))
	if l := r.line; l != nil && l.reserved[follows[0]].ops+l.reserved[follows[1]].ops+l.reserved[command.WholeShard].ops == 0 {
		return true
	}
	return r.claims.cover(follows)
}

// ListKeys implements command.Guard. It is not certain of the keys that pending entries change, nor of those that may be due.
func (e *evaluation) ListKeys(database shard.Database, visit func(name []byte, certain bool) bool) {
	if e.scratch.Visits < shard.MaxWriteVisits {
		e.stop(overBudget)
	}
	if e.ReachAll(database); e.obstacle != none {
		return
	}
	changed, flushed := e.overlay.Changes(database, e.applied, e.pending)
	goOn := e.pass(e.overlay.Keys())
	if goOn && !flushed {
		e.check(e.state.EachKey(e.id, database.Prefix(), e.onStored, func(row shard.Row) bool {
			if row.ExpiresAt != 0 {
				e.UseTime(false)
			}
			name := shard.NameOf(row.Key)
			goOn = e.spend(0) && (changed[string(name)] || visit(name, !row.Due(max(e.now.Latest, e.disputedUntil))))
			return goOn
		}))
	}
	for name := range changed {
		goOn = goOn && visit([]byte(name), false)
	}
}
