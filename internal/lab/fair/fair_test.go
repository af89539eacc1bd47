package fair

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// scriptVariable has the runs that TestScript plays. Each is a word for the machine, a colon, and what the test does.
const scriptVariable = "FAIR_SCRIPT"

// TestScript may fail, so TestVerdicts runs it in a process of its own.
func TestScript(t *testing.T) {
	script, shared := strings.CutPrefix(os.Getenv(scriptVariable), "shared ")
	left := strings.Fields(script)
	if len(left) == 0 {
		return
	}
	var machine, deed string
	watch := func(testing.TB) func() delays {
		machine, deed, _ = strings.Cut(left[0], ":")
		left = left[1:]
		return func() delays { return map[string]delays{"frozen": {Wake: stall}, "hung": {Sync: stall}}[machine] }
	}
	referee{watch: watch, lastRunCounts: shared}.play(t, func(t *testing.T) {
		switch deed {
		case "late":
			Timed(t).Errorf("late")
		case "gives-up":
			Timed(t).Fatalf("late")
			t.Error("it went on")
		case "late-below":
			t.Run("below", func(t *testing.T) { Timed(t).Fatal("late") })
		case "late-in-cleanup":
			judge := Timed(t)
			t.Cleanup(func() { judge.Error("late") })
		case "wrong":
			Timed(t).Error("late")
			t.Fatal("wrong")
		case "wrong-in-cleanup":
			t.Cleanup(func() { t.Error("wrong") })
		case "panics":
			panic("wrong")
		}
	})
}

func TestVerdicts(t *testing.T) {
	for script, passes := range map[string]bool{
		"fair:ok":                            true,
		"fair:late":                          false,
		"fair:gives-up":                      false,
		"fair:late-below":                    false,
		"fair:late-in-cleanup":               false,
		"frozen:late hung:gives-up fair:ok":  true,
		"hung:late-below fair:ok":            true,
		"hung:ok fair:late":                  false,
		"hung:ok hung:ok hung:ok":            false,
		"hung:wrong":                         false,
		"hung:wrong-in-cleanup":              false,
		"hung:panics":                        false,
		"shared fair:late":                   false,
		"shared hung:wrong":                  false,
		"shared hung:late hung:late hung:ok": true,
		"shared hung:ok hung:ok hung:late":   false,
	} {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestScript$", "-test.v")
		cmd.Env = append(os.Environ(), scriptVariable+"="+script+" fair:ok") // A run too many would pass.
		out, err := cmd.CombinedOutput()
		played := strings.Count(string(out), "=== RUN   TestScript/run") - strings.Count(script, "below")
		if (err == nil) != passes || played != strings.Count(script, ":") {
			t.Errorf("%q ended with %v after %d runs:\n%s", script, err, played, out)
		}
	}
}

func TestOutsideARunACheckOfTimeIsAnOrdinaryOne(t *testing.T) {
	if Timed(t) != testing.TB(t) {
		t.Error("its failures would be held back")
	}
}

func TestTheProbeNoticesAFreeze(t *testing.T) {
	p := spawnProbe(t)
	if err := p.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	var status syscall.WaitStatus
	if _, err := syscall.Wait4(p.Process.Pid, &status, syscall.WUNTRACED, nil); err != nil {
		t.Error(err)
	}
	time.Sleep(stall + 2*wakeEvery)
	if err := p.Process.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	if worst := p.stop(); worst.Wake < stall || worst.fair() {
		t.Error(worst)
	}
}

func TestTheProbeTimesItsDisk(t *testing.T) {
	RunShared(t, func(t *testing.T) {
		stop := startProbe(t)
		time.Sleep(stall + 2*syncEvery)
		if worst := stop(); worst.Sync <= 0 {
			Timed(t).Error(worst)
		}
	})
}
