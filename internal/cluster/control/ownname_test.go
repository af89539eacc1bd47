package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAMemberThatItsNameDoesNotReachFailsItsProbe(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	c := dialLone(t, Options{Endpoints: []string{s.members[1].Listen}})
	var members []MemberInfo
	eventually(t, func() (err error) {
		if members, err = c.Members(t.Context()); err == nil && (len(members) < 3 || members[0].Name == "") {
			err = errors.New("a member has not started")
		}
		return err
	})
	const staleName = "localhost:0" // Nothing can listen there.
	for _, test := range []struct {
		addr  string
		stale []int
		fails bool
	}{
		{staleName, []int{1}, true},
		{staleName, []int{0}, false},
		{staleName, []int{0, 1, 2}, false}, // As through a tunnel.
		{"127.0.0.1:0", []int{1}, false},
	} {
		listed := slices.Clone(members)
		for i := range listed {
			if listed[i].Peer = strings.Replace(listed[i].Peer, "127.0.0.1", "localhost", 1); slices.Contains(test.stale, i) {
				listed[i].Peer, listed[i].Listen = test.addr, test.addr
			}
		}
		eventually(t, func() error {
			if err := c.CheckOwnName(t.Context(), listed); (err != nil) != test.fails {
				return errors.Join(fmt.Errorf("the wrong verdict for %+v", test), err)
			}
			return nil
		})
	}
}
