package auth_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net"
	"os"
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
		Subject: pkix.Name{SerialNumber: "1000"}, // Where the authority puts a key's generation.
	}
	if ip := net.ParseIP(name); ip != nil {
		template.DNSNames, template.IPAddresses = nil, []net.IP{ip}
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

func TestKeysThatWereMadeWithoutHostsSignForNoStranger(t *testing.T) {
	bug, master := knownbug.Limit(t, "keys-without-hosts", "signed for a stranger's host"), authtest.Init(t)
	for _, role := range []auth.Role{auth.Node, auth.Gateway} {
		if passesFor(t, master, signedBy(t, master, role, "example.com"), "example.com") {
			bug.Errorf("a %s's key signed for a stranger's host", role)
		}
	}
}

func TestAKeySignsOnlyForItsRolesHosts(t *testing.T) {
	reach := auth.Reach{Nodes: auth.Hosts{"Nodes.example.com", "10.0.1.0/24", "2001:db8::/64"}, Gateways: auth.Hosts{"gateway.example.com", "10.0.2.7"}}
	fresh, renewed := auth.Master(t.TempDir()), authtest.Init(t)
	must(t, errors.Join(fresh.InitFor(reach), renewed.RenewFor(reach), renewed.Renew(), os.RemoveAll(renewed.Server(auth.Gateway)), renewed.AddGateways()))
	for host, owner := range map[string]auth.Role{
		"n1.nodes.example.com": auth.Node, "10.0.1.9": auth.Node, "2001:db8::7": auth.Node, "gateway.example.com": auth.Gateway, "10.0.2.7": auth.Gateway,
		"example.com": "", "badnodes.example.com": "", "10.0.2.8": "", "2001:db9::7": "",
	} {
		for _, master := range []auth.Master{fresh, renewed} {
			for _, role := range []auth.Role{auth.Node, auth.Gateway} {
				if passes := passesFor(t, master, signedBy(t, master, role, host), host); passes != (role == owner) {
					t.Errorf("a %s's key passes for %s: %t", role, host, passes)
				}
			}
		}
	}
}

func TestAWithdrawnKeyCannotClaimALaterGeneration(t *testing.T) {
	master := authtest.Init(t)
	for range 2 {
		old := signedByNode(t, master, auth.Node.ServerName())
		expect(t, "a withdrawal without a renewal", master.Withdraw(), "cert renew")
		must(t, master.Renew())
		must(t, authtest.Load(t, master.Server(auth.Node)).VerifyServer(old)) // Others still use it while the new one is copied.
		must(t, master.Withdraw())
		node := authtest.Load(t, master.Server(auth.Node))
		expect(t, "the old key", node.VerifyServer(old), "withdrawn")
		must(t, node.VerifyServer(signedByNode(t, master, auth.Node.ServerName())))
		if name := node.MemberName(); passesFor(t, master, signedByNode(t, master, name), name) {
			t.Errorf("a node's key signed for %s", name)
		}
	}
}

// A stock client of etcd shows the file as it is, and signs nothing with it.
func TestTheStoresClientPortTakesANodesIdentityAsItIs(t *testing.T) {
	master := authtest.Init(t)
	member := authtest.Load(t, master.Server(auth.Control))
	for _, role := range []auth.Role{auth.Node, auth.Gateway} {
		shown := tls.ConnectionState{PeerCertificates: signedBy(t, master, role, "localhost")[1:]}
		for _, port := range []auth.Role{auth.Node, auth.Control} {
			if err := member.StoreTLS(port).VerifyConnection(shown); (err == nil) != (role == auth.Node && port == auth.Node) {
				t.Errorf("the identity of a %s on the port for a %s: %v", role, port, err)
			}
		}
	}
}
