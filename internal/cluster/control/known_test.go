package control

import (
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestThePlannerRelievesAFullEtcdThatItShares(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "shared-etcd-fills", "the store stays full")
	c, _ := smallOutside(t)
	eventually(t, func() error { return c.write(t.Context(), clientv3.OpPut("/another-program", "")) })
	fill(t, c)
	now, err := c.pool.commit(t.Context(), currentRead)
	must(t, err)
	if err := c.relieve(t.Context(), &ownHistory{client: c, log: quiet}, now.Header.Revision); errors.Is(err, errShared) {
		bug.Errorf("the store stays full: %v", err)
	} else {
		must(t, err)
	}
}
