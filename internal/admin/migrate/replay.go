package migrate

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
)

// harmless are the replicated commands that change no key.
var harmless = []string{"ping", "replconf", "multi", "exec", "publish", "spublish", "script", "function"}

// indexing are those of the search module that change no key. It has each with a leading "_" too. Dropping an index may delete keys.
var indexing = []string{
	"ft.create", "ft._createifnx", "ft._restoreifnx", "ft.alter", "ft._alterifnx", "ft.synupdate", "ft.dictadd", "ft.dictdel",
	"ft.aliasadd", "ft._aliasaddifnx", "ft.aliasdel", "ft._aliasdelifx", "ft.aliasupdate",
}

// memberExpiring are KeyDB's commands that give a member a lifetime, which its DUMP does not show.
var memberExpiring = []string{"expiremember", "expirememberat", "pexpirememberat"}

// crosses reports a command that may write to another database than its own.
func crosses(name string) bool { return name == "move" || name == "copy" }

// replay repeats one stretch of a source's stream.
type replay struct {
	*follower
	round round
	stale map[string]struct{} // Keys that must be copied again afterwards.
	// opaque are the commands that were not translated. The source must say which keys they have.
	opaque []opaqueCommand
}

type opaqueCommand struct {
	question []string
	end      offset
	database rdb.Database
}

// take adds the command that ends at the follower's offset.
func (r *replay) take(command value) error {
	name, words := strings.ToLower(string(command.at(0).text)), command.words()
	switch {
	case name == "select":
		r.selected = rdb.Database(command.at(1).number())
		return nil
	case slices.Contains(harmless, name), slices.Contains(indexing, strings.TrimPrefix(name, "_")), name == "flushdb" && r.selected != r.Database:
		return nil
	case name == "restore-asking", name == "cluster": // SETSLOT, or Valkey's SYNCSLOTS and FLUSHSLOT.
		return errResharded
	case slices.Contains([]string{"flushall", "flushdb", "swapdb", "eval", "evalsha"}, name):
		return fmt.Errorf("it ran %s, and does not say which keys that changed; import again into an empty cluster", strings.ToUpper(name))
	}
	switch r.changes.Add(1); {
	case name == "del", name == "unlink":
		r.late.deletions++
	case name == "hdel" && r.selected == r.Database && len(words) > 2:
		r.removals.note(words, r.at)
	case name == "pfcount": // A read, which caches its answer in the value.
	case r.selected == r.Database, crosses(name):
		r.late.write = words
	}
	if slices.Contains(memberExpiring, name) {
		return r.omissions.add(r.selected, command.at(1).text, "it is "+rdb.ExpiringMembers)
	}
	if r.selected == r.Database {
		r.uncounted.note(name, words)
		if r.mayKeepALifetime(name, words) {
			r.inDoubt[string(words[1])] = struct{}{}
		}
	}
	ops := translate(name, r.moveDeadline(name, words))
	if len(ops) == 0 || r.selected != r.Database {
		question := []string{"COMMAND", "GETKEYS", name}
		for _, word := range words[min(1, len(words)):] {
			question = append(question, string(word))
		}
		r.opaque, r.round.bytes = append(r.opaque, opaqueCommand{question, r.at, r.selected}), r.round.bytes+command.size+opOverhead
		return nil
	}
	for _, op := range ops {
		if err := r.takeOp(op); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) takeOp(op shard.Op) error {
	stored := r.stored.has(op.Key)
	r.recent.add(op.Key, stored)
	switch _, stale := r.stale[string(op.Key)]; {
	case op.Kind == shard.OpDelete && !stored: // A deletion also names the keys that it did not find.
	case !r.owned.has(op.Key):
		return r.omissions.addStray(r.Database, op.Key)
	case misnamed(op.Key) != "":
		return r.omissions.add(r.Database, op.Key, misnamed(op.Key))
	case stale, r.at <= r.copiedAt[string(op.Key)]:
	case len(op.Value) > shard.MaxValueBytes, op.Kind == shard.OpCheck && !stored:
		r.stale[string(op.Key)] = struct{}{}
	default:
		r.repeat(op)
	}
	return nil
}

func (r *replay) repeat(op shard.Op) {
	if op.Expiry == shard.ExpiryAt {
		op.Number = int64(r.skew.move(shard.WallTime(op.Number)))
	}
	r.recent.add(op.Key, true)
	r.round.add(op)
	switch op.Kind {
	case shard.OpPut, shard.OpExpire:
		if op.Expiry != shard.ExpiryKeep {
			r.stored.add(op.Key, shard.WallTime(op.Number))
		}
	case shard.OpDelete:
		if deadline := r.stored.deadline(op.Key); deadline > r.late.deletedUntil && !r.removals.endWith(op.Key) {
			r.late.deletedUntil, r.late.deletedKey = deadline, op.Key
		}
		r.stored.remove(op.Key)
		r.fields.forget(op.Key)
		delete(r.inDoubt, string(op.Key))
	}
}

// finish brings every key up to the follower's offset, or past it. An op behind an opaque
// command may meet the wrong value, which does no harm, since its key is replaced afterwards.
func (r *replay) finish(ctx context.Context) error {
	if err := r.findOpaqueKeys(ctx); err != nil {
		return err
	}
	if err := r.round.commit(ctx, func(batch []shard.Op, results []int64, refusal error) error {
		soon := r.Now() + shard.WallTime(expirySlack.Milliseconds())
		for i, op := range batch {
			lapsed := r.fields.passedBy(op.Key, soon) && readsFields(&op)
			if refusal != nil || op.Kind == shard.OpCheck && results[i] == 0 || lapsed {
				r.stale[string(op.Key)] = struct{}{}
				r.stored.add(op.Key, 0) // Its deletion may be what was refused.
			}
		}
		return nil
	}); err != nil {
		return err
	}
	return r.copyAgain(ctx, r.stale)
}

func (r *replay) findOpaqueKeys(ctx context.Context) error {
	if len(r.opaque) == 0 {
		return nil
	}
	questions := make([][]string, len(r.opaque))
	for i, c := range r.opaque {
		questions[i] = c.question
	}
	replies, err := r.source.pipeline(ctx, questions)
	if err != nil {
		unanswered := slices.IndexFunc(replies, func(v value) bool { return len(v.items) == 0 })
		return fmt.Errorf("cannot tell which keys %q changed: %w", questions[max(unanswered, 0)][2], err)
	}
	for i, c := range r.opaque {
		for _, key := range replies[i].words() {
			if !r.owned.has(key) {
				if err := r.omissions.addStray(c.database, key); err != nil {
					return err
				}
				continue
			}
			if r.recent.add(key, r.stored.has(key)); (c.database == r.Database || crosses(c.question[2])) && c.end > r.copiedAt[string(key)] {
				r.stale[string(key)] = struct{}{}
			}
			if written := c.writesTo(); written != r.Database {
				if err := r.omissions.add(written, key, otherDatabase(written)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// writesTo returns the database in which the command may make a key.
func (c opaqueCommand) writesTo() rdb.Database {
	words := c.question[2:]
	number := func(i int) rdb.Database { return rdb.Database(value{text: []byte(words[i])}.number()) }
	if words[0] == "move" {
		return number(2)
	}
	for i := 3; words[0] == "copy" && i+1 < len(words); i++ {
		if strings.EqualFold(words[i], "db") {
			return number(i + 1)
		}
	}
	return c.database
}
