package migrate

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
)

// Server says how to reach a Redis or Valkey, or any node of a cluster of them.
type Server struct {
	Addr           string
	User, Password string
	TLS            *tls.Config // Or nil.
}

// ParseURL takes redis://[[user]:password@]host[:port][/database], or the same with rediss for TLS. Its errors quote nothing, for the password's sake.
func ParseURL(text string) (s Server, _ rdb.Database, _ error) {
	u, err := url.Parse(text)
	if err != nil || u.Scheme != "redis" && u.Scheme != "rediss" || !isHost(u.Hostname()) || u.RawQuery != "" || u.Fragment != "" {
		return s, 0, errors.New("the URL must be redis://[USER:PASSWORD@]HOST[:PORT][/DATABASE], or start with rediss for TLS; escape a password's special characters with %")
	}
	database, err := strconv.ParseUint(cmp.Or(strings.Trim(u.Path, "/"), "0"), 10, 32)
	if err != nil {
		return s, 0, errors.New("only the number of a database may follow the URL's port")
	}
	s.Addr, s.User = net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")), u.User.Username()
	var both bool
	if s.Password, both = u.User.Password(); !both { // As redis-cli reads it.
		s.User, s.Password = "", s.User
	}
	if u.Scheme == "rediss" {
		s.TLS = &tls.Config{MinVersion: tls.VersionTLS12, ServerName: u.Hostname()}
	}
	return s, rdb.Database(database), nil
}

// isHost refuses what a password makes of a host if the @ between them is missing.
func isHost(name string) bool {
	_, err := netip.ParseAddr(name)
	return err == nil || name != "" && !strings.Contains(name, ":")
}

// conn is a connection to a Server. A Redis library would not hand over its bytes after PSYNC.
type conn struct {
	net.Conn
	in      *bufio.Reader
	out     []byte
	release func() bool
}

// dial returns a connection that has logged in, and that ends with ctx.
func (s Server) dial(ctx context.Context) (*conn, error) {
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", s.Addr)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: socket, release: context.AfterFunc(ctx, func() { _ = socket.Close() })}
	if c.in = bufio.NewReaderSize(c, chunkBytes); s.TLS != nil {
		c.Conn = tls.Client(socket, s.TLS)
	}
	switch {
	case s.User != "":
		_, err = c.do("AUTH", s.User, s.Password)
	case s.Password != "":
		_, err = c.do("AUTH", s.Password)
	default:
		if _, err = c.do("PING"); refusedWith(err, "MISCONF") { // Its last save failed, and it still serves reads.
			err = nil
		}
	}
	if err == nil {
		return c, nil
	}
	if refusal, refused := errors.AsType[refusalError](err); refused {
		words, _, _ := strings.Cut(string(refusal), ", with args") // A server that lacks AUTH quotes the password.
		err = refusalError(words)
	}
	if c.close(); s.TLS == nil && !isRefusal(err) {
		err = fmt.Errorf("%w; if it takes only TLS, start the URL with rediss", err)
	}
	return nil, err
}

func (c *conn) close() {
	c.release()
	_ = c.Close()
}

// Read gives up on a silent server.
func (c *conn) Read(p []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(silenceLimit))
	return c.Conn.Read(p)
}

func (c *conn) queue(words ...string) {
	c.out = fmt.Appendf(c.out, "*%d\r\n", len(words))
	for _, word := range words {
		c.out = fmt.Appendf(c.out, "$%d\r\n%s\r\n", len(word), word)
	}
}

func (c *conn) flush() error {
	_ = c.SetWriteDeadline(time.Now().Add(silenceLimit))
	_, err := c.Write(c.out)
	c.out = c.out[:0]
	return err
}

func (c *conn) do(words ...string) (value, error) {
	c.queue(words...)
	if err := c.flush(); err != nil {
		return value{}, err
	}
	return readValue(c.in)
}

// value is a reply in RESP2, or a replicated command.
type value struct {
	text  []byte // Nil for a nil and for an array.
	items []value
	size  int // On the wire.
}

func (v value) number() int64 {
	n, _ := strconv.ParseInt(string(v.text), 10, 64) // Zero stands for anything else.
	return n
}

// at returns an item, or a nil past the end.
func (v value) at(i int) value {
	if i >= len(v.items) {
		return value{}
	}
	return v.items[i]
}

func (v value) words() [][]byte {
	words := make([][]byte, len(v.items))
	for i := range v.items {
		words[i] = v.items[i].text
	}
	return words
}

// refusalError is a server's error reply.
type refusalError string

func (e refusalError) Error() string { return fmt.Sprintf("it answered %q", string(e)) }

func isRefusal(err error) bool {
	_, refused := errors.AsType[refusalError](err)
	return refused
}

func refusedWith(err error, prefix string) bool {
	refusal, refused := errors.AsType[refusalError](err)
	return refused && strings.HasPrefix(string(refusal), prefix)
}

// passes reports a refusal that ends by itself.
func passes(err error) bool {
	return refusedWith(err, "BUSY ") || refusedWith(err, "LOADING ") || refusedWith(err, "ERR max number of clients")
}

var errNotRedis = errors.New("it does not speak the Redis protocol")

// readLine passes the empty lines with which a server shows that it is still preparing a snapshot.
func readLine(in *bufio.Reader) (line []byte, size int, err error) {
	for len(line) == 0 && err == nil {
		line, err = in.ReadSlice('\n')
		line, size = bytes.TrimRight(line, "\r\n"), size+len(line)
	}
	return line, size, err
}

func readValue(in *bufio.Reader) (v value, err error) {
	var line []byte
	if line, v.size, err = readLine(in); err != nil {
		return v, err
	}
	n, notNumber := strconv.ParseInt(string(line[1:]), 10, 32)
	switch kind := line[0]; {
	case kind == '-':
		err = refusalError(line[1:])
	case kind == '+', kind == ':':
		v.text = bytes.Clone(line[1:])
	case notNumber != nil, kind != '$' && kind != '*':
		err = errNotRedis
	case kind == '$' && n >= 0:
		v.text = make([]byte, n+2)
		_, err = io.ReadFull(in, v.text)
		v.text, v.size = v.text[:n], v.size+len(v.text)
	default:
		for ; n > 0 && err == nil; n-- {
			var item value
			item, err = readValue(in)
			v.items, v.size = append(v.items, item), v.size+item.size
		}
	}
	return v, err
}
