package control

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/cascade-kv/cascade/internal/sys/logqueue"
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

func TestOnlyADamagedFolderIsGivenUp(t *testing.T) {
	t.Parallel()
	for cause, want := range map[error]string{
		&fs.PathError{Op: "write", Err: syscall.ENOSPC}: "the same folder",
		&fs.PathError{Op: "open", Err: syscall.EMFILE}:  "the same folder",
		&fs.PathError{Op: "open", Err: syscall.ENOENT}:  "an empty one",
		errors.New("crc mismatch"):                      "an empty one",
	} {
		if advice := (diskWatch{}).advise("failed to save snapshot", []zapcore.Field{zap.Error(cause)}); !strings.Contains(advice, want) {
			t.Errorf("after %q the advice is %q, which lacks %q", cause, advice, want)
		}
	}
}
