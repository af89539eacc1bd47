package resp

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file is a gateway's hot path, and allocates nothing. The quick GETs, MGETs, CS.GETs and CS.SCANs that a connection holds go straight to the router,
// where those of all connections share frames. A read can be repeated, so whatever is refused, large, out of order
// or slow starts again in the flow. See journal/gateway-reads.md.

// Fetcher starts requests without a goroutine for each.
type Fetcher interface {
	Submit(req *wire.Request, plan route.Plan, to route.Receiver) wire.CallID
	Cancel(id wire.CallID, cause error)
	// Fetched counts the keys that were read so, and have become replies.
	Fetched(keys int, began shard.Instant)
}

// fetch is a connection's reads at the router.
type fetch struct {
	keys  []fetchedKey
	began shard.Instant
	done  chan struct{}
	look  *time.Timer

	mu     sync.Mutex
	open   int
	parked net.Conn // The connection's socket, while it is parked.
	values output
	result result // For a reply.
	bytes  int    // Of all values that have come.
	room   int    // For those that are kept.
}

// fetchedKey is one read of a fetch.
type fetchedKey struct {
	of         *fetch
	call       wire.CallID
	served     bool
	exists     bool
	position   shard.Position
	reply      func(*output, *result) // Nil unless it is an ownRead.
	start, end int                    // Of its value, or else of that reply.
}

var fetches = sync.Pool{New: func() any { return &fetch{done: make(chan struct{}, 1), look: time.NewTimer(fetchLook)} }}

func (k *fetchedKey) Receive(r *route.Result) {
	f, rows := k.of, r.Response.Rows
	f.mu.Lock()
	defer f.mu.Unlock()
	switch k.position, k.start = r.Response.Position, len(f.values.Buf); {
	case r.Err != nil:
	case k.reply != nil:
		if k.served = f.takes(rows); k.served {
			f.result = result{shard: r.Shard, position: k.position, rows: rows}
			k.reply(&f.values, &f.result)
			f.result.rows = nil
		}
	case len(rows) == 1 && rows[0].Type == shard.TypeString:
		if k.served, k.exists = f.takes(rows), rows[0].Exists(); k.served {
			f.values.Buf = append(f.values.Buf, rows[0].Value...)
		}
	}
	k.end = len(f.values.Buf)
	if f.open--; f.open == 0 {
		if f.done <- struct{}{}; f.parked != nil {
			link.Unpark(f.parked)
		}
	}
}

// takes counts the rows of an answer, and reports whether there is room for them.
func (f *fetch) takes(rows []shard.Row) bool {
	for i := range rows {
		f.bytes += len(rows[i].Key) + len(rows[i].Value)
	}
	return f.bytes <= f.room
}

// startFetch sends the held keys to the router, and reports whether it has.
func (c *conn) startFetch() bool {
	router, flow, n := c.server.opts.Fetcher, &c.flow, len(c.gets)
	if router == nil || flow.busy() || c.held.usual*n > c.held.free || !c.held.known && n > 1 {
		return false
	}
	f := fetches.Get().(*fetch)
	f.keys, f.values = slices.Grow(f.keys[:0], n)[:n], output{Writer: command.Writer{Buf: f.values.Buf[:0], Dialect: c.out.Dialect}}
	f.began, f.open, f.bytes, f.room = c.view.arrival, n, 0, c.held.free
	c.fetch = f
	i := 0
	for _, read := range c.heldReads {
		for end := i + read.keys; i < end; i++ {
			k := &f.keys[i]
			*k = fetchedKey{of: f}
			if c.requestKey(&c.gets[i]); read.own != nil {
				read.own.narrow(&c.request)
				k.reply = read.own.reply()
			}
			c.server.backend.raise(&c.request, &c.view)
			k.call = router.Submit(&c.request, route.Plan{Timeout: fetchTimeout}, k)
		}
	}
	return true
}

