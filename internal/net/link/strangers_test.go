package link

import (
	"net"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestStrangersWhoHoldHandshakesKeepNobodyOut(t *testing.T) {
	n, master := newTestNet(t), authtest.Init(t)
	n.tuning.helloTimeout = time.Hour
	secure := with(t, master.Server(auth.Node))
	a, b := n.start("a", "", secure, func(o *Options) { o.MaxClients = 1 }), n.start("b", "", secure)
	for range minHandshakes * 3 / 2 {
		c, err := net.Dial("tcp", a.addr)
		must(t, err)
		defer c.Close()
	}
	c, _, err := DialClient(t.Context(), a.addr, ClientOptions{Credentials: authtest.Load(t, master.Client("read-only"))})
	must(t, err)
	defer c.Close()
	exchange(t, b, a, wire.Live)
}
