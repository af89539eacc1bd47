//go:build compat

package script

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/wait"
)

var (
	comparedScripts = flag.Int("scripts", 4000, "how many random scripts are compared with Valkey's")
	comparedSeed    = flag.Uint64("seed", 0, "their seed")
)

// startValkey returns a function that runs a script on an empty Valkey, and returns the reply in RESP.
func startValkey(t *testing.T) func(source string) string {
	path := filepath.Join(t.TempDir(), "s")
	ctx, stop := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, "valkey-server", "--port", "0", "--unixsocket", path, "--save", "", "--dir", t.TempDir())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var socket net.Conn
	t.Cleanup(func() {
		stop()
		_ = cmd.Wait() // It has been killed.
	})
	wait.Poll{Every: time.Millisecond, For: time.Minute}.Until(t, "Valkey listens", func() bool {
		var err error
		socket, err = net.Dial("unix", path)
		return err == nil
	})
	const flushed, end = "+OK\r\n", "$7\r\nthe end\r\n"
	return func(source string) string {
		request := fmt.Sprintf("FLUSHALL\r\n*%d\r\n", len(wordsOf(source)))
		for _, word := range wordsOf(source) {
			request += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
		}
		_ = socket.SetDeadline(time.Now().Add(time.Minute))
		_, err := socket.Write([]byte(request + "ECHO 'the end'\r\n"))
		reply, piece := "", make([]byte, 64<<10)
		for n := 0; err == nil && !strings.HasSuffix(reply, end); reply += string(piece[:n]) {
			n, err = socket.Read(piece)
		}
		if err != nil {
			t.Fatal(err)
		}
		return reply[len(flushed) : len(reply)-len(end)]
	}
}

func TestTheRecordedRepliesAreValkeys(t *testing.T) {
	valkey := startValkey(t)
	for _, c := range recordedCases(t) {
		if got := valkey(c[0]); got != c[1] {
			t.Errorf("%s\n gives %q\nand not %q", c[0], got, c[1])
		}
	}
}

// culprits are the names that errors give to variables. Lua finds them in its instructions, and so at times names others.
var culprits = regexp.MustCompile(`(?s)(?:local|upvalue|global|field|method) '[^']*' \((a \w+ value)\)|\$\d+\r\n`)

func agree(got, want string) bool {
	return got == want || culprits.ReplaceAllString(got, "$1") == culprits.ReplaceAllString(want, "$1")
}

func TestRandomScriptsAgreeWithValkey(t *testing.T) {
	valkey, b, author := startValkey(t), newBench(t), newAuthor(t, *comparedSeed)
	compared, failed, renamed, differences := 0, 0, 0, 0
	for drawn := 0; compared < *comparedScripts; drawn++ {
		if drawn > 100+2*compared {
			t.Fatalf("only %d of %d scripts ended within their budgets", compared, drawn)
		}
		source := author.script()
		got, _ := b.eval(prelude + source)
		if got == stopped { // Valkey would not stop it.
			continue
		}
		want := valkey(prelude + source)
		compared++
		switch {
		case !agree(got, want):
			t.Errorf("%.3000q\n%s", source, firstDifference(got, want))
			differences++
		case got != want:
			renamed++
		case got[0] == '-':
			failed++
		}
		if differences == 8 {
			t.FailNow()
		}
	}
	t.Logf("%d scripts ended with the same error, and %d named another variable in one", failed, renamed)
	if failed > compared/2 || renamed > compared/20 {
		t.Error("that is too many")
	}
}

func firstDifference(got, want string) string {
	same := 0
	for same < min(len(got), len(want)) && got[same] == want[same] {
		same++
	}
	from := max(same-60, 0)
	return fmt.Sprintf(" got %.200q\nwant %.200q", got[from:], want[from:])
}

func TestDamagedSourcesGetValkeysErrors(t *testing.T) {
	valkey, b, author := startValkey(t), newBench(t), newAuthor(t, *comparedSeed)
	for range *comparedScripts {
		source := author.script()
		source = author.damage(source[:min(len(source), 2000)])
		var escaped strings.Builder
		for _, c := range []byte(source) {
			fmt.Fprintf(&escaped, "\\%d", c)
		}
		script := "return select(2,loadstring('" + escaped.String() + "','=source'))"
		if got, _ := b.eval(script); got != valkey(script) {
			t.Fatalf("%q\n%s", source, firstDifference(got, valkey(script)))
		}
	}
}
