package auth

import (
	"crypto/x509"
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMaster(t *testing.T) Master {
	m := Master(t.TempDir())
	must(t, m.Init())
	return m
}

func mustLoad(t *testing.T, dir string) *Credentials {
	c, err := Load(dir)
	must(t, err)
	return c
}

func TestInitIsPrivateAndNeverOverwrites(t *testing.T) {
	m := newMaster(t)
	token := mustLoad(t, m.Client("admin")).Token()
	if err := m.Init(); !errors.Is(err, fs.ErrExist) || mustLoad(t, m.Client("admin")).Token() != token {
		t.Fatalf("a second init gave %v", err)
	}
	must(t, filepath.Walk(string(m), func(path string, info fs.FileInfo, err error) error {
		must(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		if data, _ := os.ReadFile(path); strings.Contains(string(data), token) && filepath.Dir(path) != m.Client("admin") {
			t.Errorf("%s holds the token", path)
		}
		return nil
	}))
	for _, name := range []string{"admin", "../node", "", "A b", token} {
		if err := m.AddToken(name, Admin, Terms{}); err == nil {
			t.Errorf("a token was named %q", name)
		}
	}
}

func TestTheWrongFolderIsRefused(t *testing.T) {
	m := newMaster(t)
	for dir, want := range map[string]string{string(m): "no usable ca.crt", m.Client("admin"): "no identity.pem", m.Server(Node): "another role"} {
		if _, err := LoadServer(dir, Control, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want %q", dir, err, want)
		}
	}
	token := mustLoad(t, m.Client("admin")).Token()
	if _, err := Load(token); err == nil || strings.Contains(err.Error(), token) {
		t.Errorf("a token in place of a folder gave %v", err)
	}
}

func TestANodeCannotSignForTheControlStore(t *testing.T) {
	m := newMaster(t)
	issuer, err := loadPair(filepath.Join(m.Server(Node), IdentityFile))
	must(t, err)
	for _, role := range []Role{Node, Control} {
		signed, err := issue(serverTemplate(role, nil), &issuer)
		must(t, err)
		err = mustLoad(t, m.Server(Control)).VerifyServer([]*x509.Certificate{signed.Leaf, issuer.Leaf})
		if (err == nil) != (role == Node) {
			t.Errorf("a node's certificate for %s gave %v", role, err)
		}
	}
}

func TestHalfCopiedFilesChangeNothing(t *testing.T) {
	m := newMaster(t)
	node, err := LoadServer(m.Server(Node), Node, "")
	must(t, err)
	token := mustLoad(t, m.Client("read-only")).Token()
	for _, name := range []string{TrustFile, IdentityFile, HashesFile} {
		path := filepath.Join(m.Server(Node), name)
		whole, err := os.ReadFile(path)
		must(t, err)
		for _, size := range []int{0, len(whole) - 40} {
			must(t, os.WriteFile(path, whole[:size], 0o600))
			if node.reload() == nil || node.Check(token) != ReadOnly {
				t.Errorf("%d bytes of %s were adopted", size, name)
			}
		}
		must(t, os.WriteFile(path, whole, 0o600))
	}
	for access := ReadOnly; access <= Admin; access++ {
		must(t, m.RevokeToken(access.String()))
	}
	if err := node.reload(); err != nil || node.Check(token) != None {
		t.Fatalf("after revoking every token: %v", err)
	}
}

func TestAKilledStepLeavesNoOldAuthorityInForce(t *testing.T) {
	m := newMaster(t)
	old, err := m.newest()
	must(t, err)
	previous, trust := m.path(authorityDir, previousFile), filepath.Join(m.Server(Node), TrustFile)
	must(t, writeSecret(previous, encodeCertificate(old))) // AddAuthority got only this far.
	must(t, m.AddAuthority())
	must(t, m.Renew())
	must(t, os.Remove(previous)) // So did RetireAuthority.
	if m.RetireAuthority() == nil {
		t.Error("a second authority was retired")
	}
	trusted, err := os.ReadFile(trust)
	if must(t, err); strings.Contains(string(trusted), string(encodeCertificate(old))) {
		t.Error("the old authority is still trusted")
	}
}

func TestAClientsFolderThatCannotBeWrittenHoldsUpNoOtherToken(t *testing.T) {
	m := newMaster(t)
	must(t, m.AddToken("app", ReadWrite, Terms{}))
	trust := filepath.Join(m.Client("app"), TrustFile)
	must(t, os.Remove(trust))
	must(t, os.MkdirAll(filepath.Join(trust, "in-the-way"), 0o700))
	must(t, m.RevokeToken("read-only"))
	must(t, m.AddToken("web", ReadWrite, Terms{}))
	_, err := os.Stat(filepath.Join(m.Client("web"), TrustFile))
	must(t, err)
	if m.Renew() == nil {
		t.Error("a renewal did not report the folder")
	}
	must(t, m.RevokeToken("web"))
	must(t, m.RevokeToken("app"))
	grants, err := m.Tokens()
	if must(t, err); len(grants) != 3 { // Two clients', and the gateways'.
		t.Errorf("these are left: %v", grants)
	}
}

func TestAuthorityStepsKeepTheirOrder(t *testing.T) {
	m := newMaster(t)
	for i, step := range []struct {
		run     func() error
		allowed bool
	}{
		{m.RetireAuthority, false}, {m.AddAuthority, true}, {m.AddAuthority, false},
		{m.RetireAuthority, false}, {m.Renew, true}, {m.RetireAuthority, true},
	} {
		if err := step.run(); (err == nil) != step.allowed {
			t.Fatalf("step %d gave %v", i, err)
		}
		mustLoad(t, m.Server(Node))
	}
}

func TestOnlyAnAdminChanges(t *testing.T) {
	m := newMaster(t)
	guarded := mustLoad(t, m.Server(Node)).Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, request := range [][2]string{{"POST", "/"}, {"DELETE", "/healthz"}, {"GET", ProfilesPath + "heap"}} {
		for name, want := range map[string]int{"read-write": http.StatusForbidden, "admin": http.StatusOK} {
			r, w := httptest.NewRequest(request[0], request[1], nil), httptest.NewRecorder()
			r.SetBasicAuth("", mustLoad(t, m.Client(name)).Token())
			if guarded.ServeHTTP(w, r); w.Code != want {
				t.Errorf("%v as %s gave %d", request, name, w.Code)
			}
		}
	}
}

func TestTokenListTakesAnyLineEnd(t *testing.T) {
	text := string(formatTokens([]Grant{{"a", Admin, Terms{}, hashOf("x")}, {"b", ReadOnly, Terms{}, hashOf("y")}}))
	for _, end := range []string{"\r\n", "\r"} {
		if grants, err := parseTokens(strings.ReplaceAll(text, "\n", end)); string(formatTokens(grants)) != text {
			t.Errorf("%q: got %v, %v", end, grants, err)
		}
	}
}

func FuzzTokenList(f *testing.F) {
	f.Add(string(formatTokens([]Grant{{"a", Admin, Terms{}, hashOf("x")}})))
	f.Fuzz(func(t *testing.T, text string) {
		grants, err := parseTokens(text)
		if err != nil {
			return
		}
		if again, err := parseTokens(string(formatTokens(grants))); err != nil || string(formatTokens(again)) != string(formatTokens(grants)) {
			t.Fatalf("%q did not survive being written: %v", text, err)
		}
	})
}
