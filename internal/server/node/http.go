package node

import (
	"net/http"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/server/dashboard"
	"github.com/cascade-kv/cascade/internal/server/web"
)

func (n *node) serveHTTP() {
	n.onClose(web.Serve(n.listeners.http, n.httpHandler(), n.credentials, n.maxClients()))
}

func (n *node) httpHandler() http.Handler {
	mux := web.NewMux(func() string { return n.observers.readiness.get(n.unready) }, collector{n})
	board := dashboard.New(dashboard.Options{Layout: n.servedLayout, Connect: n.newRouter})
	n.onClose(board.Close)
	mux.Handle("GET /", board)
	return mux
}

func (n *node) servedLayout() *placement.Layout {
	if !n.serving.Load() {
		return nil
	}
	return n.layout.Load()
}
