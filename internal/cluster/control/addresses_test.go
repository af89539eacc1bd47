package control

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestAClientFollowsMembersThatMoveInTurn(t *testing.T) {
	t.Parallel()
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	for i := range s.members {
		eventually(t, func() error { _, err := c.Members(t.Context()); return err })
		s.stop(i)
		s.members[i].Listen = devclustertest.FreeAddr(t)
		s.start(i)
		s.awaitWhole()
	}
	if _, err := c.Members(t.Context()); err != nil {
		t.Errorf("the client has lost the store: %v", err)
	}
}
