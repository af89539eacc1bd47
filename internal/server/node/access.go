package node

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/net/netutil"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
)

const (
	maxHTTPConnections = 256
	maxHTTPHeaderBytes = 64 << 10
	// httpWriteTimeout leaves room for the dashboard to ask thousands of nodes.
	httpWriteTimeout = 2 * time.Minute

	respNeedsTLS = "-NOAUTH this node requires TLS and a token\r\n"
)

// loadCredentials refuses an address beyond loopback if there are none, and keeps
// them current while the node runs.
func (n *node) loadCredentials() (err error) {
	n.credentials, err = auth.LoadServer(n.Credentials, auth.Node, n.Advertise, n.Listen, n.RESPListen, n.HTTPListen)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	n.onClose(cancel)
	go n.credentials.Watch(ctx, n.Logger)
	return nil
}

// maxClients is the limit for each client port. The default leaves the log, the
// state and the peers their share of the process's file descriptors.
func (n *node) maxClients() int {
	if n.MaxClients > 0 {
		return n.MaxClients
	}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return link.DefaultMaxClients
	}
	return int(min(link.DefaultMaxClients, files.Cur/8))
}

// respAccess is the only check of a Redis client's rights, since what the node
// forwards for it goes out under the node's own certificate.
func (n *node) respAccess() func(token string) auth.Access {
	if n.credentials == nil {
		return nil
	}
	return n.credentials.Check
}

func (n *node) serveHTTP() {
	server := &http.Server{
		Handler: n.credentials.Guard(n.httpHandler()), MaxHeaderBytes: maxHTTPHeaderBytes,
		ReadTimeout: httpTimeout, WriteTimeout: httpWriteTimeout, IdleTimeout: time.Minute,
	}
	connections := min(maxHTTPConnections, n.maxClients())
	listener := netutil.LimitListener(n.listeners.http, connections)
	if n.credentials != nil {
		n.seatStrangers(server, admit.NewLobby(connections/2))
		listener = tls.NewListener(listener, n.credentials.AcceptTLS(false))
		server.ErrorLog = log.New(io.Discard, "", 0) // It would get a line for each failed handshake.
	}
	go func() { _ = server.Serve(listener) }()
	n.onClose(func() { _ = server.Close() })
}

// seatStrangers keeps each of a server's connections in a lobby until it has shown a token.
func (n *node) seatStrangers(server *http.Server, lobby *admit.Lobby) {
	type connKey struct{}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		lobby.Enter(ctx, conn)
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			lobby.Leave(conn, false)
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if n.credentials.Knows(r) {
			lobby.Leave(r.Context().Value(connKey{}).(net.Conn), true)
		}
		next.ServeHTTP(w, r)
	})
}
