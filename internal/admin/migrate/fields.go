package migrate

import (
	"bytes"
	"context"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

// A field may expire here before a command that the source ran while it was alive. That command may then meet
// another value, so its hash is copied again. Until some field's deadline is near, commands are repeated like any other.

// firstDeadlines has, for each hash, a time before which none of its fields expires.
type firstDeadlines struct {
	mu sync.Mutex
	of keySet
}

func (d *firstDeadlines) note(key []byte, at shard.WallTime) {
	if at == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.of.has(key) || at < d.of.deadline(key) {
		d.of.add(key, at)
	}
}

func (d *firstDeadlines) forget(key []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.of.remove(key)
}

// passedBy reports that some field of a key may have expired by a time.
func (d *firstDeadlines) passedBy(key []byte, now shard.WallTime) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.of.has(key) && d.of.deadline(key) <= now
}

// readsFields reports that what an op does to a hash depends on which fields that still has.
func readsFields(op *shard.Op) bool {
	c := command.Of(op)
	if c == nil || c.Name[0] != 'h' || slices.Contains([]string{"hset", "hmset", "hdel"}, c.Name) {
		return false
	}
	words, _, _, _ := shard.Command(op.Value).Unpack(nil)
	return c.Name != "hsetex" || !command.Is(words[1], "pxat") && !command.Is(words[1], "fields")
}

// deadlineWord returns which of a command's words is the deadline that it gives to some fields, or zero.
// A source sends every lifetime in one of these two forms.
func deadlineWord(name string, words [][]byte) int {
	switch {
	case name == "hpexpireat" && len(words) > 2:
		return 2
	case name == "hsetex" && len(words) > 4 && command.Is(words[2], "pxat") && command.Is(words[4], "fields"):
		return 3
	}
	return 0
}

// moveDeadline returns a command's words with such a deadline by the cluster's clock.
func (r *replay) moveDeadline(name string, words [][]byte) [][]byte {
	i := deadlineWord(name, words)
	if i == 0 {
		return words
	}
	at, _ := command.ParseInteger(words[i])
	moved := r.skew.move(shard.WallTime(at))
	r.fields.note(words[1], moved)
	return slices.Replace(slices.Clone(words), i, i+1, strconv.AppendInt(nil, int64(moved), 10))
}

// mayKeepALifetime reports an HSET that may have been an HINCRBYFLOAT of a field with a lifetime, which the source's field still has.
func (r *replay) mayKeepALifetime(name string, words [][]byte) bool {
	if !r.sendsSumsAsHSET || name != "hset" || len(words) != 4 {
		return false
	}
	_, notNumber := strconv.ParseFloat(string(words[3]), 64)
	return notNumber == nil && r.fields.passedBy(words[1], math.MaxInt64)
}

// restoreLifetimes copies the hashes in doubt again. It runs only at the end, since a busy hash is always among them.
func (f *follower) restoreLifetimes(ctx context.Context) error {
	defer clear(f.inDoubt)
	maps.DeleteFunc(f.inDoubt, func(key string, _ struct{}) bool { return !f.stored.has([]byte(key)) })
	return f.copyAgain(ctx, f.inDoubt)
}

// moveFields makes a key yield its fields' deadlines by the cluster's clock.
func (s skew) moveFields(key *rdb.Key) {
	if given := key.Members; key.Type == shard.TypeHash && s != 0 {
		key.Members = func(yield func(command.Member) bool) {
			for m := range given {
				if m.ExpiresAt = s.move(m.ExpiresAt); !yield(m) {
					return
				}
			}
		}
	}
}

// fieldRemovals tells a writer's HDEL from those that a source sends for its expiries, which it counts.
type fieldRemovals struct {
	since expiredFields
	seen  []fieldRemoval
}

type fieldRemoval struct {
	end    offset
	key    []byte
	fields int64
}

// expiredFields is a source's count at an offset.
type expiredFields struct {
	at    offset
	count int64
	known bool
}

