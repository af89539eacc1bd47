package tree

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
)

type slowState struct {
	replica.State
	behind bool
}

func (s *slowState) Backlogged() bool { return s.behind }

func TestAQuietCopyHasItsGraceAgainOnceTheDiskHasCaughtUp(t *testing.T) {
	const copies, grace = 2, backlogGrace / 2
	disk, node := new(slowState), &Node{copies: copies}
	host := new(replica.Host)
	host.State = disk
	quiet, hot := &Branch{host: host, node: node}, &Branch{host: host, node: node}
	for i, step := range []struct {
		behind bool
		fed    *Branch
		bytes  int
		taken  bool
	}{
		{true, quiet, grace, true},
		{false, hot, grace, true},
		{true, quiet, 1, true},
		{true, quiet, grace, false},
	} {
		host.Now, disk.behind = host.Now.Add(time.Second), step.behind
		if step.fed.hasRoom(step.bytes) != step.taken {
			t.Errorf("whether feed %d is taken: %v", i, !step.taken)
		}
	}
}
