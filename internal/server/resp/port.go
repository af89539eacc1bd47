package resp

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A client that is being turned away holds a file descriptor too, and a node that
// has none left cannot write its log. So further clients wait in the kernel's queue.
const minUndecided, maxUndecided = 8, 1024

// port is one of a server's listeners. Its pace keeps a crowd of impatient clients from taking all the server's time.
type port struct {
	net.Listener
	pace    *admit.Port
	queue   *link.Queue
	secure  bool // It does the handshakes of TLS.
	cluster bool // Its clients are Redis Cluster clients.
}

// Serve accepts connections until Close, which closes the listener, and then returns nil.
func (s *Server) Serve(listener net.Listener) error { return s.serve(&port{Listener: listener}) }

// ServeCluster is Serve for a node's Options.Endpoint, at which every client is a cluster client.
func (s *Server) ServeCluster(listener net.Listener) error {
	return s.serve(&port{Listener: listener, cluster: true})
}

func (s *Server) serve(p *port) error {
	if err := s.openPort(p); err != nil {
		return fmt.Errorf("accept Redis clients: %w", err)
	}
	if s.portsClosed.Load() {
		_ = p.Close() // Close may have closed it too.
		return nil
	}
	for failing := false; ; {
		err := s.acceptOne(p)
		switch {
		case err == nil:
		case s.portsClosed.Load() || s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept Redis clients: %w", err)
		default:
			if !failing {
				s.opts.Logger.Warn("cannot accept Redis clients", "error", err)
			}
			time.Sleep(acceptPause)
		}
		failing = err != nil
	}
}

func (s *Server) openPort(p *port) (err error) {
	tcp, yield := p.Listener, runtime.Gosched
	if secure, ok := p.Listener.(secureListener); ok {
		p.secure, tcp = true, secure.tcp
		yield = func() {
			secure.handshakes.Outwait()
			runtime.Gosched()
		}
	}
	if p.queue, err = link.QueueOf(tcp); err != nil {
		return err
	}
	p.pace = admit.NewPort(yield, p.queue.Limit)
	if s.opts.Gateway && !p.secure {
		p.Listener = s.leavers.newDoor(tcp, p.queue, p.pace)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ports = append(s.ports, p)
	return nil
}

func (p *port) Close() error {
	defer p.queue.Close()
	return p.Listener.Close()
}

func (s *Server) acceptOne(p *port) error {
	if err := s.undecided.Acquire(s.ctx, 1); err != nil {
		return err
	}
	socket, err := p.Accept()
	if err != nil {
		s.undecided.Release(1)
		return err
	}
	caller := p.screen(socket)
	if p.isAbandoned(caller) {
		s.undecided.Release(1)
		_ = socket.Close() // Nobody waits for its end.
		return nil
	}
	rejecting := s.admit(socket, p)
	if !rejecting {
		s.undecided.Release(1)
	}
	// One that has hung up adds no lasting load. And the other nodes reach a cluster
	// port too, so its connections must not wait for their turns.
	if !caller.Gone && !p.cluster {
		p.pace.AwaitTurn()
	}
	return nil
}

// screen asks the kernel about a new connection's client, but only while the port is crowded.
func (p *port) screen(socket net.Conn) (caller link.Caller) {
	if p.pace.Crowded() {
		caller = link.CallerOf(socket)
		p.pace.Accepted(caller.Unanswered)
	}
	return caller
}

// isAbandoned reports that a new connection's client has given it up.
func (p *port) isAbandoned(caller link.Caller) bool {
	// A script closes its sending half right behind its commands, and still means them. None comes before a handshake.
	timedOut := caller.Reset || caller.Silent-caller.Unheard > quietTime
	return caller.Gone && (p.secure || timedOut)
}

// noteEnd comes before a connection is closed, and looks whether its last reply came after its client had left.
func (p *port) noteEnd(socket net.Conn) {
	caller := link.CallerOf(socket)
	if caller.Reset || caller.Gone && caller.Unanswered < caller.Unheard {
		p.pace.Wasted()
	}
}

// admit serves a connection, or reports that it is being turned away.
func (s *Server) admit(socket net.Conn, from *port) (rejecting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.portsClosed.Load():
		_ = socket.Close()
	case len(s.conns) >= s.opts.MaxConnections && !s.strangers.Dismiss():
		s.rejected++
		from.pace.Wasted()
		s.serving.Go(func() { s.reject(socket, from) })
		return true
	default:
		s.accepted++
		c := newConn(s, link.Adopt(socket), s.accepted)
		c.port, c.view.cluster = from, from.cluster
		c.view.setReadOnly(s.opts.ReadOnly)
		c.order = c.defaultOrder()
		s.conns[c] = struct{}{}
		s.serving.Add(1)
		c.allowParking()
		c.ended = func() {
			defer s.serving.Done()
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.conns, c)
			s.pastCommands += c.card.commands.Load()
			c.card.calls.drain(s)
		}
		go c.serve()
	}
	return false
}

func (s *Server) reject(socket net.Conn, from *port) {
	defer s.undecided.Release(1)
	_ = socket.SetDeadline(time.Now().Add(lingerTime))
	if from.secure && link.TurnAwayEarly(socket) {
		_ = socket.Close() // It has been told.
		return
	}
	var o output
	o.refusal(wire.Refuse(wire.Overloaded, "max number of clients reached: %d", s.opts.MaxConnections))
	_, _ = socket.Write(o.Buf) // The client is turned away whether it hears why or not.
	briefLinger.hangUp(socket)
}
