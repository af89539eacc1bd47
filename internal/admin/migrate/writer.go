package migrate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	roundBytes = 8 << 20
	// A batch has batchBytes, or one op with its check. That also bounds the members that a primary adds in one step.
	batchBytes = 128 << 10
	// opOverhead stands for an op's memory beside its key and value.
	opOverhead     = 96
	shardsInFlight = 512
)

func sizeOf(op *shard.Op) int { return len(op.Key) + len(op.Value) + opOverhead }

// round is ops that are written together. Those of one shard commit in order, and the shards side by side.
type round struct {
	*job
	ops   map[shard.ID][]shard.Op
	bytes int
}

func (j *job) newRound() round { return round{job: j, ops: map[shard.ID][]shard.Op{}} }

func (r *round) add(ops ...shard.Op) {
	for _, op := range ops {
		id := op.Shard(r.Shards)
		if r.Into != 0 {
			id = shard.OfTag(r.Into.Tag(), r.Shards)
		}
		r.ops[id], r.bytes = append(r.ops[id], op), r.bytes+sizeOf(&op)
	}
}

// judge is told of each batch, one at a time: its results, or else why the cluster wrote none of it.
type judge func(batch []shard.Op, results []int64, refusal error) error

func insist(batch []shard.Op, _ []int64, refusal error) error {
	if refusal != nil {
		return fmt.Errorf("at the key %q: %w", batch[0].Key, refusal)
	}
	return nil
}

func (r *round) commit(ctx context.Context, judge judge) error {
	var judging sync.Mutex
	shards, ctx := errgroup.WithContext(ctx)
	shards.SetLimit(shardsInFlight)
	for id, ops := range r.ops {
		shards.Go(func() (err error) {
			for most := batchBytes; len(ops) > 0 && err == nil; {
				n := batchLength(ops, most)
				outcome, at, failure := r.Commit(ctx, r.inTarget(ops[:n]))
				refusal, evaluated := failure.(*wire.Refusal) //nolint:errorlint // A route.Error is no outcome.
				if failure == nil {
					failure = r.generations.note(id, at)
				}
				if failure != nil && !evaluated {
					return failure
				}
				// Only the primary knows what a batch logs and looks up, since that depends on what its keys hold.
				if evaluated && refusal.Code == wire.TooLarge && n > batchLength(ops, 0) {
					for batchLength(ops, most) == n {
						most /= 2
					}
					continue
				}
				judging.Lock()
				err, ops = judge(ops[:n], outcome.Results, failure), ops[n:]
				judging.Unlock()
			}
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return fmt.Errorf("cannot write to Cascade: %w", err)
	}
	return nil
}

// inTarget returns some ops with the keys of the database that they go into.
func (j *job) inTarget(ops []shard.Op) []shard.Op {
	if j.Into == 0 {
		return ops
	}
	all := make([]shard.Op, len(ops))
	for i, op := range ops {
		all[i], _ = j.Into.StoreOp(op)
	}
	return all
}

// batchLength returns how many ops make the next batch of so many bytes. A check stays with the op behind it, or its key could expire between them.
func batchLength(ops []shard.Op, most int) (n int) {
	size := 0
	for i := range min(len(ops), shard.MaxBatchKeys) {
		if size += sizeOf(&ops[i]); size > most && n > 0 {
			break
		}
		if ops[i].Kind != shard.OpCheck || i == len(ops)-1 || ops[i+1].Kind == shard.OpCheck {
			n = i + 1
		}
	}
	return n
}

// loader stores whole keys. It fills one round while the last is being written.
type loader struct {
	round
	writing errgroup.Group
	stored  keySet
}

func (l *loader) write(ctx context.Context, op shard.Op) error {
	if l.add(op); l.bytes < roundBytes {
		return nil
	}
	return l.send(ctx)
}

func (l *loader) send(ctx context.Context) error {
	err, full := l.writing.Wait(), l.round
	if l.round = l.newRound(); err == nil {
		l.writing.Go(func() error { return full.commit(ctx, insist) })
	}
	return err
}

func (l *loader) finish(ctx context.Context) error {
	if err := l.send(ctx); err != nil {
		return err
	}
	return l.writing.Wait()
}

// misnamed says why no key can have a name, or returns nothing.
func misnamed(name []byte) string {
	switch {
	case len(name) > shard.MaxKeyBytes:
		return tooLarge("its name", name, shard.MaxKeyBytes)
	case bytes.HasPrefix(name, []byte(shard.RestorePrefix)):
		return "its name is reserved for restores"
	}
	return ""
}

func tooLarge(what string, text []byte, limit int) string {
	if len(text) <= limit {
		return ""
	}
	return fmt.Sprintf("%s has %d bytes, and the limit is %d", what, len(text), limit)
}

func expiring(op shard.Op, at shard.WallTime) shard.Op {
	if at != 0 {
		op.Expiry, op.Number = shard.ExpiryAt, int64(at)
	}
	return op
}

func deletion(key []byte) shard.Op { return shard.Op{Kind: shard.OpDelete, Key: key} }

// store replaces a key, or else names it as left out.
func (l *loader) store(ctx context.Context, key *rdb.Key) (err error) {
	var unfit string
	switch {
	case key.Database != l.Database:
		unfit = otherDatabase(key.Database)
	case key.Foreign != "":
		unfit = "it is " + key.Foreign
	default:
		unfit = cmp.Or(misnamed(key.Name), tooLarge("its value", key.Value, shard.MaxValueBytes))
	}
	if unfit == "" && key.Type == shard.TypeString {
		err = l.write(ctx, expiring(shard.Op{Kind: shard.OpPut, Key: key.Name, Value: key.Value}, key.ExpiresAt))
	} else if unfit == "" {
		unfit, err = l.storeMembers(ctx, key)
	}
	if unfit == "" {
		l.stored.add(key.Name, key.ExpiresAt)
	} else if err == nil {
		err = l.omissions.add(key.Database, key.Name, unfit)
	}
	return err
}

// storeMembers sets the expiry last, or the first members could expire and the others stay for good.
func (l *loader) storeMembers(ctx context.Context, key *rdb.Key) (unfit string, _ error) {
	l.add(deletion(key.Name))
	l.fields.forget(key.Name)
	var members []command.Member
	size := 0
	for m := range key.Members {
		if unfit = cmp.Or(tooLarge("a member's name", m.Name, l.Level.MaxMemberBytes()), tooLarge("a member's value", m.Value, shard.MaxValueBytes)); unfit != "" {
			return unfit, l.write(ctx, deletion(key.Name))
		}
		if key.Type == shard.TypeStream && !m.FitsStream() {
			return "the name of one of its groups or consumers is too long", l.write(ctx, deletion(key.Name))
		}
		if l.stored != nil { // The import follows its source.
			l.fields.note(key.Name, m.ExpiresAt)
		}
		own := len(key.Name) + len(m.Name) + len(m.Value) // The log repeats the key for each.
		if size += own; len(members) == shard.MaxBatchKeys || size > batchBytes && len(members) > 0 {
			if err := l.write(ctx, command.AddOp(key.Name, key.Type, members)); err != nil {
				return "", err
			}
			members, size = members[:0], own
		}
		members = append(members, m)
	}
	if len(members) > 0 {
		l.add(command.AddOp(key.Name, key.Type, members))
	}
	return "", l.write(ctx, expiring(shard.Op{Kind: shard.OpExpire, Key: key.Name}, key.ExpiresAt))
}
