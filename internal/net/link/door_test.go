package link

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// withAndWithoutTLS gives the folders of the nodes and of a client, which are empty in an open cluster.
func withAndWithoutTLS(t *testing.T, test func(t *testing.T, nodes, client string)) {
	t.Parallel()
	master := authtest.Init(t)
	t.Run("open", func(t *testing.T) { t.Parallel(); test(t, "", "") })
	t.Run("secure", func(t *testing.T) { t.Parallel(); test(t, master.Server(auth.Node), master.Client("read-only")) })
}

// queuer is a client that waits in a line.
type queuer struct {
	notices chan Notice
	welcome chan Welcome
	failed  chan error
	leave   context.CancelFunc
}

func queue(t *testing.T, addr string, o ClientOptions) queuer {
	ctx, leave := context.WithCancel(t.Context())
	q := queuer{make(chan Notice, 100), make(chan Welcome, 1), make(chan error, 1), leave}
	o.InLine = func(notice Notice) { q.notices <- notice }
	go func() {
		c, welcome, err := DialClient(ctx, addr, o)
		if err != nil {
			q.failed <- err
			return
		}
		defer c.Close()
		if err = c.Send([]byte("echo")); err == nil {
			_, err = c.ReadFrame()
		}
		if err != nil {
			q.failed <- err
			return
		}
		q.welcome <- welcome
	}()
	return q
}

func openPort(t *testing.T) (*Door, string) {
	l := listen(t)
	d := NewDoor(l, 1, slog.New(slog.DiscardHandler))
	t.Cleanup(func() { d.Close() })
	return d, l.Addr().String()
}

func TestAClientWaitsInLineForANodeThatHasYetToStart(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, nodes, client string) {
		door, addr := openPort(t)
		q := queue(t, addr, ClientOptions{Credentials: authtest.Load(t, client), Silence: NoticeEvery * 3 / 2})
		for range 3 { // That outlasts its limit on silence.
			if notice := next(t, q.notices); notice != Closed {
				t.Fatalf("got notice %d", notice)
			}
		}
		started := clock.Now()
		newTestNet(t).start("a", "", with(t, nodes), func(o *Options) { o.Door = door })
		if welcome := next(t, q.welcome); welcome.Asked < started || welcome.Clock < welcome.Asked {
			t.Errorf("the node started at %d, and its clock read %d when asked at %d", started, welcome.Clock, welcome.Asked)
		}
	})
}

func TestPeersGoPastALineThatStandsStill(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, nodes, client string) {
		n := newTestNet(t)
		stuck, move := context.WithCancel(t.Context())
		defer move()
		asked := make(chan struct{}, 100)
		a := n.start("a", "", with(t, nodes), func(o *Options) {
			o.Handshakes = admit.NewHandshakes(func() bool { asked <- struct{}{}; <-stuck.Done(); return false })
		})
		q := queue(t, a.addr, ClientOptions{Credentials: authtest.Load(t, client), Silence: time.Hour})
		next(t, asked)
		exchange(t, n.start("b", "", with(t, nodes)), a, wire.Live)
		expectNone(t, q.welcome)
		move()
		next(t, q.welcome)
	})
}

// A notice would break its handshake.
func TestAnOlderClientGetsNoNotice(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, nodes, client string) {
		door, addr := openPort(t)
		o, greeted := ClientOptions{Credentials: authtest.Load(t, client), Silence: time.Hour}, make(chan error, 1)
		go func() {
			c, _, err := DialClient(t.Context(), addr, o)
			if err == nil {
				c.Close()
			}
			greeted <- err
		}()
		next(t, queue(t, addr, o).notices)
		expectNone(t, greeted)
		newTestNet(t).start("a", "", with(t, nodes), func(o *Options) { o.Door = door })
		must(t, next(t, greeted))
	})
}

