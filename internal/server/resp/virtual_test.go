// Go 1.26 can crash if timers of virtual time fire on several threads under the race detector.
// See journal/fair-runs.md.
//go:build !race

package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/memnet"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

// serveVirtually is serve for the virtual time of testing/synctest. opts must have no Fetcher,
// since the pool of fetches would pass their timers on to tests in real time.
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
