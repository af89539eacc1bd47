package admit

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

// A source hogs a Lobby with more than one of this many shares of it.
const lobbyShares = 16

// Lobby holds a port's connections that have not yet shown credentials. When it is full, the
// oldest connection of the source that has the most gives way. That one gets LobbyGrace first,
// unless its source hogs the lobby and has shown no credentials all the while.
type Lobby struct {
	mu      sync.Mutex
	size    int
	seats   map[net.Conn]*list.Element
	sources map[netip.Prefix]*source
	left    chan struct{} // If not nil, closed when a connection leaves.
}

// source is a machine with connections in a Lobby.
type source struct {
	waiting list.List // Of stranger, oldest first.
	trusted bool
}

type stranger struct {
	conn  net.Conn
	from  netip.Prefix
	since time.Time
}

func (s *source) oldest() stranger { return s.waiting.Front().Value.(stranger) }

// NewLobby returns a Lobby for this many connections.
func NewLobby(size int) *Lobby {
	return &Lobby{size: max(size, 1), seats: map[net.Conn]*list.Element{}, sources: map[netip.Prefix]*source{}}
}

func (l *Lobby) resize(size int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.size = max(size, 1)
}

// sourceOf takes a whole IPv6 network for one machine, which may use any of its addresses.
func sourceOf(conn net.Conn) netip.Prefix {
	const networkBits = 64
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	addr := tcp.AddrPort().Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), networkBits))
	return prefix
}

// Enter adds a connection, once there is room or ctx has ended. The caller must see that it leaves.
func (l *Lobby) Enter(ctx context.Context, conn net.Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.seats) >= l.size && ctx.Err() == nil {
		if grace := l.dismiss(); grace > 0 {
			l.awaitLeaver(ctx, grace)
		}
	}
	from := sourceOf(conn)
	if l.sources[from] == nil {
		l.sources[from] = new(source)
	}
	l.seats[conn] = l.sources[from].waiting.PushBack(stranger{conn, from, time.Now()})
}

func (l *Lobby) awaitLeaver(ctx context.Context, longest time.Duration) {
	if l.left == nil {
		l.left = make(chan struct{})
	}
	left := l.left
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-left:
	case <-time.After(longest):
	case <-ctx.Done():
	}
}

// Dismiss closes the connection that would give way next, and reports false if none may yet.
func (l *Lobby) Dismiss() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.seats) > 0 && l.dismiss() <= 0
}

// dismiss closes one connection, or returns how much grace that one has left.
func (l *Lobby) dismiss() (grace time.Duration) {
	var most *source
	for _, s := range l.sources {
		if most == nil || s.waiting.Len() > most.waiting.Len() ||
			s.waiting.Len() == most.waiting.Len() && s.oldest().since.Before(most.oldest().since) {
			most = s
		}
	}
	oldest := most.oldest()
	if most.trusted || most.waiting.Len() <= max(1, l.size/lobbyShares) {
		grace = LobbyGrace - time.Since(oldest.since)
	}
	if grace <= 0 {
		l.leave(oldest.conn, false)
		go oldest.conn.Close() // Under TLS it may wait to send an alert.
	}
	return grace
}

// Leave takes a connection out, if it is in, and says whether it has shown credentials.
func (l *Lobby) Leave(conn net.Conn, trusted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.leave(conn, trusted)
}

func (l *Lobby) leave(conn net.Conn, trusted bool) {
	seat := l.seats[conn]
	if seat == nil {
		return
	}
	delete(l.seats, conn)
	from := seat.Value.(stranger).from
	s := l.sources[from]
	s.trusted = s.trusted || trusted
	if s.waiting.Remove(seat); s.waiting.Len() == 0 {
		delete(l.sources, from)
	}
	if l.left != nil {
		close(l.left)
		l.left = nil
	}
}
