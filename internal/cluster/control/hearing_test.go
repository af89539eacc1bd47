package control

import (
	"fmt"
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
