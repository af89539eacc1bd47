package link

import (
	"bytes"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestALazyLaneWaitsForAPull(t *testing.T) {
	for name, option := range map[string]func(*Options){"plain": func(*Options) {}, "secure": with(t, authtest.Init(t).Server(auth.Node))} {
		t.Run(name, func(t *testing.T) {
			n := newTestNet(t)
			a, b := n.start("a", "east", option), n.start("b", "east", option)
			exchange(t, a, b, wire.Live)
			expect := func(want []byte) {
				t.Helper()
				if got := next(t, b.frames); !bytes.Equal(got, want) {
					t.Fatalf("got %.20q, want %.20q", got, want)
				}
			}

			b.ReadLazily("a")
			expectNone(t, b.frames) // Its goroutine is asleep again.
			a.Send("b", wire.Live, []byte("pulled"))
			expectNone(t, b.frames)
			b.Pull()
			expect([]byte("pulled"))

			large := numbered(1, 4*lazyBytes)
			a.Send("b", wire.Live, large)
			eventually(t, "the large frame's end is pulled", func() bool { b.Pull(); return len(b.frames) > 0 })
			expect(large)

			a.Send("b", wire.Live, []byte("woken"))
			b.ReadLazily("")
			expect([]byte("woken"))

			b.ReadLazily("a")
			a.Close()
			if down := next(t, b.downs); down != "a" {
				t.Fatalf("%s was reported down", down)
			}
		})
	}
}

// The feed here always has another frame by the time that one is handled.
func TestAPullReturnsThoughTheFeedGoesOn(t *testing.T) {
	const frames = 1000
	n, last := newTestNet(t), make(chan struct{})
	a := n.start("a", "east")
	var handled atomic.Int32
	var returned atomic.Bool
	b := n.start("b", "east", func(o *Options) {
		deliver := o.Deliver
		o.Deliver = func(from shard.NodeID, batch [][]byte) {
			switch {
			case string(batch[0]) != "more":
				deliver(from, batch)
			case handled.Add(1) < frames:
				a.Send("b", wire.Live, []byte("more"))
			default:
				defer close(last)
				eventually(t, "the pull returned before the feed ended", returned.Load)
			}
		}
	})
	exchange(t, a, b, wire.Live)
	b.ReadLazily("a")
	expectNone(t, b.frames)
	a.Send("b", wire.Live, []byte("more"))
	eventually(t, "the first frame is pulled", func() bool { b.Pull(); return handled.Load() > 0 })
	returned.Store(true)
	b.ReadLazily("")
	<-last
}