// fetchAlone ends a batch. If that was one GET, it starts its fetch for parkFetch, and reports true.
func (c *conn) fetchAlone() bool {
	const getAndEnd = 2
	return len(c.gets) == 1 && c.batchCommands == getAndEnd && c.idle.resume != nil && c.stream.cursor() == c.stream.received && c.startFetch()
}

// parkFetch reports that the connection needs no goroutine until its fetch ends or more input comes.
func (c *conn) parkFetch() bool {
	f, socket := c.fetch, c.stream.socket
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open > 0 && link.Park(socket, c.idle.resume) {
		f.parked = socket
	}
	return f.parked != nil
}

// finishFetch ends the batch of fetchAlone, and reports whether the connection goes on.
func (c *conn) finishFetch() bool {
	c.fetch.mu.Lock()
	c.fetch.parked = nil
	c.fetch.mu.Unlock()
	c.answerGets()
	return c.finishBatch()
}

// fetchGets answers the first of the held commands, and returns their number and that of their keys.
func (c *conn) fetchGets() (commands, keys int) {
	if c.fetch == nil && !c.startFetch() {
		return 0, 0
	}
	f := c.fetch
	c.awaitFetch(f)
	if c.reviewLogin(); c.login.access >= auth.ReadOnly {
		commands, keys = c.replyFetched(f)
	}
	if c.held.usual = f.bytes / len(f.keys); keys > 0 {
		c.held.known = true
		c.server.opts.Fetcher.Fetched(keys, f.began)
	}
	c.fetch = nil
	fetches.Put(f)
	c.flushIfFull()
	return commands, keys
}

// awaitFetch returns once every read has ended. It cancels slow ones that hold anything else up.
func (c *conn) awaitFetch(f *fetch) {
	if c.pause(); len(f.done) > 0 {
		<-f.done
		return
	}
	followed := c.commandBytes > 0 || c.stream.cursor() < c.stream.received
	c.await(func() { c.outwaitFetch(f, followed) })
}

// outwaitFetch is told whether more input is in hand, since the early sender has the stream.
func (c *conn) outwaitFetch(f *fetch, followed bool) {
	for {
		f.look.Reset(fetchLook)
		select {
		case <-f.done:
			return
		case <-f.look.C:
		}
		f.mu.Lock()
		someEnded := f.open < len(f.keys)
		f.mu.Unlock()
		if someEnded || followed || c.closing() || link.Unread(c.stream.socket) > 0 {
			break
		}
	}
	for i := range f.keys {
		c.server.opts.Fetcher.Cancel(f.keys[i].call, context.Canceled)
	}
	<-f.done
}

// replyFetched stops at a command with a key that was not served, that is older than an earlier
// one of its shard, or that is newer than one of the same command and shard. After CS.ORDER ALL, it
// also stops at one that a write has overtaken, as inOrder does.
func (c *conn) replyFetched(f *fetch) (commands, keys int) {
	var newest [64]shard.Position // Shards share these, so they only spare most searches.
	for _, read := range c.heldReads {
		for i := keys; i < keys+read.keys; i++ {
			k, id, from := &f.keys[i], c.gets[i].Shard, keys
			overtaken := c.order == acrossShards && commands > 0 && k.position < c.server.backend.session.After(id)
			bound := &newest[int(id)%len(newest)]
			if *bound = max(*bound, k.position); !k.served || overtaken {
				return commands, keys
			} else if k.position < *bound {
				from = 0
			}
			for j := from; j < i; j++ {
				if at := f.keys[j].position; c.gets[j].Shard == id && (at > k.position || j >= keys && at != k.position) {
					return commands, keys
				}
			}
		}
		if read.mget {
			c.out.Array(read.keys)
		}
		for range read.keys {
			k := &f.keys[keys]
			switch c.server.backend.session.Observe(c.gets[keys].Shard, k.position); {
			case k.reply != nil:
				c.out.Buf = append(c.out.Buf, f.values.Buf[k.start:k.end]...)
			case k.exists:
				c.out.Bulk(f.values.Buf[k.start:k.end])
			default:
				c.out.Null('$')
			}
			keys++
		}
		commands++
	}
	return commands, keys
}
