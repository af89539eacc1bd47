package control

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/cascade-kv/cascade/internal/auth"
	"github.com/cascade-kv/cascade/internal/auth/authtest"
	"github.com/cascade-kv/cascade/internal/placement"
)

func TestANodeLeavesAMemberWhoseAuthorityWasRetired(t *testing.T) {
	t.Parallel()
	master, m := authtest.Init(t), newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	m.Credentials = t.TempDir() // This copy never gets the new files.
	must(t, os.CopyFS(m.Credentials, os.DirFS(master.Server(auth.Control))))
	serve(t, m)
	given := authtest.Load(t, master.Server(auth.Node))
	background(t, func(ctx context.Context) { given.Watch(ctx, quiet) })
	c := dial(t, Options{Endpoints: []string{m.Listen}, Credentials: given})
	join(t, c, 0, 1)
	must(t, errors.Join(master.AddAuthority(), master.Renew(), master.RetireAuthority()))
	eventually(t, func() error {
		if _, err := c.Cluster(t.Context()); err == nil {
			return errors.New("the member still answers")
		}
		return nil
	})
}
