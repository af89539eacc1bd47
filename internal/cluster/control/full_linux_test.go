package control

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/placement"
)

// A limit on the size of files stands for the full disk, so the member needs a process of its own.
func TestAMemberOutlastsAFullDisk(t *testing.T) {
	t.Parallel()
	const child = "CASCADE_TEST_MEMBER"
	// The member runs this test anew when its disk is full, and the test's own set-up writes files.
	eventually(t, func() error { return os.WriteFile(filepath.Join(t.TempDir(), "room"), []byte{0}, 0o600) })
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	if given := strings.SplitN(os.Getenv(child), ",", 3); len(given) == 3 {
		m.Listen, m.PeerListen, m.Dir = given[0], given[1], given[2]
		must(t, Serve(t.Context(), m))
	}
	cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), fmt.Sprintf("%s=%s,%s,%s", child, m.Listen, m.PeerListen, m.Dir), "TMPDIR="+t.TempDir())
	var said strings.Builder
	cmd.Stdout, cmd.Stderr = &said, &said
	must(t, cmd.Start())
	ended := make(chan struct{})
	go func() { _ = cmd.Wait(); close(ended) }()
	defer func() { _ = cmd.Process.Kill(); <-ended }()
	c := dial(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 1)

	must(t, unix.Prlimit(cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
	_ = c.write(t.Context(), clientv3.OpPut("k", ""))
	if err := unix.Prlimit(cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil); !errors.Is(err, unix.ESRCH) {
		must(t, err)
	}
	eventually(t, func() error {
		select {
		case <-ended:
			t.Fatalf("the member has exited:\n%s", &said)
		default:
		}
		return c.write(t.Context(), clientv3.OpPut("k", ""))
	})
}
