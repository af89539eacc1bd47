package auth

import (
	"crypto/x509"
	"os"
	"testing"
)

func TestAGatewaysCertificateIsNoServers(t *testing.T) {
	m := newMaster(t)
	gateway, err := LoadServer(m.Server(Gateway), Gateway, "")
	must(t, err)
	node, err := LoadServer(m.Server(Node), Node, "")
	must(t, err)
	var chain []*x509.Certificate
	for _, der := range gateway.current.Load().identity[0].Certificate {
		certificate, err := x509.ParseCertificate(der)
		must(t, err)
		chain = append(chain, certificate)
	}
	if must(t, node.VerifyDialled(chain)); node.VerifyServer(chain) == nil {
		t.Error("a node took a gateway for one of the servers")
	}
	if access := node.Check(gateway.Token()); access != ReadWrite {
		t.Errorf("its token is %v", access)
	}
	for folder, role := range map[Role]Role{Gateway: Node, Node: Gateway, Control: Gateway} {
		if _, err := LoadServer(m.Server(folder), role, ""); err == nil {
			t.Errorf("a %s took the folder %s", role, folder)
		}
	}
}

func TestRenewingGivesGatewaysWhatTheyLack(t *testing.T) {
	m, tokens := newMaster(t), map[string]bool{}
	for _, harm := range []func() error{
		func() error { return nil },
		func() error { return nil },
		func() error { return os.RemoveAll(m.Server(Gateway)) },
		func() error { return m.RevokeToken(gatewayToken) },
	} {
		must(t, harm())
		must(t, m.Renew())
		gateway, err := LoadServer(m.Server(Gateway), Gateway, "")
		must(t, err)
		node, err := LoadServer(m.Server(Node), Node, "")
		must(t, err)
		tokens[gateway.Token()] = true
		for token := range tokens {
			if valid := node.Check(token) != None; valid != (token == gateway.Token()) {
				t.Errorf("with %d tokens so far, one is valid: %t", len(tokens), valid)
			}
		}
	}
	if len(tokens) != 3 {
		t.Errorf("the gateways had %d tokens", len(tokens))
	}
}
