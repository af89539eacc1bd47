package auth

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestTheCertificateNamesTheAdvertisedHost(t *testing.T) {
	master := Master(filepath.Join(t.TempDir(), "credentials"))
	if err := master.Init(); err != nil {
		t.Fatal(err)
	}
	for flag, want := range map[string]string{
		"a.example.": "a.example", "a.example:9": "a.example", "2001:db8::7": "2001:db8::7", "[2001:db8::7]": "2001:db8::7", "[2001:db8::7]:1,2,3": "2001:db8::7",
	} {
		if c, err := LoadServer(master.Server(Node), Node, flag, "127.0.0.1:0"); err != nil {
			t.Errorf("%s: %v", flag, err)
		} else if !slices.Contains(c.hosts, want) {
			t.Errorf("%s: the names %q lack %s", flag, c.hosts, want)
		}
	}
}
