package clock

import (
	"encoding/binary"
	"os"
	"path/filepath"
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
	if got := openVMClock(path).resumes(); got != 0 {
		t.Errorf("a device without the counter's flag gave %d", got)
	}
	set(24, 1<<8)
	mapped := openVMClock(path)
	before := mapped.resumes()
	if set(104, 8); before == 0 || mapped.resumes() == before {
		t.Errorf("the counter went from %d to %d", before, mapped.resumes())
	}
}