func TestThoseWhoLeaveTheLineUseUpNoTurnAndNoPlace(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, nodes, client string) {
		door, addr := openPort(t)
		o := ClientOptions{Credentials: authtest.Load(t, client)}
		for range door.line.room {
			q := queue(t, addr, o)
			next(t, q.notices)
			q.leave()
			_ = next(t, q.failed)
		}
		eventually(t, "the line is empty", door.line.empty)
		q := queue(t, addr, o)
		next(t, q.notices)
		var turns atomic.Int32
		newTestNet(t).start("a", "", with(t, nodes), func(o *Options) {
			o.Door, o.Handshakes = door, admit.NewHandshakes(func() bool { turns.Add(1); return false })
		})
		if next(t, q.welcome); int(turns.Load()) >= door.line.room/2 {
			t.Errorf("%d turns were taken for one client", turns.Load())
		}
	})
}

func TestANodeThatHasJustStartedTurnsAwayOnlyThoseWhoWaitElsewhere(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, nodes, client string) {
		door, addr := openPort(t)
		o := ClientOptions{Credentials: authtest.Load(t, client), Spare: true}
		q := queue(t, addr, o)
		if notice := next(t, q.notices); notice != Closed || next(t, q.failed) == nil || !door.line.empty() {
			t.Errorf("it got notice %d, or a place", notice)
		}
		began := time.Now()
		newTestNet(t).start("a", "", with(t, nodes), func(o *Options) {
			o.Door, o.Handshakes = door, admit.NewHandshakes(func() bool { return false })
		})
		next(t, queue(t, addr, ClientOptions{Credentials: o.Credentials}).welcome)
		eventually(t, "a spare dial gets in", func() bool {
			time.Sleep(100 * time.Millisecond)
			q := queue(t, addr, o)
			select {
			case <-q.welcome:
				return true
			case err := <-q.failed:
				return err == nil
			}
		})
		if took := time.Since(began); took < time.Second {
			t.Errorf("it got in after %v", took)
		}
	})
}

func TestAClientPastAFullLineIsStillServed(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, nodes, client string) {
		door, addr := openPort(t)
		o := ClientOptions{Credentials: authtest.Load(t, client), Silence: patience}
		for range door.line.room {
			next(t, queue(t, addr, o).notices)
		}
		past := queue(t, addr, o)
		expectNone(t, past.notices)
		newTestNet(t).start("a", "", with(t, nodes), func(o *Options) { o.Door = door })
		next(t, past.welcome)
	})
}

func TestADialEndsWhenItsNoticesDo(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, _, client string) {
		stranger := listen(t)
		q := queue(t, stranger.Addr().String(), ClientOptions{Credentials: authtest.Load(t, client), Silence: time.Hour})
		c, err := stranger.Accept()
		must(t, err)
		defer c.Close()
		_, err = c.Write([]byte{byte(Moving)})
		must(t, err)
		if next(t, q.notices); !errors.Is(next(t, q.failed), context.DeadlineExceeded) {
			t.Error("the dial did not time out")
		}
	})
}

func TestARedisCommandIsNeverTakenForAnOfferToWait(t *testing.T) {
	door, addr := openPort(t)
	c, err := net.Dial("tcp", addr)
	must(t, err)
	defer c.Close()
	command := "*1\r\n$29\r\n" + patientProtocol + patientField + "\r\n"
	_, err = io.WriteString(c, command)
	must(t, err)
	guests := NewGuests(c.RemoteAddr())
	newTestNet(t).start("a", "", func(o *Options) { o.Door, o.Redis = door, guests })
	guest, err := guests.Accept()
	must(t, err)
	defer guest.Close()
	got := make([]byte, len(command))
	if _, err := io.ReadFull(guest, got); err != nil || string(got) != command || offers(got, patientProtocol, patientField) {
		t.Errorf("got %q, %v", got, err)
	}
}

// A machine with many processors gives turns faster than far clients can finish their handshakes.
func TestTheLineDrivesNoClientOutOfTheLobby(t *testing.T) {
	door, addr := openPort(t)
	for range door.line.room {
		next(t, queue(t, addr, ClientOptions{Silence: patience}).notices)
	}
	var served atomic.Int32
	began, overfull := time.Now(), make(chan time.Duration, 1)
	go door.open(func(net.Conn, turn) {
		if int(served.Add(1)) == door.line.room {
			overfull <- time.Since(began)
		}
	}, nil)
	if took := next(t, overfull); took < admit.LobbyGrace {
		t.Errorf("the line filled the lobby in %v, although no handshake had ended", took)
	}
}
