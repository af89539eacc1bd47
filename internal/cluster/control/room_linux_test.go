package control

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestAMemberHoldsDiskSpaceForItsNextWrites(t *testing.T) {
	t.Parallel()
	if err := allocate(filepath.Join(t.TempDir(), "probe"), 1); errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this file system cannot hold space")
	}
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	serve(t, m)
	c := dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 1)
	holdsRoomBeyond := func(size int64) {
		t.Helper()
		eventually(t, func() error {
			var db unix.Stat_t
			must(t, unix.Stat(m.database(), &db))
			if held := db.Blocks * 512; db.Size < size || held < db.Size+roomAhead {
				return fmt.Errorf("a database of %d bytes holds %d", db.Size, held)
			}
			return nil
		})
	}
	holdsRoomBeyond(0)
	const value = 1 << 20
	must(t, c.write(t.Context(), clientv3.OpPut("k", strings.Repeat("x", value))))
	holdsRoomBeyond(value)
}
