package clock

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestWhatEndsAPresence(t *testing.T) {
	earlier := Presence{WallLead: time.Hour, Resumes: 3}
	for later, want := range map[Presence]bool{
		earlier:                        true,
		{time.Hour + time.Second, 3}:   true,
		{time.Minute, 3}:               true,
		{time.Hour + 2*time.Second, 3}: false,
		{time.Hour, 4}:                 false,
	} {
		if later.Continues(earlier) != want {
			t.Errorf("%+v after %+v: want %t", later, earlier, want)
		}
	}
	if (Presence{}).Continues(Presence{}) {
		t.Error("the zero Presence has a sequel")
	}
}

func TestTheHypervisorsCounterIsReadAfreshEachTime(t *testing.T) {
	page, path := make([]byte, os.Getpagesize()), filepath.Join(t.TempDir(), "vmclock")
	device, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	set := func(at int, value uint64) {
		binary.LittleEndian.PutUint64(page[at:], value)
		if _, err := device.WriteAt(page, 0); err != nil {
			t.Fatal(err)
		}
	}
	set(0, 0x4b4c4356)
	set(104, 7)
	if mapped, err := openVMClock(path); mapped.resumes() != 0 || !errors.Is(err, errNoCounter) {
		t.Errorf("a device without the counter's flag gave %d and %v", mapped.resumes(), err)
	}
	set(24, 1<<8)
	mapped, err := openVMClock(path)
	if err != nil {
		t.Fatal(err)
	}
	before := mapped.resumes()
	if set(104, 8); before == 0 || mapped.resumes() == before {
		t.Errorf("the counter went from %d to %d", before, mapped.resumes())
	}
}

func TestTheLogSaysWhetherTheHypervisorIsHeard(t *testing.T) {
	for unusable, want := range map[error]string{
		nil:              `INFO msg="the hypervisor will tell`,
		os.ErrNotExist:   `INFO msg="no hypervisor's device`,
		os.ErrPermission: `WARN msg="no hypervisor's device`,
	} {
		var log strings.Builder
		logHypervisor(slog.New(slog.NewTextHandler(&log, nil)), unusable)
		if !strings.Contains(log.String(), want) {
			t.Errorf("for %v it logged %s", unusable, &log)
		}
	}
}

// PrivateDevices gives a service a /dev of its own, and forbids every real device.
func TestTheShippedUnitsLetTheHypervisorsDeviceThrough(t *testing.T) {
	for _, role := range []string{"node", "control"} {
		unit, err := os.ReadFile("../../../deploy/cascade-" + role + ".service")
		for _, line := range []string{"BindReadOnlyPaths=-" + vmClockPath, "DeviceAllow=" + vmClockPath + " r"} {
			if !strings.Contains(string(unit), "\n"+line+"\n") {
				t.Errorf("the %s unit lacks %s: %v", role, line, err)
			}
		}
	}
}
