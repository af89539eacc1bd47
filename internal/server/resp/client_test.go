package resp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// client is a bare connection, which shows each reply as one line of text.
type client struct {
	t testing.TB
	net.Conn
	replies *bufio.Reader
}

func dial(t testing.TB, addr string) *client {
	t.Helper()
	socket, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	return clientOn(t, socket)
}

func clientOn(t testing.TB, socket net.Conn) *client {
	t.Cleanup(func() { _ = socket.Close() })
	c := &client{t: t, Conn: socket, replies: bufio.NewReader(socket)}
	c.extendDeadline()
	return c
}

func (c *client) extendDeadline() { _ = c.SetDeadline(time.Now().Add(2 * time.Minute)) }

func encode(words ...string) string {
	var o output
	o.Array(len(words))
	for _, word := range words {
		o.Text(word)
	}
	return string(o.Buf)
}

func (c *client) send(raw string) {
	c.t.Helper()
	if _, err := io.WriteString(c.Conn, raw); err != nil {
		c.t.Fatal(err)
	}
}

func (c *client) receive() string {
	c.t.Helper()
	line, err := c.replies.ReadString('\n')
	if err != nil {
		c.t.Fatalf("no reply: %v", err)
	}
	line = strings.TrimSuffix(line, "\r\n")
	n, _ := strconv.Atoi(line[1:])
	switch kind := line[0]; {
	case kind == '$' && n >= 0:
		value := make([]byte, n+2)
		if _, err := io.ReadFull(c.replies, value); err != nil {
			c.t.Fatal(err)
		}
		return "'" + string(value[:n]) + "'"
	case kind == '*' && n >= 0:
		return "[" + strings.Join(c.receiveMany(n), " ") + "]"
	case kind == '~':
		return "<" + strings.Join(c.receiveMany(n), " ") + ">"
	case kind == '>':
		return ">[" + strings.Join(c.receiveMany(n), " ") + "]"
	case kind == '%':
		return "{" + strings.Join(c.receiveMany(2*n), " ") + "}"
	}
	return line
}

func (c *client) receiveMany(n int) []string {
	c.t.Helper()
	replies := make([]string, n)
	for i := range replies {
		replies[i] = c.receive()
	}
	return replies
}

// pipeline sends inline commands together.
func (c *client) pipeline(commands ...string) []string {
	c.t.Helper()
	c.send(strings.Join(commands, "\r\n") + "\r\n")
	return c.receiveMany(len(commands))
}

func (c *client) do(format string, values ...any) string {
	c.t.Helper()
	return c.pipeline(fmt.Sprintf(format, values...))[0]
}

// expect checks a reply against a pattern, in which "..." is any text and "#" any integer.
func (c *client) expect(what, got, pattern string) {
	c.t.Helper()
	expr := strings.NewReplacer(`\.\.\.`, ".*", "#", `:\d+`).Replace(regexp.QuoteMeta(pattern))
	if !regexp.MustCompile("(?s)^" + expr + "$").MatchString(got) {
		c.t.Errorf("%.80s\n got %.200s\nwant %.200s", what, got, pattern)
	}
}

func splitScript(script string) (commands, patterns []string) {
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, pattern, _ := strings.Cut(line, "=>")
		commands, patterns = append(commands, strings.TrimSpace(command)), append(patterns, strings.TrimSpace(pattern))
	}
	return commands, patterns
}

// play runs lines of "command => pattern" one at a time.
func (c *client) play(script string) {
	c.t.Helper()
	commands, patterns := splitScript(script)
	for i, command := range commands {
		c.expect(command, c.do("%s", command), patterns[i])
	}
}

// playAtOnce is play as one pipeline.
func (c *client) playAtOnce(script string) {
	c.t.Helper()
	commands, patterns := splitScript(script)
	for i, got := range c.pipeline(commands...) {
		c.expect(commands[i], got, patterns[i])
	}
}

func (c *client) expectClosed() {
	c.t.Helper()
	if rest, err := c.replies.ReadString('\n'); !errors.Is(err, io.EOF) || rest != "" {
		c.t.Errorf("got %q, %v; want the connection closed", rest, err)
	}
}
