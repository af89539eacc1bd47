package control

import (
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"go.uber.org/zap/zapcore"

	"github.com/cascade-kv/cascade/internal/logqueue"
)

type slowStderr struct{}

func (slowStderr) Write(line []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return os.Stderr.Write(line)
}

func TestAMemberThatCannotGoOnSaysSoBeforeItExits(t *testing.T) {
	const child = "CASCADE_TEST_EXITING_MEMBER"
	if os.Getenv(child) != "" {
		queue := logqueue.New(slowStderr{})
		diskWatch{member: Member{Logger: slog.New(slog.NewTextHandler(queue, nil)), EtcdLog: queue}}.OnWrite(new(zapcore.CheckedEntry), nil)
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=1")
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), "start it again") {
		t.Errorf("it ended with %v, and said %q", err, out)
	}
}
