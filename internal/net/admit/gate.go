package admit

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// NewGate puts TLS on a port whose callers prove who they are in the handshake. Accept returns only
// connections that have finished it. The others are in a Lobby, whose size is asked at each arrival.
func NewGate(port net.Listener, config *tls.Config, size func() int) net.Listener {
	g := &gate{Listener: port, config: config, lobby: NewLobby(size()), passed: make(chan net.Conn)}
	g.open, g.shut = context.WithCancel(context.Background())
	go g.receive(size)
	return g
}

type gate struct {
	net.Listener
	config *tls.Config
	lobby  *Lobby
	passed chan net.Conn
	open   context.Context
	shut   context.CancelFunc
}

func (g *gate) receive(size func() int) {
	defer g.shut()
	for {
		tcp, err := g.Listener.Accept()
		if err == nil {
			g.lobby.resize(size())
			g.lobby.Enter(g.open, tcp)
			go g.examine(tcp)
		} else if errors.Is(err, net.ErrClosed) || clock.Sleep(g.open, acceptAgain) != nil {
			return
		}
	}
}

func (g *gate) examine(tcp net.Conn) {
	ctx, cancel := context.WithTimeout(g.open, longestHandshake)
	defer cancel()
	session := tls.Server(tcp, g.config)
	err := session.HandshakeContext(ctx)
	if g.lobby.Leave(tcp, err == nil); err == nil {
		select {
		case g.passed <- session:
			return
		case <-g.open.Done():
		}
	}
	_ = tcp.Close()
}

func (g *gate) Accept() (net.Conn, error) {
	select {
	case session := <-g.passed:
		return session, nil
	case <-g.open.Done():
		return nil, net.ErrClosed
	}
}

func (g *gate) Close() error {
	g.shut()
	return g.Listener.Close()
}
