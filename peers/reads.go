package main

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	readConnections = 32
	readDepth       = 32
	readsDuration   = 2 * time.Second
	saturated       = 0.95 // Of the server's core.
)

// batchReader sends a batch of reads at once, and checks every answer.
type batchReader interface {
	io.Closer
	read(keys []string, g *ledger) error
}

// protocol is one way to read from the server under test.
type protocol struct {
	entrant
	dial func() (batchReader, error)
}

// measureReads saturates one follower that has one core.
func (l *lab) measureReads(ctx context.Context) {
	if !l.wants(caseReads) {
		return
	}
	for _, e := range l.chosen(entrant{System: cascadeName}, entrant{System: valkeyName}) {
		l.with(ctx, e, shape{followers: 1, shards: 1}, func(s *site, c cluster) error {
			server, protocols, err := isolateFollower(ctx, s, c)
			if err != nil {
				return err
			}
			if err := l.preload(ctx, e, s, c); err != nil {
				return err
			}
			for run := 1; run <= l.Runs; run++ {
				for _, p := range protocols {
					r, err := l.readInLoops(ctx, server, p, run)
					if err != nil {
						return err
					}
					l.record(r)
				}
			}
			return nil
		})
	}
}

// isolateFollower restarts the only follower on the last of the servers' cores.
func isolateFollower(ctx context.Context, s *site, c cluster) (*devcluster.Process, []protocol, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	core := s.cpus[len(s.cpus)-1:]
	resp := func(addr string, setUp ...string) func() (batchReader, error) {
		return func() (batchReader, error) {
			conn, err := dialRESP(addr)
			if err == nil && len(setUp) > 0 {
				_, err = conn.do(setUp...)
			}
			return conn, err
		}
	}
	if c, ok := c.(*cascadeCluster); ok {
		node := c.dev.Node(c.shards[0].Followers[0])
		node.Argv = append(core.command(s.program), node.Argv[1:]...)
		if err := node.Restart(); err != nil {
			return nil, nil, err
		}
		native := func() (batchReader, error) { return dialNative(node.Addr, len(c.shards)) }
		return node.Process, []protocol{{entrant{cascadeName, "Go"}, native}, {entrant{cascadeName, "RESP"}, resp(node.RESP, "READONLY")}}, c.dev.WaitReady(ctx)
	}
	server := s.processes[syncCopies]
	copy(server.Argv, core.command())
	if err := server.Restart(); err != nil {
		return nil, nil, err
	}
	if err := awaitValkey(ctx, s, syncCopies, "master_link_status:up"); err != nil {
		return nil, nil, err
	}
	return server, []protocol{{entrant{System: valkeyName}, resp(s.addr(syncCopies))}}, c.(*valkeyCluster).dialFollowers(s)
}

func (l *lab) readInLoops(ctx context.Context, server *devcluster.Process, p protocol, run int) (result, error) {
	g, w := newLedger(), period{warmUp, warmUp + l.duration(readsDuration)}
	ctx, cancel := context.WithTimeout(ctx, w.to+drainTimeout)
	defer cancel()
	var answered atomic.Uint64
	var loops errgroup.Group
	for i := range readConnections {
		loops.Go(func() error {
			reader, err := p.dial()
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { reader.Close() })
			rng, keys := l.newRand(run, i), make([]string, readDepth)
			for start := g.now(); start < w.to; start = g.now() {
				for k := range keys {
					keys[k] = l.keys.draw(rng)
				}
				if err := reader.read(keys, g); err != nil {
					return err
				}
				if w.holds(start) {
					answered.Add(readDepth)
				}
			}
			return nil
		})
	}
	core, generator := w.watch(ctx, g, server.PID())
	err := loops.Wait()
	r := result{Case: caseReads, entrant: p.entrant, Run: run, Wrong: g.verdict(), Figures: figures{
		readsPerSecond: float64(answered.Load()) / w.seconds(), serverCores: core, generatorCores: generator,
	}}
	if core < saturated {
		r.Failure = "the server did not have a full core"
	}
	return r, err
}

func (c *respConn) read(keys []string, g *ledger) error {
	for _, key := range keys {
		c.queue("GET", key)
	}
	if err := c.flush(); err != nil {
		return err
	}
	for _, key := range keys {
		value, err := readReply(c.replies)
		if err != nil {
			return err
		}
		g.saw(key, value)
	}
	return nil
}

// nativeConn speaks the Go client's protocol: a request for each key, and a frame
// for the batch, as the client sends concurrent Gets.
type nativeConn struct {
	*link.Conn
	shards   int
	frame    []byte
	response wire.Response
}

func dialNative(addr string, shards int) (*nativeConn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn, _, err := link.DialClient(ctx, addr, link.ClientOptions{})
	return &nativeConn{Conn: conn, shards: shards}, err
}

func (c *nativeConn) read(keys []string, g *ledger) error {
	c.frame = c.frame[:0]
	request := wire.Request{Verb: wire.Get, MaxAge: shard.MaxAge, Keys: make([][]byte, 1)}
	for i, key := range keys {
		request.Keys[0] = append(request.Keys[0][:0], key...)
		request.Call, request.Shard = wire.CallID(i+1), shard.Of(request.Keys[0], c.shards)
		c.frame = request.Append(c.frame)
	}
	if err := c.Send(c.frame); err != nil {
		return err
	}
	var frame []byte
	var err error
	for range keys {
		if len(frame) == 0 {
			if frame, err = c.ReadFrame(); err != nil {
				return err
			}
		}
		r := &c.response
		switch frame, err = r.Decode(frame); {
		case err != nil:
			return err
		case r.Code != wire.OK:
			return &r.Refusal
		case r.Call < 1 || int(r.Call) > len(keys) || len(r.Rows) != 1:
			return fmt.Errorf("an answer names call %d and has %d rows", r.Call, len(r.Rows))
		}
		g.saw(keys[r.Call-1], r.Rows[0].Value)
	}
	return nil
}
