package auth

import (
	"crypto/tls"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyACertificateNearItsEndIsExpiring(t *testing.T) {
	m := newMaster(t)
	c := mustLoad(t, m.Server(Node))
	if end := c.Expiring(); !end.IsZero() {
		t.Errorf("a new certificate is expiring on %v", end)
	}
	issuer, err := loadPair(filepath.Join(m.Server(Node), IdentityFile))
	must(t, err)
	template := serverTemplate(Node, nil)
	template.NotAfter = time.Now().Add(24 * time.Hour).Truncate(time.Second)
	old, err := issue(template, &issuer)
	must(t, err)
	c.current.Store(&edition{identity: []tls.Certificate{old}})
	if end := c.Expiring(); !end.Equal(template.NotAfter) {
		t.Errorf("got %v, want %v", end, template.NotAfter)
	}
}
