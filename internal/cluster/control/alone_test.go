package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestAnEmptiedMemberThatListsOnlyItselfFoundsNoSecondStore(t *testing.T) {
	t.Parallel()
	members, peers := make([]Member, 3), []string(nil)
	for i := range members {
		members[i] = newMember(t, placement.Spec{Nodes: 3, Shards: 1})
		members[i].Name = fmt.Sprint("c", i)
		peers = append(peers, members[i].Name+"="+members[i].PeerListen)
	}
	var stops []func()
	for _, m := range members {
		m.Members = peers
		stops = append(stops, serve(t, m))
	}
	c := dial(t, Options{Endpoints: []string{members[1].Listen, members[2].Listen}})
	join(t, c, 0, 0)
	stops[0]()

	emptied := members[0]
	emptied.Dir = t.TempDir()
	for range 2 { // A supervisor starts it again.
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		err := Serve(ctx, emptied)
		if cancel(); !errors.Is(err, errNotAlone) {
			t.Fatalf("got %v", err)
		}
	}
	emptied.Members = peers
	serve(t, emptied)
	eventually(t, func() error {
		listed, err := c.Probe(t.Context())
		if err == nil && (len(listed) != len(members) || slices.ContainsFunc(listed, func(m MemberInfo) bool { return !m.Answers })) {
			err = fmt.Errorf("the members are %+v", listed)
		}
		return err
	})
}
