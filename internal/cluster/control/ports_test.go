package control

import (
	"errors"
	"os"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/placement"
)

// Raft's messages come back on the connections that a member dials.
func TestAMemberDialsNoPeerWhoseKeyIsWithdrawn(t *testing.T) {
	t.Parallel()
	master := authtest.Init(t)
	configure := func() (*embed.Config, *auth.Credentials) {
		m, dir := newMember(t, placement.Spec{Nodes: 3, Shards: 1}), t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(master.Server(auth.Control))))
		config, err := m.etcdConfig(zap.NewAtomicLevelAt(zap.ErrorLevel))
		must(t, err)
		given := authtest.Load(t, dir)
		release, err := m.protect(t.Context(), config, given)
		must(t, err)
		t.Cleanup(release)
		return config, given
	}
	var peers []*lobby
	for _, step := range []func() error{master.Renew, master.Withdraw, func() error { return errors.Join(master.Renew(), master.Renew()) }, master.Renew} {
		config, given := configure()
		l, err := openLobby(config, given, true)
		must(t, errors.Join(err, step()))
		defer l.close()
		peers = append(peers, l)
	}
	for i, peer := range peers {
		if answers := peers[2].waits(t.Context(), peer.listener.Addr().String()); answers != (i > 0) {
			t.Errorf("the member with the files of step %d is called: %t", i, answers)
		}
	}
}
