package checkpoint

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"syscall"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/feed"
	"github.com/cascade-kv/cascade/internal/shard"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func cursorAt(at shard.Position) *feed.Cursor {
	return &feed.Cursor{Cluster: "c", Shards: []feed.Place{{Point: shard.Point{Position: at, Epoch: 1, Hash: 1 << 63}}}}
}

func TestACheckpointStaysBehindLinesThatDiedInThePipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	must(t, err)
	wantBehindUnreadLines(t, reader, writer)
}

// Node's child_process.spawn gives a child such a socket as its output.
func TestACheckpointStaysBehindLinesThatDiedInASocket(t *testing.T) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	must(t, err)
	wantBehindUnreadLines(t, os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer"))
}

func wantBehindUnreadLines(t *testing.T, reader, writer *os.File) {
	path := filepath.Join(t.TempDir(), "at")
	defer writer.Close()
	f, err := Open(path, writer)
	must(t, err)
	must(t, f.Save(cursorAt(1)))
	if _, err := Open(path, nil); err == nil || !strings.Contains(err.Error(), "another run") {
		t.Errorf("a second run got %v", err)
	}
	_, err = writer.WriteString("{}\n")
	must(t, err)
	saved := make(chan error)
	go func() { saved <- f.Save(cursorAt(2)) }()
	must(t, reader.Close())
	if err := <-saved; !errors.Is(err, syscall.EPIPE) {
		t.Errorf("saving ended with %v", err)
	}
	f.Close()
	f, err = Open(path, nil)
	must(t, err)
	defer f.Close()
	if !reflect.DeepEqual(f.Cursor, cursorAt(1)) {
		t.Errorf("the next run starts at %v", f.Cursor)
	}
}

func TestALineThatACrashCutShortIsEnded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "out")
	must(t, os.WriteFile(path, []byte(`{"sha`), 0o600))
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer out.Close()
	for range 2 {
		f, err := Open(path+".at", out)
		must(t, err)
		f.Close()
	}
	if text, _ := os.ReadFile(path); string(text) != "{\"sha\n" {
		t.Errorf("the output has %q", text)
	}
	if _, err := Open(path, nil); err == nil || !strings.Contains(err.Error(), "not a checkpoint") {
		t.Errorf("another file in place of a checkpoint gave %v", err)
	}
}

func TestOnlyARunAfterAKillBeginsAPipeWithALineEnd(t *testing.T) {
	path := filepath.Join(t.TempDir(), "at")
	reader, writer, err := os.Pipe()
	must(t, err)
	defer reader.Close()
	for _, text := range []string{"{}\n", `{"sha`, "{}\n", "{}\n"} {
		f, err := Open(path, writer)
		must(t, err)
		_, err = writer.WriteString(text)
		must(t, err)
		if strings.HasSuffix(text, "\n") {
			f.Close()
		} else {
			must(t, f.lock.Close()) // That is all that a kill does.
		}
	}
	must(t, writer.Close())
	if text, _ := io.ReadAll(reader); string(text) != "{}\n{\"sha\n{}\n{}\n" {
		t.Errorf("the reader got %q", text)
	}
}
