package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

// A member without data waits in a lobby, on its peer port and under the same
// TLS as etcd. etcd itself answers membersPath, and not lobbyPath.
const (
	lobbyPath   = "/cascade/lobby"
	membersPath = "/members"

	maxLobbyBytes = 1 << 20
)

// lobby lets members that have no data find out that none of them has any.
type lobby struct {
	lobbyClient
	server   *http.Server
	listener net.Listener
	token    chan string // Of a new store, from the member that founds it.
}

// lobbyClient calls the peer ports of other members.
type lobbyClient struct{ client *http.Client }

func newLobbyClient(c *embed.Config) (lobbyClient, error) {
	dialer, err := transport.NewTransport(c.PeerTLSInfo, connectTimeout)
	if err != nil {
		return lobbyClient{}, err
	}
	dialer.DisableKeepAlives = true
	return lobbyClient{&http.Client{Transport: dialer, Timeout: connectTimeout}}, nil
}

// openLobby takes the peer port. Unless mayFound, the others find nobody waiting there.
func openLobby(c *embed.Config, given *auth.Credentials, mayFound bool) (*lobby, error) {
	if err := c.Validate(); err != nil { // It also sets up the logger that PeerSelfCert needs.
		return nil, err
	}
	if err := c.PeerSelfCert(); err != nil {
		return nil, err
	}
	client, err := newLobbyClient(c)
	if err != nil {
		return nil, err
	}
	l := &lobby{lobbyClient: client, token: make(chan string, 1)}
	if given == nil {
		l.listener, err = transport.NewListener(c.ListenPeerUrls[0].Host, "https", &c.PeerTLSInfo)
	} else {
		l.listener, err = listenToPeers(c, given)
	}
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+lobbyPath, func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("POST "+lobbyPath, func(w http.ResponseWriter, r *http.Request) {
		token, err := io.ReadAll(io.LimitReader(r.Body, maxLobbyBytes))
		if err != nil || len(token) == 0 {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		select {
		case l.token <- string(token):
		default:
		}
	})
	if !mayFound {
		mux = http.NewServeMux()
	}
	l.server = &http.Server{Handler: mux, ReadHeaderTimeout: connectTimeout, ErrorLog: log.New(io.Discard, "", 0)}
	go func() { _ = l.server.Serve(l.listener) }()
	return l, nil
}

func (l *lobby) close() {
	shutDown(l.server)
	_ = l.listener.Close() // Serve may not have taken it yet.
}

func (l lobbyClient) ask(ctx context.Context, method, peer, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+peer+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := l.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answers %s", peer, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxLobbyBytes))
}

// waits reports that the member at peer is in its lobby.
func (l lobbyClient) waits(ctx context.Context, peer string) bool {
	_, err := l.ask(ctx, http.MethodGet, peer, lobbyPath, "")
	return err == nil
}

// endpoints returns the client addresses that the running member at peer knows,
// other than those of the member at self.
func (l lobbyClient) endpoints(ctx context.Context, peer, self string) (addrs []string) {
	var members []struct{ PeerURLs, ClientURLs []string }
	if text, err := l.ask(ctx, http.MethodGet, peer, membersPath, ""); err != nil || json.Unmarshal(text, &members) != nil {
		return nil
	}
	for _, m := range members {
		if len(m.ClientURLs) > 0 && hostOf(m.PeerURLs) != self {
			addrs = append(addrs, reachable(hostOf(m.ClientURLs), hostOf(m.PeerURLs)))
		}
	}
	return addrs
}

// reachable gives a listener on every interface the host of its member's peer address.
func reachable(listen, peer string) string {
	host, port, _ := net.SplitHostPort(listen)
	if !net.ParseIP(host).IsUnspecified() {
		return listen
	}
	host, _, _ = net.SplitHostPort(peer)
	return net.JoinHostPort(host, port)
}