func (f *follower) countExpiredFields(ctx context.Context) (expiredFields, error) {
	reply, err := f.source.do(ctx, "INFO")
	info := infoIn(reply)
	return expiredFields{offset(info.number("master_repl_offset")), info.number("expired_fields") + info.number("expired_subkeys"), true}, err
}

// note takes the words of an HDEL that ends at an offset.
func (r *fieldRemovals) note(words [][]byte, end offset) {
	if r.since.known && end > r.since.at {
		r.seen = append(r.seen, fieldRemoval{end, words[1], int64(len(words) - 2)})
	}
}

// endWith reports that the last HDEL was of a key. Valkey sends a DEL too when a hash's last field has expired.
func (r *fieldRemovals) endWith(key []byte) bool {
	return len(r.seen) > 0 && bytes.Equal(r.seen[len(r.seen)-1].key, key)
}

// unexplained returns an HDEL if the source has removed more fields than have expired. It must have been followed up to a later count.
func (r *fieldRemovals) unexplained(until expiredFields) (words [][]byte) {
	left := until.count - r.since.count
	for _, removal := range r.seen {
		left -= removal.fields
		if left < 0 && removal.end <= until.at {
			return [][]byte{[]byte("HDEL"), removal.key}
		}
	}
	return nil
}

// timedFields are those with a lifetime that a hash is expected to have, by their names.
type timedFields map[string]command.Member

// meet takes one of the hash's fields. It reports whether that is one of these, and crosses it off if it has the right value.
func (t timedFields) meet(name string, value []byte) bool {
	want, timed := t[name]
	if timed && bytes.Equal(want.Value, value) {
		delete(t, name)
	}
	return timed
}

// mistimed returns those to which a hash in Cascade gives another deadline, or none, or which it lacks.
func (t timedFields) mistimed(ctx context.Context, session *cascade.Session, key string) (timedFields, error) {
	wrong := timedFields{}
	err := eachDeadline(ctx, session, key, slices.Collect(maps.Keys(t)), func(name string, at shard.WallTime) {
		if want := t[name]; at < 0 || !nearly(at, want.ExpiresAt) {
			wrong[name] = want
		}
	})
	return wrong, err
}

// HPEXPIRETIME answers with these in place of a deadline.
const noLifetime, noField shard.WallTime = -1, -2

// eachDeadline asks Cascade when some fields of a hash expire.
func eachDeadline(ctx context.Context, session *cascade.Session, key string, fields []string, take func(name string, at shard.WallTime)) error {
	longest := shard.MaxKeyBytes
	for _, name := range fields {
		longest = max(longest, len(name))
	}
	namesPerQuery := max(1, shard.MaxBatchKeys*shard.MaxKeyBytes/longest)
	for names := range slices.Chunk(fields, namesPerQuery) {
		found, err := session.Query(ctx, append([]string{"HPEXPIRETIME", key, "FIELDS", strconv.Itoa(len(names))}, names...))
		if err != nil {
			return err
		}
		for i, text := range found.Value.Strings() {
			at, _ := strconv.ParseInt(text, 10, 64)
			take(names[i], shard.WallTime(at))
		}
	}
	return nil
}

// addFields expects the fields that a hash has in a Cascade, with their deadlines.
func (e *expectation) addFields(ctx context.Context, session *cascade.Session, key string) error {
	values, size := map[string][]byte{}, 0
	addValues := func() error {
		defer clear(values)
		size = 0
		return eachDeadline(ctx, session, key, slices.Collect(maps.Keys(values)), func(name string, at shard.WallTime) {
			switch at {
			case noLifetime:
				at = 0
			case noField: // It has gone since it was read, so it is due.
				at = 1
			}
			e.addMember(command.Member{Name: []byte(name), Value: values[name], ExpiresAt: at})
		})
	}
	for m, err := range session.Members(ctx, key) {
		if err == nil && size >= batchBytes {
			err = addValues()
		}
		if err != nil {
			return err
		}
		values[m.Name] = m.Value
		size += len(m.Name) + len(m.Value)
	}
	err := addValues()
	if e.members+len(e.timed) == 0 { // Its last field has expired since its type was read.
		e.digest, e.expiresAt = digest{}, 0
	}
	return err
}
