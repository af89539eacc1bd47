package auth

import (
	"os"
	"path/filepath"
	"testing"
)

// spoilers make a file unusable.
var spoilers = map[string]func(path string) error{
	"missing":    os.Remove,
	"garbled":    func(path string) error { return os.WriteFile(path, []byte("half a file"), 0o600) },
	"unreadable": func(path string) error { _ = os.Remove(path); return os.Mkdir(path, 0o700) },
}

func TestARevocationDoesNotWaitForAnotherFile(t *testing.T) {
	for how, spoil := range spoilers {
		for _, name := range []string{TrustFile, IdentityFile} {
			m := newMaster(t)
			node, err := LoadServer(m.Server(Node), Node, "")
			must(t, err)
			revoked, kept := mustLoad(t, m.Client("read-write")).Token(), mustLoad(t, m.Client("admin")).Token()
			changed := node.Changed()
			must(t, m.RevokeToken("read-write"))
			must(t, spoil(filepath.Join(m.Server(Node), name)))
			if err := node.reload(); err == nil || node.Check(revoked) != None || node.Check(kept) != Admin || !node.IsServer() {
				t.Errorf("with %s %s, the revoked token is %v and the other %v: %v", name, how, node.Check(revoked), node.Check(kept), err)
				continue
			}
			<-changed
			if changed = node.Changed(); node.reload() == nil || node.Changed() != changed {
				t.Errorf("with %s still %s, the next reload forgot that, or adopted something", name, how)
			}
		}
	}
}

func TestARetiredAuthorityDoesNotWaitForAnotherFile(t *testing.T) {
	for how, spoil := range spoilers {
		for _, name := range []string{HashesFile, IdentityFile} {
			m := newMaster(t)
			must(t, m.AddAuthority())
			must(t, m.Renew())
			node, err := LoadServer(m.Server(Node), Node, "")
			must(t, err)
			both, token := node.Trusted(), mustLoad(t, m.Client("admin")).Token()
			must(t, m.RetireAuthority())
			must(t, spoil(filepath.Join(m.Server(Node), name)))
			if err := node.reload(); err == nil || node.Trusted() == both || node.Check(token) != Admin {
				t.Errorf("with %s %s, the old authority stayed or the tokens went: %v", name, how, err)
			}
		}
	}
}
