package auth_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
)

// signedByNode returns the chain of a certificate that a node's key has signed for a name.
func signedByNode(t *testing.T, master auth.Master, name string) []*x509.Certificate {
	return signedBy(t, master, auth.Node, name)
}

func signedBy(t *testing.T, master auth.Master, role auth.Role, name string) []*x509.Certificate {
	file := filepath.Join(master.Server(role), auth.IdentityFile)
	issuer, err := tls.LoadX509KeyPair(file, file)
	must(t, err)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{
		DNSNames: []string{name}, NotBefore: issuer.Leaf.NotBefore, NotAfter: issuer.Leaf.NotAfter, ExtKeyUsage: issuer.Leaf.ExtKeyUsage,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	must(t, err)
	leaf, err := x509.ParseCertificate(der)
	must(t, err)
	return []*x509.Certificate{leaf, issuer.Leaf}
}

// passesFor reports whether a program that trusts ca.crt takes a chain for a host's.
func passesFor(t *testing.T, master auth.Master, chain []*x509.Certificate, host string) bool {
	o := x509.VerifyOptions{DNSName: host, Roots: stockTLS(t, master.Client("admin")).RootCAs, Intermediates: x509.NewCertPool()}
	o.Intermediates.AddCert(chain[1])
	_, err := chain[0].Verify(o)
	return err == nil
}

func TestNoSpellingLetsANodeSignForTheControlStore(t *testing.T) {
	master := authtest.Init(t)
	if own := auth.Node.ServerName(); !passesFor(t, master, signedByNode(t, master, own), own) {
		t.Fatal("a node cannot sign for itself")
	}
	for _, name := range []string{auth.Control.ServerName(), "CONTROL.cascade.internal", "*.cascade.internal", "*.CASCADE.internal"} {
		if passesFor(t, master, signedByNode(t, master, name), auth.Control.ServerName()) {
			t.Errorf("a node's certificate for %s passes for the control store's", name)
		}
	}
}

func TestANodesKeyIsGoodOnlyForItsHostAndUntilItIsRenewed(t *testing.T) {
	bug, master := knownbug.Always(t, "k30-shared-identity", "signed for a stranger's host|lets the old one in"), authtest.Init(t)
	if passesFor(t, master, signedByNode(t, master, "example.com"), "example.com") {
		bug.Error("a node's key signed for a stranger's host")
	}
	old := signedByNode(t, master, auth.Node.ServerName())
	must(t, master.Renew())
	if authtest.Load(t, master.Server(auth.Node)).VerifyServer(old) == nil {
		bug.Error("a node with the renewed identity lets the old one in")
	}
}

func TestAGatewaysKeyPassesForNoNode(t *testing.T) {
	bug, master := knownbug.Always(t, "gateway-key-signs-for-any-host", "passes for a node's host"), authtest.Init(t)
	if host := "node-1.example.com"; passesFor(t, master, signedBy(t, master, auth.Gateway, host), host) {
		bug.Error("a gateway's key passes for a node's host before a stock client")
	}
}
