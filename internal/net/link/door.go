package link

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/net/admit"
)

// Door takes a port's connections from the moment that it is open, which may be long before there is a
// Mesh to serve them. Clients that understand a Notice wait in its line, and all others go past.
type Door struct {
	listener     net.Listener
	logger       *slog.Logger
	helloTimeout time.Duration
	lobby        *admit.Lobby // Connections in their handshake. Those in line are not.
	line         line
	fromLine     slots // Their share of the lobby, which they must not overfill however fast their turns come.

	opened chan struct{}
	serve  func(net.Conn, turn) // Set when it opens. It sees that the connection leaves the lobby.

	ctx     context.Context // Ends at Close.
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// turn is called when the handshake of a client from the line has ended. Any other connection has nil.
type turn func()

// NewDoor starts to accept, and returns a Door for Options.Door. Its line holds maxClients.
func NewDoor(listener net.Listener, maxClients int, logger *slog.Logger) *Door {
	return newDoor(listener, maxClients, logger, defaultTuning)
}

func newDoor(listener net.Listener, maxClients int, logger *slog.Logger, t tuning) *Door {
	seats := min(max(maxClients, minHandshakes), maxHandshakes)
	d := &Door{
		listener: listener, logger: logger, helloTimeout: t.helloTimeout, opened: make(chan struct{}),
		lobby: admit.NewLobby(seats), fromLine: make(slots, seats*3/4),
		line: line{room: max(maxClients, minHandshakes), joined: make(chan struct{}, 1)},
	}
	d.ctx, d.cancel = context.WithCancel(context.Background())
	d.running.Go(d.acceptAll)
	return d
}

// open lets connections in. With nil for turns, none waits.
func (d *Door) open(serve func(net.Conn, turn), turns *admit.Handshakes) {
	d.serve = serve
	d.line.start(turns)
	close(d.opened)
	for p := d.line.next(d.ctx); p != nil; p = d.line.next(d.ctx) {
		d.fromLine <- struct{}{}
		overdue := time.AfterFunc(admit.LobbyGrace, d.fromLine.give) // So strangers cannot hold the line up.
		d.running.Go(func() {
			tcp := p.socket.Conn
			if d.lobby.Enter(d.ctx, tcp); p.told && d.askAgain(tcp) != nil {
				tcp.Close() // Which serve then finds.
			}
			serve(tcp, func() {
				if overdue.Stop() {
					d.fromLine.give()
				}
			})
		})
	}
}

// askAgain discards a Hello that has waited, and asks for a new one. Under TLS there is none yet.
func (d *Door) askAgain(tcp net.Conn) error {
	defer context.AfterFunc(d.ctx, func() { tcp.Close() })()
	_ = tcp.SetDeadline(time.Now().Add(d.helloTimeout)) // If it is closed, the read says so.
	if first, err := peek(tcp, make([]byte, 1)); err != nil || string(first) == tlsHandshake {
		return err
	}
	if _, err := readGreeting[Hello](tcp); err != nil {
		return err
	}
	_, err := tcp.Write([]byte{byte(again)})
	return err
}

// Close closes the port and the connections that wait. It may be called more than once.
func (d *Door) Close() error {
	d.cancel()
	err := d.listener.Close()
	d.line.close()
	return err
}

func (d *Door) acceptAll() {
	warning := rate.Sometimes{Interval: warnEvery}
	for {
		tcp, err := d.listener.Accept()
		if err == nil {
			d.lobby.Enter(d.ctx, tcp)
			d.running.Go(func() { d.receive(tcp) })
			continue
		}
		if d.ctx.Err() != nil || errors.Is(err, net.ErrClosed) {
			return
		}
		warning.Do(func() { d.logger.Warn("cannot accept connections", "error", err) })
		time.Sleep(acceptRetry)
	}
}

// receive sorts a connection by its first bytes. If the line is full, a client fares as one that cannot wait.
func (d *Door) receive(tcp net.Conn) {
	stop := context.AfterFunc(d.ctx, func() { tcp.Close() })
	_ = tcp.SetReadDeadline(time.Now().Add(d.helloTimeout)) // If it is closed, the read says so.
	var room [patienceWithin]byte
	first, err := peek(tcp, room[:])
	stop()
	switch {
	case err != nil:
	case offers(first, spareProtocol, spareField) && !d.admitsSpare():
		_, _ = tcp.Write([]byte{byte(Closed)}) // The connection ends either way.
	case offers(first, patientProtocol, patientField) && d.line.join(tcp, func() { d.lobby.Leave(tcp, false) }):
		return
	case d.awaitOpening():
		d.serve(tcp, nil)
		return
	}
	d.lobby.Leave(tcp, false)
	tcp.Close()
}

func (d *Door) admitsSpare() bool {
	select {
	case <-d.opened:
		return d.line.turns == nil || d.line.turns.AdmitsSpare()
	default:
		return false
	}
}

// awaitOpening outlasts any dial that hears no notices.
func (d *Door) awaitOpening() bool {
	select {
	case <-d.opened:
		return true
	case <-time.After(2 * handshakeTimeout):
	case <-d.ctx.Done():
	}
	return false
}
