package workload

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// Bounds on a reply, well above anything that the workload asks for.
const (
	maxReplyLength = 1 << 20
	maxReplyDepth  = 4
)

// respConn is a bare RESP2 connection. A Redis library would reconnect and
// resend by itself, and the history must know every attempt.
type respConn struct {
	conn net.Conn
	in   *bufio.Reader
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
	word, reason, _ := strings.Cut(string(r.text), " ")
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
		return &respConn{conn: conn, in: bufio.NewReader(conn)}, nil
	}
	conn = tls.Client(conn, credentials.DialTLS(auth.Node))
	c := &respConn{conn: conn, in: bufio.NewReader(conn)}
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
		text = fmt.Appendf(text, "*%d\r\n", len(args))
		for _, arg := range args {
			text = fmt.Appendf(text, "$%d\r\n%s\r\n", len(arg), arg)
		}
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

func (c *respConn) read(depth int) (reply, error) {
	line, err := c.in.ReadSlice('\n')
	if err != nil {
		return reply{}, err
	}
	r, rest := reply{kind: line[0]}, strings.TrimSuffix(string(line[1:]), "\r\n")
	if r.kind == '+' || r.kind == '-' {
		r.text = []byte(rest)
		return r, nil
	}
	r.number, err = strconv.ParseInt(rest, 10, 64)
	switch {
	case err == nil && r.kind == ':':
		return r, nil
	case err != nil || r.number < -1 || r.number > maxReplyLength || depth > maxReplyDepth:
	case r.number == -1:
		return reply{}, nil
	case r.kind == '$':
		r.text = make([]byte, r.number+2)
		_, err = io.ReadFull(c.in, r.text)
		r.text = r.text[:r.number]
		return r, err
	case r.kind == '*':
		r.list = make([]reply, r.number)
		for i := 0; i < len(r.list) && err == nil; i++ {
			r.list[i], err = c.read(depth + 1)
		}
		return r, err
	}
	return reply{}, malformed("not RESP2: %q", line)
}
