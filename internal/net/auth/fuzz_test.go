package auth

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// FuzzCredentials replaces one file of a cluster's credentials. A server that loads them has
// a certificate, and each of the operator's steps ends with or without an error.
func FuzzCredentials(f *testing.F) {
	sound := Master(filepath.Join(f.TempDir(), "credentials"))
	if err := sound.InitFor(Reach{Nodes: Hosts{"10.0.0.0/8"}, Gateways: Hosts{"redis.example.com"}}); err != nil {
		f.Fatal(err)
	}
	names := []string{
		"node/" + TrustFile, "node/" + IdentityFile, "node/" + HashesFile, "gateway/" + IdentityFile, "gateway/" + TokenFile,
		"control/" + IdentityFile, authorityDir + "/" + newestFile, authorityDir + "/" + ledgerFile, authorityDir + "/" + previousFile,
	}
	for i, name := range names {
		text, _ := os.ReadFile(sound.path(name)) // There is no previous authority yet.
		f.Add(uint8(i), text)
	}
	f.Add(uint8(0), generation(1).withdrawal())
	f.Fuzz(func(t *testing.T, which uint8, text []byte) {
		m := Master(t.TempDir())
		if err := errors.Join(os.CopyFS(string(m), os.DirFS(string(sound))), os.WriteFile(m.path(names[int(which)%len(names)]), text, 0o600)); err != nil {
			t.Fatal(err)
		}
		for _, role := range []Role{Node, Control, Gateway} {
			if c, err := LoadServer(m.Server(role), role, "", "127.0.0.1:1"); err == nil && len(c.current.Load().identity) == 0 {
				t.Errorf("a %s has loaded credentials without a certificate", role)
			}
		}
		for _, step := range []func() error{m.Withdraw, m.Renew, m.RetireAuthority} {
			_ = step()
		}
	})
}
