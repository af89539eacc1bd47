package auth_test

import (
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

// A low limit on open files stands in for a larger crowd.
func TestStrangersGiveWayOnTheControlStoresPort(t *testing.T) {
	const openFiles = 256
	c := start(t, devcluster.Options{Secure: true})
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
		t.Errorf("silent connections keep a node out: %v", err)
	}
}

func TestStrangersGiveWayOnTheControlStoresPeerPort(t *testing.T) {
	const openFiles = 256
	c := start(t, devcluster.Options{Secure: true})
	must(t, unix.Prlimit(c.Controls[0].PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: openFiles, Max: openFiles}, nil))
	for range openFiles {
		silent, err := net.DialTimeout("tcp", peerAddr(c), patience)
		must(t, err)
		defer silent.Close()
	}
	member := authtest.Load(t, c.Master.Server(auth.Control))
	if response, _, err := fetch(t, member.DialTLS(auth.Control), "GET", "https://"+peerAddr(c)+"/version"); response.StatusCode != http.StatusOK {
		t.Errorf("silent connections keep a member out: %v", err)
	}
	must(t, askStore(t, c, c.Master.Server(auth.Node)))
}
