package main

import (
	"net"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/respclient"
)

const maxPipelined = 1 << 16

// refusal is an error reply. The connection is still good after it.
type refusal string

func (r refusal) Error() string { return string(r) }

// readReply returns a string or the digits of an integer, valid until the next
// read. The elements of an array follow as replies.
func readReply(r *respclient.Reader) ([]byte, error) {
	reply, err := r.Next()
	if reply.Kind == respclient.Error {
		return nil, refusal(reply.Text)
	}
	return reply.Text, err
}

// respConn is a connection whose user writes and reads in turn.
type respConn struct {
	net.Conn
	replies *respclient.Reader
	out     []byte
}

func dialRESP(addr string) (*respConn, error) {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return nil, err
	}
	return newRESPConn(conn), nil
}

func newRESPConn(conn net.Conn) *respConn {
	return &respConn{Conn: conn, replies: respclient.NewReader(conn)}
}

func (c *respConn) queue(words ...string) { c.out = respclient.AppendCommand(c.out, words...) }

func (c *respConn) flush() error {
	_, err := c.Write(c.out)
	c.out = c.out[:0]
	return err
}

func (c *respConn) do(words ...string) ([]byte, error) {
	c.queue(words...)
	if err := c.flush(); err != nil {
		return nil, err
	}
	return readReply(c.replies)
}

// respPipeline carries the GETs of many callers on one connection.
type respPipeline struct {
	conn *pacedConn

	mu      sync.Mutex
	command []byte
	waiting []func([]byte, error)
}

// dialPipeline connects to one of a site's Valkey servers.
func (s *site) dialPipeline(server int, gap time.Duration) (*respPipeline, error) {
	conn, err := dialPaced(net.JoinHostPort(loopback, s.writePort(server)), gap, s.valkeyTLS)
	if err != nil {
		return nil, err
	}
	p := &respPipeline{conn: conn}
	go p.receive()
	return p, nil
}

func (p *respPipeline) get(key string, done func([]byte, error)) {
	err := errBacklog
	p.mu.Lock()
	if len(p.waiting) < maxPipelined {
		p.command = respclient.AppendCommand(p.command[:0], "GET", key)
		if _, err = p.conn.Write(p.command); err == nil {
			p.waiting = append(p.waiting, done)
		}
	}
	p.mu.Unlock()
	if err != nil {
		done(nil, err)
	}
}

func (p *respPipeline) receive() {
	defer p.conn.Close()
	replies := respclient.NewReader(p.conn)
	var taken, spare []func([]byte, error)
	for {
		value, err := readReply(replies)
		if _, refused := err.(refusal); err != nil && !refused { //nolint:errorlint // Never wrapped.
			return
		}
		if len(taken) == 0 {
			p.mu.Lock()
			taken, p.waiting = p.waiting, spare[:0]
			p.mu.Unlock()
			if spare = taken; len(taken) == 0 {
				return // A reply that nobody asked for.
			}
		}
		taken[0](value, err)
		taken = taken[1:]
	}
}

// await sends the commands that are queued, and takes so many replies.
func (c *respConn) await(replies int) error {
	err := c.flush()
	for ; replies > 0 && err == nil; replies-- {
		_, err = readReply(c.replies)
	}
	return err
}
