package control

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestAMemberWithoutAQuorumIsNoStore(t *testing.T) {
	t.Parallel()
	var members []Member
	var peers []string
	for i := range 3 {
		m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
		m.Name = fmt.Sprint("c", i)
		members, peers = append(members, m), append(peers, m.Name+"="+m.PeerListen)
	}
	var stops []func()
	for i := range members {
		members[i].Members = peers
		stops = append(stops, serve(t, members[i]))
	}
	c := dial(t, Options{Endpoints: []string{members[0].Listen}})
	join(t, c, 0, 3)
	watch(t, c)(3)
	await := func(want bool) {
		t.Helper()
		eventually(t, func() error {
			if addrs, cut := c.Unreached(); cut != want || len(addrs) > 0 {
				return fmt.Errorf("cut off: %t, with %v unreached", cut, addrs)
			}
			return nil
		})
	}
	await(false)
	stops[1]()
	stops[2]()
	await(true)
	serve(t, members[1])
	await(false)
}

// The two other members refuse each dial until the store starts, and then take their time over it.
func TestDialsFromBeforeTheStoreStartedAreNoCut(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	var slow atomic.Bool
	slowDials, failDials := context.WithCancel(t.Context())
	defer failDials()
	c := dial(t, Options{Endpoints: []string{m.Listen, "b:1", "c:1"}, Dialer: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == m.Listen {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		} else if slow.Load() {
			<-slowDials.Done()
		}
		return nil, syscall.ECONNREFUSED
	}})
	awaitCut := func(unreached int) {
		t.Helper()
		eventually(t, func() error {
			if addrs, cut := c.Unreached(); !cut || len(addrs) < unreached {
				return fmt.Errorf("cut off: %t, with %v unreached", cut, addrs)
			}
			return nil
		})
	}
	awaitCut(3)
	slow.Store(true)
	serve(t, m)
	join(t, c, 0, 3)
	watch(t, c)(3)
	if _, cut := c.Unreached(); cut {
		t.Error("it has just had a layout from the store, and says that it is cut off")
	}
	failDials()
	awaitCut(2)
}
