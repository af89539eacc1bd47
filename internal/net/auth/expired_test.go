package auth_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/net/link"
)

// expireAt signs a role's certificate again, with another end.
func expireAt(t *testing.T, master auth.Master, role auth.Role, end time.Time) {
	file, signer := filepath.Join(master.Server(role), auth.IdentityFile), filepath.Join(string(master), "authority", "newest.pem")
	authority, err := tls.LoadX509KeyPair(signer, signer)
	must(t, err)
	text, err := os.ReadFile(file)
	must(t, err)
	block, key := pem.Decode(text)
	template, err := x509.ParseCertificate(block.Bytes)
	must(t, err)
	template.NotAfter = end
	block.Bytes, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, template.PublicKey, authority.PrivateKey)
	must(t, err)
	must(t, os.WriteFile(file, append(pem.EncodeToMemory(block), key...), 0o600))
}

func TestARenewalRevivesAClusterWhoseCertificatesHaveExpired(t *testing.T) {
	c := start(t, devcluster.Options{Secure: true, Controls: 3})
	end := time.Now().Add(15 * time.Second)
	expireAt(t, c.Master, auth.Node, end)
	expireAt(t, c.Master, auth.Control, end)
	expired := authtest.Load(t, copyOf(t, c.Master.Server(auth.Node)))
	for _, p := range c.Processes() {
		eventually(t, p.Name+" warns", func() bool { return logged(p, "the certificate expires") > 0 })
	}
	early, _, err := link.DialClient(t.Context(), c.Addr(), link.ClientOptions{Credentials: expired}) // The node remembers it as good.
	must(t, err)
	early.Close()
	time.Sleep(time.Until(end) + time.Second)
	_, err = cascade.Dial(t.Context(), c.Addr(), cascade.Options{Credentials: c.ClientCredentials()})
	expect(t, "a client", err, "expired")
	expect(t, "a node's start", run(t, "node", "--dir", t.TempDir(), "--credentials", c.Master.Server(auth.Node)), "cascade cert renew")

	must(t, c.Master.Renew())
	devclustertest.WaitReady(t, c)
	eventually(t, "the store answers", func() bool { return askStore(t, c, c.Credentials.Dir()) == nil })
	_, _, err = link.DialClient(t.Context(), c.Addr(), link.ClientOptions{Credentials: expired})
	expect(t, "the expired key at a node", err, "NOAUTH")
	_, _, err = fetch(t, expired.DialTLS(auth.Control), "GET", "https://"+c.ControlAddrs[0]+"/version")
	expect(t, "the expired key at the store", err, "")
	client := dial(t, c, c.ClientCredentials())
	at, err := client.Locate(t.Context(), client.ShardOf("counter"))
	must(t, err)
	c.Node(at.Primary).Kill()
	keepWriting(t, client)()
}
