package resp

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ioredis reconnects by itself, and then sends a transaction whose WATCH was lost with the last connection. So its WATCH
// leaves marks in the shard, and the first transaction of each of its connections fails if it finds one that may be its own.
// A mark is the request id of a write that changes nothing. That outlasts any fault, shows in no read, and is forgotten
// after a few minutes. See journal/lost-watches.md.

const (
	// maxKnownMarks bounds the marks that a server need not write again.
	maxKnownMarks = 1 << 14
	// maxInquiries are under way together for one transaction.
	maxInquiries = 256
)

var errLostWatch = wire.Refuse(wire.Conflict, "nothing was written, because ioredis may have lost this transaction's WATCH when it reconnected; start it again")

// watcher is what a connection knows of the watches that its client may have lost.
type watcher struct {
	// program is the name that it had when it named its library. ioredis gives the same on every connection.
	program string
	cleared bool // A command here would have ended any such watch.
}

// knownMarks are some that have lately been committed.
type knownMarks struct {
	mu  sync.Mutex
	ids map[shard.RequestID]bool
}

func (k *knownMarks) has(id shard.RequestID) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.ids[id]
}

func (k *knownMarks) add(id shard.RequestID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ids == nil || len(k.ids) == maxKnownMarks {
		k.ids = map[shard.RequestID]bool{}
	}
	k.ids[id] = true
}

// subject is what a mark says was watched: a key, or some key with a tag.
type subject string

func keySubject(key []byte) subject { return "key " + subject(key) }

// tagSubject takes a key without a tag for its own.
func tagSubject(key []byte) subject {
	if tag := shard.Tag(key); tag != nil {
		return "tag " + subject(tag)
	}
	return keySubject(key)
}

// losesWatches is false on the cluster port, which refuses that library's WATCH.
func (c *conn) losesWatches() bool {
	return c.library == ioredis && c.view.owners == nil && c.login.access >= auth.ReadWrite
}

// marks returns those of the subjects for a run of periods, which count from the present one.
func (c *conn) marks(subjects []subject, first, last int64) (ids []shard.RequestID) {
	present := int64(c.server.backend.now().Latest) / markPeriod.Milliseconds()
	slices.Sort(subjects)
	for _, s := range slices.Compact(subjects) {
		for period := present + first; period <= present+last; period++ {
			ids = append(ids, shard.NameRequest(fmt.Appendf(nil, "\x00watch %d %s %s", period, c.watcher.program, s)))
		}
	}
	return ids
}

// markWatch starts to write the marks of a WATCH. Its reply must wait for the result.
func (c *conn) markWatch(id shard.ID, keys [][]byte) (wait func() *wire.Refusal) {
	if !c.losesWatches() {
		return func() *wire.Refusal { return nil }
	}
	var subjects []subject
	for _, key := range keys {
		subjects = append(subjects, keySubject(key), tagSubject(key))
	}
	marks, ended := c.marks(subjects, 0, 0), make(chan *wire.Refusal, 1)
	go func() { ended <- c.server.backend.writeMarks(c.server.ctx, id, marks) }()
	return func() (bad *wire.Refusal) {
		c.pause()
		c.await(func() { bad = <-ended })
		return bad
	}
}

func (b *backend) writeMarks(ctx context.Context, id shard.ID, marks []shard.RequestID) *wire.Refusal {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	nothing := []shard.Op{{Kind: shard.OpCheck, Key: shard.KeyIn(id, b.shards)}}
	for some := range slices.Chunk(slices.DeleteFunc(marks, b.marked.has), shard.MaxBatchKeys) {
		writes := make([]shard.Write, len(some))
		for i, mark := range some {
			writes[i] = shard.Write{ID: mark, Repeat: true, Ops: nothing}
		}
		for i, r := range b.change(ctx, id, writes, true, nil) {
			if mayNotWrite(r.refusal) { // Nor can its transaction.
				return nil
			} else if r.position == 0 {
				return wroteNothing(r.refusal)
			}
			b.marked.add(some[i])
		}
	}
	return nil
}

// suspectMarks returns the marks that a lost watch of a transaction would have left. One that has watches may have
// lost an earlier one, of a key that it does not watch now.
func (c *conn) suspectMarks(t *transaction) []shard.RequestID {
	if c.watcher.cleared || !c.losesWatches() || !t.changes() {
		return nil
	}
	var subjects []subject
	suspect := func(key []byte) {
		if len(t.watches) == 0 {
			subjects = append(subjects, tagSubject(key))
		} else if !slices.ContainsFunc(t.watches, func(watch shard.Op) bool { return string(watch.Key) == string(key) }) {
			subjects = append(subjects, keySubject(key))
		}
	}
	for _, s := range t.steps {
		for _, key := range s.keys {
			suspect(key)
		}
		for _, op := range s.ops {
			suspect(op.Key)
		}
	}
	return c.marks(subjects, -int64(markLife/markPeriod), 1) // Another server's clock may be a little ahead.
}

// findMarks returns errLostWatch if the shard has any of them.
func (l *lane) findMarks(ctx context.Context, marks []shard.RequestID) *wire.Refusal {
	if len(marks) == 0 {
		return nil
	}
	var asking errgroup.Group
	asking.SetLimit(maxInquiries)
	key, refusals := shard.KeyIn(l.shard, l.shards), make([]*wire.Refusal, len(marks))
	for i, mark := range marks {
		asking.Go(func() error {
			switch r := l.change(ctx, l.shard, []shard.Write{shard.Inquiry(mark, key)}, true, nil)[0]; {
			case r.failure == shard.ConditionFailed:
			case r.position != 0:
				refusals[i] = errLostWatch
			default:
				refusals[i] = wroteNothing(r.refusal)
			}
			return nil
		})
	}
	_ = asking.Wait() // None fails.
	return cmp.Or(refusals...)
}
