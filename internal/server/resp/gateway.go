package resp

import (
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has what a gateway's server does differently, beside its flows.

// noCopy is the Local of a gateway.
type noCopy struct{}

var noCopyResponse = wire.Response{Refusal: *wire.Refuse(wire.NoCopy, "a gateway holds no shard; send LOCAL reads to a node")}

func (noCopy) ReadCached([]shard.Key, time.Duration, shard.Instant, *state.Hits, int) {}

func (noCopy) ServedCached([]shard.Key, shard.Instant, *state.Hits)   {}
func (noCopy) Applied(shard.ID) shard.Position                        { return 0 }
func (noCopy) AwaitProofs(context.Context, []shard.ID, shard.Instant) {}

func (noCopy) TryRead(*wire.Request, shard.Instant, *wire.Response, *state.Arena) bool { return false }

func (noCopy) Read(context.Context, *wire.Request, shard.Instant) *wire.Response {
	return &noCopyResponse
}

// settleKind fills in the options that depend on whether the server is a gateway's.
func (o *Options) settleKind() {
	if o.Gateway {
		o.Local, o.ReadOnly = noCopy{}, o.MaxAge > 0 && !o.Pooled
	} else {
		o.MaxAge = shard.MaxAge
	}
}

// Clients counts a server's connections.
type Clients struct {
	Open               int
	Accepted, Rejected int64
}

// Clients returns the counts at this moment.
func (s *Server) Clients() Clients {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Clients{Open: len(s.conns), Accepted: s.accepted, Rejected: s.rejected}
}

// takeSeat ends a connection whose hang-up would go unseen.
func (c *conn) takeSeat() {
	s := c.server
	if !s.opts.Gateway {
		return
	}
	var err error
	if c.seat, err = s.leavers.admit(c.stream.socket, link.WatchID(c.id)); err != nil {
		s.opts.Logger.Warn("cannot serve a client", "error", err)
		c.drop()
	}
	c.stream.seat = c.seat
}

// handOver lets Options.GoClient serve the connection, if it is such a client's, and reports whether it was.
func (c *conn) handOver() bool {
	serve := c.server.opts.GoClient
	if serve == nil || c.stream.cursor() > 0 || !link.StartsGreeting(c.stream.unread()) {
		return false
	}
	c.seat.stop()
	c.card.identity.Store(nil)
	first := c.stream.unread()
	c.handedOver, c.workspace, c.stream.buf = true, nil, nil
	serve(c.stream.socket, first, func() {
		c.login.access = auth.ReadOnly // So that its address counts as known. It runs no command.
		c.stopWaiting()
	}, c.end)
	return true
}

// noteCommit follows how long a write usually takes. A lost update does no harm.
func (s *Server) noteCommit(took time.Duration) {
	const weight = 8
	if usual := s.commitTime.Load(); usual != 0 {
		took = time.Duration(usual + (int64(took)-usual)/weight)
	}
	s.commitTime.Store(int64(took))
}

// runInFlow runs a command that need not hold up those behind it, and reports whether it was one.
func (c *conn) runInFlow(cmd *handler, a args) bool {
	if !c.flow.busy() || c.order == acrossShards {
		return false
	}
	switch cmd.name {
	case "cs.token": // It covers the commands before it.
		a = a.clone()
		c.push(&ticket{reply: func(*output) { cmd.run(c, a) }})
	case "cs.resume": // It binds the commands behind it.
		written := len(c.out.Buf)
		cmd.run(c, a)
		reply := slices.Clone(c.out.Buf[written:])
		c.out.Buf = c.out.Buf[:written]
		c.push(&ticket{reply: func(o *output) { o.Buf = append(o.Buf, reply...) }})
	default:
		return false
	}
	return true
}

// spreadInFlow starts a read of keys in any shards, unless it must take a turn of its own, and reports whether it did.
func (c *conn) spreadInFlow(keys [][]byte, options readOptions, reply func(*output, []result)) bool {
	if c.flow == nil || c.order == acrossShards || options.shared {
		return false
	}
	jobs, owners, bad := c.planSpread(keys, options)
	if bad != nil {
		c.fail(bad)
		return true
	}
	c.push(&ticket{jobs: jobs, reply: func(o *output) {
		if found, bad := dealRows(jobs, owners); bad != nil {
			o.refusal(bad)
		} else {
			reply(o, found)
		}
	}})
	return true
}

// startSpreadDelete deletes keys of several shards, with one write for each shard.
func (c *conn) startSpreadDelete(ops []shard.Op) {
	if len(ops) > shard.MaxBatchKeys {
		c.fail(errManyKeys(len(ops)))
		return
	}
	shards, byShard := c.server.opts.Shards, map[shard.ID]*job{}
	var jobs []*job
	for _, op := range ops {
		id := op.Shard(shards)
		if byShard[id] == nil {
			byShard[id] = &job{kind: plainWrite, shard: id}
			jobs = append(jobs, byShard[id])
		}
		byShard[id].step.ops = append(byShard[id].step.ops, op)
	}
	for _, j := range jobs {
		if bad := j.step.check(j.shard, shards); bad != nil {
			c.fail(bad)
			return
		}
	}
	if c.order == acrossShards {
		c.settle()
		defer c.settle()
	}
	c.push(&ticket{jobs: jobs, reply: func(o *output) { replyDeleted(o, jobs) }})
}

// onlyDeletes reports that the step is that of DEL or UNLINK.
func (s *step) onlyDeletes() bool {
	return len(s.keys) == 0 && !slices.ContainsFunc(s.ops, func(op shard.Op) bool { return op.Kind != shard.OpDelete })
}

// replyDeleted gives an error that promises that nothing was written only if that holds in every shard.
func replyDeleted(o *output, jobs []*job) {
	var all result
	wrote := false
	for _, j := range jobs {
		r := &j.result
		if all.numbers = append(all.numbers, r.numbers...); all.refusal == nil {
			all.refusal = r.refusal
		}
		wrote = wrote || r.refusal == nil || r.refusal.Code == wire.Unknown
	}
	if all.refusal != nil && wrote {
		all.refusal = wire.Refuse(wire.Unknown, "only some of the keys may have been deleted: %s", all.refusal.Reason)
	}
	(&step{planned: command.ReplySum}).answer(o, &all)
}
