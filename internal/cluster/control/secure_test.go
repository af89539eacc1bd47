package control

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/server/v3/embed"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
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
	c := dialLone(t, Options{Endpoints: []string{m.Listen}, Credentials: given})
	join(t, c, 0, 1)
	must(t, errors.Join(master.AddAuthority(), master.Renew(), master.RetireAuthority()))
	eventually(t, func() error {
		if _, err := c.Cluster(t.Context()); err == nil {
			return errors.New("the member still answers")
		}
		return nil
	})
}

func TestAMemberKeepsItsLastGoodCredentials(t *testing.T) {
	t.Parallel()
	master, s := authtest.Init(t), planTrio(t)
	m := s.members[0]
	m.Credentials = t.TempDir()
	must(t, os.CopyFS(m.Credentials, os.DirFS(master.Server(auth.Control))))
	copyTrust := func() { // With a byte order mark, and a block that is no certificate.
		trust, err := os.ReadFile(filepath.Join(master.Server(auth.Control), auth.TrustFile))
		must(t, err)
		text := "\ufeff" + string(trust) + "-----BEGIN CERTIFICATE-----\nAAAA\n-----END CERTIFICATE-----\n"
		must(t, os.WriteFile(filepath.Join(m.Credentials, auth.TrustFile), []byte(text), 0o600))
	}
	connect := func() {
		t.Helper()
		register(t, dialLone(t, Options{Endpoints: []string{m.Listen}, Credentials: authtest.Load(t, master.Server(auth.Node))}), 0, 1)
	}
	copyTrust()
	serve(t, m)
	connect()
	must(t, os.Truncate(filepath.Join(m.Credentials, auth.IdentityFile), 100))
	s.awaitLog(0, "the last good ones stay in use")
	connect()
	must(t, master.AddAuthority())
	copyTrust()
	s.awaitLog(0, "restarting the control store")
	connect()

	// Only a member that has adopted its renewed certificate is still trusted.
	must(t, errors.Join(master.Renew(), master.RetireAuthority()))
	identity, err := os.ReadFile(filepath.Join(master.Server(auth.Control), auth.IdentityFile))
	must(t, errors.Join(err, os.WriteFile(filepath.Join(m.Credentials, auth.IdentityFile), identity, 0o600)))
	connect()
}

func TestAnOpenMemberStartsAfterAPowerLossEmptiedItsCertificate(t *testing.T) {
	t.Parallel()
	m := newMember(t, placement.Spec{Nodes: 3, Shards: 1})
	m.adjust = skipFsync
	stop, c := serve(t, m), dialLone(t, Options{Endpoints: []string{m.Listen}})
	join(t, c, 0, 3)
	watch(t, c)(3)
	stop()
	for _, name := range []string{"cert.pem", "key.pem"} {
		must(t, os.Truncate(filepath.Join(m.Dir, selfSignedDir, "peer", name), 0))
	}
	serve(t, m)
	readAll(t, c, 1)
}

// A renewal between etcd's two reads of the identity ends its client port. That moment
// cannot be aimed at, so the test closes the port.
func TestAMemberSurvivesARenewalWhileItStarts(t *testing.T) {
	t.Parallel()
	master, s := authtest.Init(t), planTrio(t)
	m, starts, ended := s.members[0], make(chan *embed.Etcd, 2), make(chan error, 1)
	m.Credentials, m.started = master.Server(auth.Control), func(etcd *embed.Etcd) { starts <- etcd }
	background(t, func(ctx context.Context) { ended <- Serve(ctx, m) })
	connect := func() {
		t.Helper()
		register(t, dialLone(t, Options{Endpoints: []string{m.Listen}, Credentials: authtest.Load(t, master.Server(auth.Node))}), 0, 1)
	}
	connect()
	must(t, master.Renew())
	s.awaitLog(0, "adopted new credentials")
	must(t, (<-starts).Clients[0].Close())
	select {
	case err := <-ended:
		t.Fatalf("the member ended: %v", err)
	case second := <-starts:
		connect()
		must(t, second.Clients[0].Close())
	}
	if err := <-ended; !errors.Is(err, errEtcdFailed) {
		t.Errorf("a failure without a renewal gave %v", err)
	}
}

func TestAMemberStartsAfterAKillLeftEtcdsProbe(t *testing.T) {
	t.Parallel()
	m := planTrio(t).members[0]
	must(t, os.WriteFile(filepath.Join(m.Dir, ".touch"), nil, 0o600))
	must(t, m.checkDir())
	serve(t, m)
	register(t, dialLone(t, Options{Endpoints: []string{m.Listen}}), 0, 1)
}
