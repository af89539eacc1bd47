// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package resp

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/memnet"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

// serveVirtually is serve for the virtual time of testing/synctest.
func (f *fakeCluster) serveVirtually(t testing.TB, opts Options) (s *Server, connect func() *client) {
	network := new(memnet.Network)
	listener := network.Listen(t)
	return f.serveOn(t, listener, opts), func() *client {
		socket, err := network.Connect(t.Context(), listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		return clientOn(t, socket)
	}
}

func TestTheSlowLogHasExactlyTheTimeThatAWriteTook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commit = 3 * time.Second
		f := newFake()
		s, connect := f.serveVirtually(t, Options{})
		c := connect()
		c.play("SET quick v => +OK")
		f.locked(func() {
			f.intercept = func(*wire.Request) *wire.Refusal {
				time.Sleep(commit)
				return nil
			}
		})
		c.play("SET slow v => +OK")
		synctest.Wait()
		logged := s.slow.shownTo(&login{access: auth.Admin})
		if len(logged) != 1 || logged[0].took != commit {
			t.Errorf("the slow log has %+v", logged)
		}
	})
}

// Each client alone could keep a stop waiting for longer.
func TestAStopEndsByItsDeadline(t *testing.T) {
	large := "SET large " + strings.Repeat("v", 50_000) + "\r\n"
	for name, act := range map[string]func(c *client) error{
		"it keeps sending": func(c *client) error {
			_, err := io.WriteString(c.Conn, "SET a "+strings.Repeat("v", packetBytes)+"\r\n")
			return err
		},
		"it keeps reading": func(c *client) error {
			_, err := io.CopyN(io.Discard, c.Conn, 100_000)
			return err
		},
		"it does neither": func(*client) error { return nil },
	} {
		for _, left := range []time.Duration{StopTime, StopTime - 2*time.Second} {
			t.Run(fmt.Sprint(name, ", with ", left), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s, connect := newFake().serveVirtually(t, Options{Timeout: time.Minute})
					c := connect()
					c.send(large + strings.Repeat("GET large\r\n", 1000))
					synctest.Wait()
					var acting sync.WaitGroup
					defer acting.Wait()
					deadline := time.Now().Add(left)
					acting.Go(func() {
						for time.Now().Before(deadline.Add(StopTime)) && act(c) == nil {
							time.Sleep(quietTime)
						}
					})
					s.CloseBy(deadline)
					if over := time.Since(deadline); over > 0 {
						t.Errorf("the stop ended %v late", over)
					}
				})
			})
		}
	}
}
