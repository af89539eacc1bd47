package auth

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestAChainThatWasGoodIsNotBelievedPastItsEnd(t *testing.T) {
	node, err := LoadServer(newMaster(t).Server(Node), Node, "")
	must(t, err)
	e := node.current.Load()
	var chain []*x509.Certificate
	for _, der := range e.identity[0].Certificate {
		certificate, err := x509.ParseCertificate(der)
		must(t, err)
		chain = append(chain, certificate)
	}
	must(t, e.verify(chain, time.Now()))
	if e.verify(chain, chain[len(chain)-1].NotAfter.Add(time.Second)) == nil {
		t.Error("it outlived its issuer")
	}
}
