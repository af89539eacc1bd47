// Package resolve dials host names, and remembers their addresses. A dial between nodes has
// under a second, and a lookup takes five when one name server is down. So a name that was
// resolved once never waits for a slow lookup again.
package resolve

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// promptLookup is how long a dial waits for fresh addresses when it has older ones.
	promptLookup = 100 * time.Millisecond
	// A lookup goes on after the dial that began it, for the next one's sake.
	lookupTimeout = 30 * time.Second
	// nextAddress is how long one of a name's addresses has the dial to itself.
	nextAddress = 200 * time.Millisecond
)

// Names remembers the last answer for each name. It is safe for concurrent use.
type Names struct {
	lookUp func(ctx context.Context, host string) ([]string, error)

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	addresses []string
	err       error         // Of the last lookup.
	lookup    chan struct{} // Closed when the lookup in flight ends. Nil if there is none.
	began     time.Time
}

// System uses the machine's resolver.
var System = New(net.DefaultResolver.LookupHost)

// New returns Names that knows none yet.
func New(lookUp func(ctx context.Context, host string) ([]string, error)) *Names {
	return &Names{lookUp: lookUp, names: map[string]*name{}}
}

// hostOf returns the name in HOST:PORT, or nothing if there is none to look up.
func hostOf(addr string) (host, port string) {
	host, port, _ = net.SplitHostPort(addr)
	if _, err := netip.ParseAddr(host); err == nil {
		return "", port
	}
	return host, port
}

// IsName reports that HOST:PORT has a name to look up.
func IsName(addr string) bool {
	host, _ := hostOf(addr)
	return host != ""
}

// Prepare looks up the name in addr in the background, unless it is known.
func (s *Names) Prepare(addr string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if host, _ := hostOf(addr); host != "" && (s.names[host] == nil || s.names[host].addresses == nil) {
		s.refresh(host)
	}
}

// refresh starts a lookup unless one is in flight. The caller holds mu.
func (s *Names) refresh(host string) *name {
	n := s.names[host]
	if n == nil {
		n = new(name)
		s.names[host] = n
	}
	if n.lookup != nil {
		return n
	}
	n.lookup, n.began = make(chan struct{}), time.Now()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		addresses, err := s.lookUp(ctx, host)
		s.mu.Lock()
		defer s.mu.Unlock()
		if dns, ok := errors.AsType[*net.DNSError](err); err == nil || ok && dns.IsNotFound {
			n.addresses = addresses
		}
		close(n.lookup)
		n.err, n.lookup = err, nil
	}()
	return n
}

func (s *Names) addresses(ctx context.Context, host string) ([]string, error) {
	s.mu.Lock()
	n := s.refresh(host)
	var enough <-chan time.Time
	if n.addresses != nil {
		enough = time.After(promptLookup - time.Since(n.began))
	}
	lookup := n.lookup
	s.mu.Unlock()
	select {
	case <-lookup:
	case <-enough:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer in time", Name: host, IsTimeout: true}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(n.addresses) == 0 {
		return nil, cmp.Or[error](n.err, &net.DNSError{Err: "no address", Name: host})
	}
	return n.addresses, nil
}

// Dial opens a TCP connection to HOST:PORT. The dialer's timeout does not count the lookup.
func (s *Names) Dial(ctx context.Context, d *net.Dialer, addr string) (net.Conn, error) {
	host, port := hostOf(addr)
	if host == "" {
		return d.DialContext(ctx, "tcp", addr)
	}
	addresses, err := s.addresses(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, d, addresses, port)
}

// dialAny tries each address in turn, without waiting long for a silent one.
func dialAny(ctx context.Context, d *net.Dialer, addresses []string, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	var first error
	for asked, failed := 0, 0; failed < len(addresses); {
		var next <-chan time.Time
		if asked < len(addresses) {
			go func(addr string) {
				conn, err := d.DialContext(ctx, "tcp", addr)
				select {
				case results <- result{conn, err}:
				case <-returned:
					if err == nil {
						conn.Close()
					}
				}
			}(net.JoinHostPort(addresses[asked], port))
			asked, next = asked+1, time.After(nextAddress)
		}
		select {
		case <-next:
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			first, failed = cmp.Or(first, r.err), failed+1
		}
	}
	return nil, first
}
