package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sync/errgroup"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect() (server *Socket, client *net.TCPConn, err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, nil, err
	}
	defer listener.Close()
	if client, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr)); err != nil {
		return nil, nil, err
	}
	accepted, err := listener.AcceptTCP()
	if err != nil {
		return nil, nil, err
	}
	return Adopt(accepted, ByTicks), client, nil
}

func pair(t *testing.T) (*Socket, *net.TCPConn) {
	server, client, err := connect()
	must(t, err)
	t.Cleanup(func() { server.Close(); client.Close() })
	return server, client
}

func TestASocketIsANetConn(t *testing.T) {
	nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
		server, tcp, err := connect()
		if err != nil {
			return nil, nil, nil, err
		}
		client := Adopt(tcp, AtOnce)
		return server, client, func() { server.Close(); client.Close() }, nil
	})
}

func TestWhatResumesAParkedSocket(t *testing.T) {
	for name, c := range map[string]struct {
		event func(*Socket, *net.TCPConn) error
		want  error
	}{
		"input":      {func(_ *Socket, c *net.TCPConn) error { _, err := c.Write([]byte("x")); return err }, nil},
		"a hang-up":  {func(_ *Socket, c *net.TCPConn) error { return c.CloseWrite() }, io.EOF},
		"a deadline": {func(s *Socket, _ *net.TCPConn) error { return s.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
		"its close":  {func(s *Socket, _ *net.TCPConn) error { return s.Close() }, net.ErrClosed},
	} {
		t.Run(name, func(t *testing.T) {
			server, client := pair(t)
			read := make(chan error)
			if !server.Park(func() { _, err := server.Read(make([]byte, 8)); read <- err }) {
				t.Fatal("an idle socket was not parked")
			}
			must(t, c.event(server, client))
			if err := <-read; !errors.Is(err, c.want) {
				t.Fatalf("the read gave %v, want %v", err, c.want)
			}
		})
	}
}

// echo returns each byte by itself, so that it often leaves input in the socket.
func echo(s *Socket) {
	var resume func()
	resume = func() {
		for one := make([]byte, 1); ; {
			if _, err := s.Read(one); err != nil {
				s.Close()
				return
			}
			if _, _ = s.Write(one); s.Park(resume) {
				return
			}
		}
	}
	Go(resume)
}

// The clients are thin and brisk by turns, and together dense enough for ticks.
func TestNoInputIsOverlooked(t *testing.T) {
	const clients, rounds = 100, 40
	var all errgroup.Group
	for range clients {
		server, client := pair(t)
		echo(server)
		all.Go(func() error {
			for round := range rounds {
				if round%10 < 6 {
					time.Sleep(2 * briskGap)
				}
				some := []byte("abc")[:1+round%3]
				_, sent := client.Write(some)
				if _, err := io.ReadFull(client, some); err != nil {
					return errors.Join(sent, err)
				}
			}
			_, sent := client.Write([]byte("z"))
			closed := client.CloseWrite()
			rest, err := io.ReadAll(client)
			if string(rest) != "z" {
				t.Errorf("the last byte came back as %q", rest)
			}
			return errors.Join(sent, closed, err)
		})
	}
	must(t, all.Wait())
}
