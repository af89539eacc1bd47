// Package web is the HTTP port of a node or a gateway: its guards, health checks and metrics.
package web

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

const (
	maxConnections = 256
	maxHeaderBytes = 64 << 10
	readTimeout    = 10 * time.Second
	// writeTimeout leaves room for the dashboard to ask thousands of nodes.
	writeTimeout = 2 * time.Minute
)

// NewMux returns the handler of /metrics, /healthz, /readyz and the profiles. unready returns why the server is not ready, or "".
func NewMux(unready func() string, metrics ...prometheus.Collector) *http.ServeMux {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics...)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		if why := unready(); why != "" {
			http.Error(w, why, http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	handleProfiles(mux)
	return mux
}

// Serve serves in the background until stop is called. With credentials, it requires TLS and a token.
func Serve(listener net.Listener, handler http.Handler, credentials *auth.Credentials, maxClients int) (stop func()) {
	server := &http.Server{
		Handler: credentials.Guard(handler), MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: time.Minute,
	}
	connections := min(maxConnections, maxClients)
	listener = netutil.LimitListener(listener, connections)
	if credentials != nil {
		seatStrangers(server, credentials, admit.NewLobby(connections/2))
		listener = tls.NewListener(listener, credentials.AcceptTLS(false))
		server.ErrorLog = log.New(io.Discard, "", 0) // It would get a line for each failed handshake.
	}
	go func() { _ = server.Serve(listener) }()
	return func() { _ = server.Close() }
}

// seatStrangers keeps each of a server's connections in a lobby until it has shown a token.
func seatStrangers(server *http.Server, credentials *auth.Credentials, lobby *admit.Lobby) {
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
		if credentials.Knows(r) {
			lobby.Leave(r.Context().Value(connKey{}).(net.Conn), true)
		}
		next.ServeHTTP(w, r)
	})
}
