package migrate

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestParseURL(t *testing.T) {
	for text, want := range map[string]Server{
		"redis://host": {Addr: "host:6379"}, "redis://secret@[::1]:7/": {Addr: "[::1]:7", Password: "secret"},
		"redis://:s%40@host:1/0": {Addr: "host:1", Password: "s@"}, "redis://ada:secret@host:1": {Addr: "host:1", User: "ada", Password: "secret"},
	} {
		if got, _, err := ParseURL(text); got != want || err != nil {
			t.Errorf("%s gave %+v, %v", text, got, err)
		}
	}
	for _, text := range []string{"http://:secret@host", "redis://:secret%@host", "redis://:secret@host/one", "redis://ada:1#secret@host", "redis://:secret@"} {
		if _, _, err := ParseURL(text); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%s gave %v", text, err)
		}
	}
}

func TestASnapshotsMarkMayComeInPieces(t *testing.T) {
	for _, in := range []io.Reader{strings.NewReader("ENDataEND!"), iotest.OneByteReader(strings.NewReader("ENDataEND!"))} {
		var out bytes.Buffer
		if size, err := copyUntil(&out, in, []byte("END!")); err != nil || out.String()[:size] != "ENData" {
			t.Errorf("got %d bytes of %q, %v", size, &out, err)
		}
	}
}

func TestAPasswordThatLacksItsAtSignIsNotTakenForAHost(t *testing.T) {
	for text, valid := range map[string]bool{"redis://user:secret127.0.0.1:6379": false, "redis://:secrethost:6379": false, "redis://[::1]:6379": true} {
		if s, _, err := ParseURL(text); (err == nil) != valid {
			t.Errorf("%s gives the address %q and the error %v", text, s.Addr, err)
		}
	}
}
