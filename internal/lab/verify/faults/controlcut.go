package faults

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

const (
	controlCutFor = 8 * time.Second
	// healedFor is the time between the end of a cut and the next fault.
	healedFor = 3 * time.Second
)

// controlCut cuts a control member off, and needs its vote soon after the cut has healed.
func (n *nemesis) controlCut() {
	drawn := n.someControls(2)
	cut, lost := drawn[0], drawn[1]
	defer n.begin("cut the control member %s off, heal that, then kill %s and a primary", cut.Name, lost.Name)()
	link, remove, err := n.relayTo(cut)
	if n.must(err); err != nil {
		return
	}
	defer remove()
	if !n.awaitVotes() || !n.awaitHealth() {
		return
	}
	link.cut()
	n.sleep(controlCutFor)
	link.heal()
	n.sleep(healedFor)
	killTogether(lost, n.primary().Process)
	n.write("a control member is of use once its cut has healed, and writes resume")
	n.restart(lost, n.primary().Process)
	n.awaitVotes()
}

// relayTo moves a control member to another peer port, and puts a relay at its own.
func (n *nemesis) relayTo(member *devcluster.Process) (r *relay, remove func(), err error) {
	hidden, err := devcluster.ClaimAddr()
	if err != nil {
		return nil, nil, err
	}
	listen := flagOf(member, "--peer-listen")
	known := *listen
	member.Terminate()
	listener, err := net.Listen("tcp", known)
	if err != nil {
		return nil, nil, err
	}
	ctx, stop := context.WithCancel(n.ctx)
	r = &relay{to: hidden}
	r.running.Go(func() { r.serve(ctx, listener) })
	*listen = hidden
	n.restart(member)
	return r, func() {
		member.Terminate()
		stop()
		r.running.Wait()
		*listen = known
		n.restart(member)
		n.awaitVotes()
	}, nil
}

// relay passes connections on, unless it is cut. One that has met a cut stays silent and
// open for good. TCP does that until its next retransmission, which may be minutes away.
type relay struct {
	to      string
	changes atomic.Int64 // Cuts and heals so far. It is odd during a cut.
	running sync.WaitGroup
}

func (r *relay) cut()  { r.changes.Add(1) }
func (r *relay) heal() { r.changes.Add(1) }

func (r *relay) serve(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		r.running.Go(func() { r.pass(ctx, caller) })
	}
}

func (r *relay) pass(ctx context.Context, caller net.Conn) {
	defer caller.Close()
	began := r.changes.Load()
	if began%2 == 1 { // A real dial would fail, and be repeated.
		return
	}
	callee, err := net.Dial("tcp", r.to)
	if err != nil {
		return
	}
	defer callee.Close()
	ctx, end := context.WithCancel(ctx)
	defer end()
	stalled := func() bool { return r.changes.Load() != began }
	for from, to := range map[net.Conn]net.Conn{caller: callee, callee: caller} {
		r.running.Go(func() {
			if _, _ = io.Copy(lossyWriter{to, stalled}, from); !stalled() {
				end()
			}
		})
	}
	<-ctx.Done()
}

// lossyWriter drops what it is given while loses holds.
type lossyWriter struct {
	to    io.Writer
	loses func() bool
}

func (w lossyWriter) Write(p []byte) (int, error) {
	if w.loses() {
		return len(p), nil
	}
	return w.to.Write(p)
}
