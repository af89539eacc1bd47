package link

import (
	"bytes"
	"testing"

	"github.com/cascade-kv/cascade/internal/auth"
	"github.com/cascade-kv/cascade/internal/auth/authtest"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAHushedLaneWaitsForAPull(t *testing.T) {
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

			b.Hush("a")
			expectNone(t, b.frames) // Its goroutine is asleep again.
			a.Send("b", wire.Live, []byte("pulled"))
			expectNone(t, b.frames)
			b.Pull()
			expect([]byte("pulled"))

			large := numbered(1, 4*hushedBytes)
			a.Send("b", wire.Live, large)
			eventually(t, "the large frame's end is pulled", func() bool { b.Pull(); return len(b.frames) > 0 })
			expect(large)

			a.Send("b", wire.Live, []byte("woken"))
			b.Hush("")
			expect([]byte("woken"))

			b.Hush("a")
			a.Close()
			if down := next(t, b.downs); down != "a" {
				t.Fatalf("%s was reported down", down)
			}
		})
	}
}
