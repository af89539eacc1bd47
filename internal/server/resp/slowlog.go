package resp

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	slowLogLength = 128 // As in Redis.

	slowTimeSetting = "slowlog-log-slower-than"
	defaultSlowPage = 10
)

// slowLog has the last batches that were slow. Each stands under one of its commands.
type slowLog struct {
	micros atomic.Int64 // The least time that is logged. Below zero, nothing is.

	mu      sync.Mutex
	entries []*slowEntry // Oldest first.
	total   int64
}

type slowEntry struct {
	id     int64
	at     time.Time
	took   time.Duration
	batch  timedBatch
	client *identity
}

func (l *slowLog) consider(c *conn, b *timedBatch, took time.Duration) {
	if least := l.micros.Load(); least < 0 || took.Microseconds() < least {
		return
	}
	e := &slowEntry{at: time.Now(), took: took, batch: *b, client: c.card.identity.Load()}
	l.mu.Lock()
	defer l.mu.Unlock()
	e.id, l.total = l.total, l.total+1
	l.entries = append(l.entries[max(0, len(l.entries)+1-slowLogLength):], e)
}

// shownTo returns the entries that a client may see, newest first.
func (l *slowLog) shownTo(viewer *login) (shown []*slowEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range slices.Backward(l.entries) {
		if viewer.sees(e.client) {
			shown = append(shown, e)
		}
	}
	return shown
}

func errNeedsAdmin(command string) *wire.Refusal {
	return wire.Refuse(wire.NoPerm, "only an admin token can run '%s'", command)
}

func (c *conn) slowlog(a args) {
	l := &c.server.slow
	switch sub := keyword(a[1]); {
	case sub == "len" && len(a) == 2:
		c.out.Integer(int64(len(l.shownTo(&c.login))))
	case sub == "get" && len(a) == 2:
		c.replySlow(defaultSlowPage)
	case sub == "get" && len(a) == 3:
		if count, ok := parseInt(a[2]); ok && count >= -1 {
			c.replySlow(count)
		} else {
			c.out.refusal(invalid("count should be greater than or equal to -1"))
		}
	case sub != "reset" || len(a) != 2:
		c.out.refusal(c.refuseSubcommand(a))
	case c.login.access < auth.Admin:
		c.out.refusal(errNeedsAdmin("slowlog reset"))
	default:
		l.mu.Lock()
		l.entries = nil
		l.mu.Unlock()
		c.out.OK()
	}
}

// replySlow takes -1 for all entries.
func (c *conn) replySlow(count int64) {
	o, entries := &c.out, c.server.slow.shownTo(&c.login)
	if count >= 0 {
		entries = entries[:min(count, int64(len(entries)))]
	}
	o.Array(len(entries))
	for _, e := range entries {
		words := describeHead(e.batch.head[:e.batch.headSize])
		if e.batch.commands > 1 {
			words = append(words, fmt.Sprintf("... (in a batch of %d commands)", e.batch.commands))
		}
		o.Array(6)
		o.Integer(e.id)
		o.Integer(e.at.Unix())
		o.Integer(e.took.Microseconds())
		o.Array(len(words))
		for _, word := range words {
			o.Text(word)
		}
		o.Text(e.client.socket.RemoteAddr().String())
		o.Text(e.client.name)
	}
}

// describeHead returns the name and the key of the first command that has one, or else the first name.
// It never gives another word, which might be a value or a token.
func describeHead(head []byte) (words []string) {
	var p parser
	for head = bytes.Clone(head); len(head) > 0; {
		used, status := p.next(head)
		a := p.args
		if status != parsed {
			a, used = firstWords(head), len(head)
		}
		if head = head[used:]; len(a) == 0 {
			continue
		}
		switch cmd := lookUp(a[0]); {
		case cmd == nil:
		case cmd.keys.first > 0 && cmd.keys.first < int64(len(a)):
			return []string{cmd.name, string(a[cmd.keys.first])}
		case words == nil:
			words = []string{cmd.name}
		}
	}
	if words == nil {
		return []string{"(unknown)"}
	}
	return words
}

// firstWords returns the name and the next word of a command that is cut short, as far as they are there.
func firstWords(cut []byte) (a args) {
	const name, key = 2, 4 // Each follows a line with its length.
	for i, line := range bytes.Split(cut, []byte("\r\n")) {
		if cut[0] == '*' && (i == name || i == key) {
			a = append(a, line)
		}
	}
	return a
}

// setSlowTime is CONFIG SET, for the one setting that can be changed.
func (c *conn) setSlowTime(name, value []byte) *wire.Refusal {
	micros, ok := parseInt(value)
	switch {
	case !bytes.EqualFold(name, []byte(slowTimeSetting)):
		return invalid("only %s can be set", slowTimeSetting)
	case c.login.access < auth.Admin:
		return errNeedsAdmin("config set")
	case !ok:
		return command.ErrNotInteger
	}
	c.server.slow.micros.Store(micros)
	return nil
}
