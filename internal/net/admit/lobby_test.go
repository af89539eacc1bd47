package admit

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type visitor struct {
	net.Conn
	from   string
	closed atomic.Bool
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(v.from)} }

func (v *visitor) Close() error {
	v.closed.Store(true)
	return nil
}

func TestWhoGivesWayInAFullLobby(t *testing.T) {
	const size = 64
	for name, c := range map[string]struct {
		from    func(i byte) string
		trusted bool
		wait    time.Duration
	}{
		"one machine":          {from: func(byte) string { return "192.0.2.1" }},
		"one IPv6 network":     {from: func(i byte) string { return net.IP{0: 0x20, 1: 1, 2: 0xd, 3: 0xb8, 15: i}.String() }},
		"a machine of clients": {from: func(byte) string { return "192.0.2.1" }, trusted: true, wait: LobbyGrace},
		"many machines":        {from: func(i byte) string { return net.IPv4(192, 0, 2, i/2).String() }, wait: LobbyGrace},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				lobby := NewLobby(size)
				enter := func(from string) *visitor {
					v := &visitor{from: from}
					lobby.Enter(t.Context(), v)
					time.Sleep(time.Nanosecond)
					return v
				}
				member, first := enter("198.51.100.1"), enter(c.from(0))
				lobby.Leave(enter(c.from(0)), c.trusted)
				for i := range byte(size - 2) {
					enter(c.from(i + 1))
				}
				began := time.Now()
				enter("198.51.100.2")
				if waited := time.Since(began).Round(time.Millisecond); waited != c.wait || member.closed.Load() || !first.closed.Load() {
					t.Errorf("waited %v; closed the member: %v; closed the crowd's oldest: %v", waited, member.closed.Load(), first.closed.Load())
				}
			})
		})
	}
}
