package auth_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
)

// A low limit on open files stands in for a larger crowd.
func TestStrangersGiveWayOnTheControlStoresPort(t *testing.T) {
	const openFiles = 256
	c := start(t, devcluster.Options{Secure: true})
	bug := knownbug.Sometimes(t, "strangers-hold-the-control-ports", "silent connections keep a node out")
	must(t, askStore(t, c, c.Master.Server(auth.Node)))
	for i, member := range c.Controls {
		must(t, unix.Prlimit(member.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: openFiles, Max: openFiles}, nil))
		defer member.Kill()
		for range openFiles {
			if silent, err := net.DialTimeout("tcp", c.ControlAddrs[i], patience); err == nil {
				defer silent.Close()
			}
		}
	}
	if err := askStore(t, c, c.Master.Server(auth.Node)); err != nil {
		bug.Errorf("silent connections keep a node out: %v", err)
	}
}
