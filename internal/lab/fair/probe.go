package fair

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// A machine is unfair once it keeps a process or an fsync waiting for this long.
	// journal/fair-runs.md has what busy machines, and the tests' own floods, do to the probe.
	stall = 500 * time.Millisecond

	wakeEvery = 10 * time.Millisecond
	syncEvery = 100 * time.Millisecond
	syncBytes = 4096

	// folderVariable turns a test binary into a probe of that folder's disk.
	folderVariable = "CASCADE_FAIR_PROBE"
)

// delays are the longest that a probe has met.
type delays struct{ Wake, Sync time.Duration }

func (d delays) fair() bool { return max(d.Wake, d.Sync) < stall }

func (d delays) String() string {
	return fmt.Sprintf("the probe woke at most %v late, and its slowest fsync took %v", d.Wake.Round(time.Millisecond), d.Sync.Round(time.Millisecond))
}

// The probe is a process of its own, and mostly asleep, so the kernel runs it promptly on processors
// that a test fills on purpose. A goroutine would wait behind that test's thousands, and void it.
func init() {
	folder := os.Getenv(folderVariable)
	if folder == "" {
		return
	}
	if err := probe(folder, os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// probe prints an empty line once it is measuring, and its delays when in ends.
func probe(folder string, in io.Reader, out io.Writer) error {
	file, err := os.OpenFile(filepath.Join(folder, "probe"), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	// Like a node's log, it overwrites blocks that the file already has.
	block := make([]byte, syncBytes)
	if _, err := file.Write(block); err != nil {
		return err
	}
	var worst delays
	var syncErr error
	var loops sync.WaitGroup
	done := make(chan struct{})
	// The time runs from one waking to the next, so no stall falls between two measurements.
	woke := time.Now()
	loops.Go(func() {
		for more := true; more; {
			more = sleep(done, wakeEvery)
			slept := time.Since(woke)
			worst.Wake = max(worst.Wake, slept-wakeEvery)
			woke = woke.Add(slept)
		}
	})
	loops.Go(func() {
		for syncErr == nil && sleep(done, syncEvery) {
			began := time.Now()
			_, syncErr = file.WriteAt(block, 0)
			worst.Sync = max(worst.Sync, time.Since(began))
		}
	})
	_, startErr := fmt.Fprintln(out)
	_, readErr := io.Copy(io.Discard, in)
	close(done)
	loops.Wait()
	return errors.Join(startErr, readErr, syncErr, json.NewEncoder(out).Encode(worst))
}

// sleep reports false if done ended it.
func sleep(done <-chan struct{}, d time.Duration) bool {
	select {
	case <-done:
		return false
	case <-time.After(d):
		return true
	}
}

// probeProcess shares the test's processors, and the disk of its temporary folders.
type probeProcess struct {
	*exec.Cmd
	t   testing.TB
	in  io.Closer
	out *bufio.Reader
}

func startProbe(t testing.TB) (stop func() delays) { return spawnProbe(t).stop }

func spawnProbe(t testing.TB) *probeProcess {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command(self)
	// Under the race detector, a process would otherwise wait for a second as it exits.
	cmd.Env = append(os.Environ(), folderVariable+"="+t.TempDir(), "GORACE=atexit_sleep_ms=0")
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		t.Fatalf("start the probe: %v", err)
	}
	p := &probeProcess{Cmd: cmd, t: t, in: in, out: bufio.NewReader(out)}
	if _, err := p.out.ReadString('\n'); err != nil {
		t.Fatalf("start the probe: %v", errors.Join(err, cmd.Wait()))
	}
	return p
}

// stop fails the test if the probe has failed, since a broken probe must void nothing.
func (p *probeProcess) stop() (worst delays) {
	if err := errors.Join(p.in.Close(), json.NewDecoder(p.out).Decode(&worst), p.Wait()); err != nil {
		p.t.Errorf("the probe failed: %v", err)
	}
	return worst
}
