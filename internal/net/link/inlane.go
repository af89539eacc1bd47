package link

import (
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// inLane receives one lane's frames from one peer.
type inLane struct {
	mesh *Mesh
	sole atomic.Pointer[intake] // Within a region, where a lane has one connection.
	merger
}

func (l *inLane) init(m *Mesh, from shard.NodeID) {
	l.mesh = m
	l.merger.init(m.ctx, func(frames [][]byte) {
		if !m.faults.Deaf(from) {
			m.options.Deliver(from, frames)
		}
	})
}

func (m *Mesh) servePeer(c *Conn, h Hello) {
	defer c.Close()
	if !confirmed(c) {
		return
	}
	p, id := m.peer(h.Node), sessionID{h.Mesh, h.Session}
	l := &p.in[h.Lane]
	if !l.join(id, c) {
		sayGoodbye([]*Conn{c})
		return
	}
	defer context.AfterFunc(m.ctx, func() { l.leave(id) })()
	for lane := range p.out {
		p.out[lane].peerIsUp()
	}
	in := newIntake(l, h.Lane, id, c)
	if in.socket != nil && !m.isFar(h.Region) {
		if in.socket.oneWay = h.Lane == wire.Live; in.socket.oneWay {
			tuneFeed(in.socket.Conn)
		}
		l.sole.Store(in)
		defer l.sole.CompareAndSwap(in, nil)
	}
	err := in.run()
	if !l.leave(id) {
		return
	}
	// A live sender that gave up on this node, because it was slow to read, leaves
	// a reset or half a frame. So those count only if a dial fails too.
	if endedByPeer(err) && (!errors.Is(err, io.EOF) || c.midFrame()) {
		err = m.probe(h.Node)
	}
	m.reportIfDown(h.Node, err)
}

// probe opens a connection that the peer will ignore, since it is never confirmed.
func (m *Mesh) probe(peer shard.NodeID) error {
	d, err := m.dialerFor(peer, KindPeer)
	if err != nil || m.partitioned(peer) {
		return err
	}
	nc, _, err := d.dial(m.ctx)
	if err == nil {
		nc.Close()
	}
	return err
}
