package workload

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// maxReplyDepth is well above that of anything that the workload asks for.
const maxReplyDepth = 4

// respConn is a bare RESP2 connection. The history knows each attempt that it makes.
type respConn struct {
	conn net.Conn
	in   *respclient.Reader
}

// reply is a RESP value. The zero value is nil.
type reply struct {
	kind   byte // RESP's type byte.
	number int64
	text   []byte
	list   []reply
}

// is reports whether r is an array whose elements have these type bytes, where
// '$' also admits nil.
func (r reply) is(kinds string) bool {
	if len(r.list) != len(kinds) {
		return false
	}
	for i, element := range r.list {
		if element.kind != kinds[i] && (element.kind != 0 || kinds[i] != '$') {
			return false
		}
	}
	return true
}

var errorWords = map[string]error{
	"STALE": cascade.ErrStale, "BEHIND": cascade.ErrBehind, "NOCOPY": cascade.ErrNoCopy,
	"CONFLICT": cascade.ErrConflict, "UNAVAILABLE": cascade.ErrUnavailable, "OVERLOADED": cascade.ErrOverloaded,
	"UNKNOWN": cascade.ErrUnknown, "TOOLARGE": cascade.ErrTooLarge, "ERR": cascade.ErrInvalid,
	"NOAUTH": cascade.ErrNoAuth, "NOPERM": cascade.ErrNoPerm, "TRIMMED": cascade.ErrTrimmed,
}

// err returns the Go client's value for an error reply, and nil for any other.
func (r reply) err() error {
	if r.kind != '-' {
		return nil
	}
	word, reason, _ := strings.Cut(strings.TrimPrefix(string(r.text), "CLUSTERDOWN-"), " ")
	if errorWords[word] == nil {
		return malformed("undocumented error %q", r.text)
	}
	return fmt.Errorf("%w: %s", errorWords[word], reason)
}

// says requires that r is this status.
func (r reply) says(status string) error {
	if err := r.err(); err != nil || r.kind == '+' && string(r.text) == status {
		return err
	}
	return malformed("got %q, want %s", r.text, status)
}

func dialRESP(ctx context.Context, addr, credentialsDir string) (*respConn, error) {
	credentials, err := auth.Load(credentialsDir)
	if err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if credentials == nil {
		return &respConn{conn: conn, in: respclient.NewReader(conn)}, nil
	}
	conn = tls.Client(conn, credentials.DialTLS(auth.Node))
	c := &respConn{conn: conn, in: respclient.NewReader(conn)}
	var answer reply
	err = c.pipeline(ctx, [][]string{{"AUTH", credentials.Token()}}, func(r reply) { answer = r })
	if err = errors.Join(err, answer.err()); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *respConn) close() {
	if c != nil {
		c.conn.Close()
	}
}

// pipeline sends the commands at once, and passes on each reply as it arrives. After
// an error the connection is unusable.
func (c *respConn) pipeline(ctx context.Context, commands [][]string, take func(reply)) error {
	stop := context.AfterFunc(ctx, func() { _ = c.conn.SetDeadline(time.Unix(1, 0)) })
	var text []byte
	for _, args := range commands {
		text = respclient.AppendCommand(text, args...)
	}
	_, err := c.conn.Write(text)
	for i := 0; i < len(commands) && err == nil; i++ {
		var r reply
		if r, err = c.read(0); err == nil {
			take(r)
		}
	}
	if !stop() {
		return ctx.Err()
	}
	return err
}

// sendAndLeave sends a command, and closes the sending half after a wait.
func (c *respConn) sendAndLeave(command []string, wait time.Duration) error {
	_, err := c.conn.Write(respclient.AppendCommand(nil, command...))
	time.Sleep(wait)
	socket := c.conn
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	return errors.Join(err, socket.(*net.TCPConn).CloseWrite())
}

// awaitEnd discards replies until the server has closed the connection.
func (c *respConn) awaitEnd(limit time.Duration) error {
	_ = c.conn.SetDeadline(time.Now().Add(limit))
	if _, err := io.Copy(io.Discard, c.conn); errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (c *respConn) read(depth int) (reply, error) {
	next, err := c.in.Next()
	if errors.Is(err, respclient.ErrMalformed) {
		return reply{}, malformed("%v", err)
	}
	r := reply{kind: byte(next.Kind), number: next.Number, text: bytes.Clone(next.Text)}
	switch {
	case next.Kind == respclient.Integer:
		r.text = nil
	case next.Kind != respclient.Array && next.Kind != respclient.Push:
	case depth > maxReplyDepth:
		return reply{}, malformed("arrays are nested more than %d deep", maxReplyDepth)
	default:
		r.list = make([]reply, r.number)
		for i := 0; i < len(r.list) && err == nil; i++ {
			r.list[i], err = c.read(depth + 1)
		}
	}
	return r, err
}
