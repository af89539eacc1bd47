package clock

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Resumes changes whenever the hypervisor loads the machine from a saved state. It is zero where none tells.
type Resumes uint32

// vmClock is the page of a VMClock device, which the hypervisor keeps current. It is nil if there is none.
type vmClock []byte

// The page is little-endian. These are from Linux's vmclock-abi.h.
const (
	vmClockMagic   = "VCLK"
	vmClockFlagsAt = 24
	vmClockCounts  = 1 << 8 // The flag for a generation counter.
	vmClockCountAt = 104
)

const vmClockPath = "/dev/vmclock0"

var hypervisor, errNoHypervisor = openVMClock(vmClockPath)

var errNoCounter = errors.New("the device has no generation counter")

func openVMClock(path string) (vmClock, error) {
	device, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer device.Close()
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	if string(page[:len(vmClockMagic)]) != vmClockMagic || binary.LittleEndian.Uint64(page[vmClockFlagsAt:])&vmClockCounts == 0 {
		_ = unix.Munmap(page) // At worst a page stays mapped.
		return nil, errNoCounter
	}
	return page, nil
}

// LogHypervisor tells the operator whether this process can read the machine's Resumes.
func LogHypervisor(logger *slog.Logger) { logHypervisor(logger, errNoHypervisor) }

func logHypervisor(logger *slog.Logger, unusable error) {
	const without = "no hypervisor's device can be read, which matters only if you ever resume this machine from a snapshot of its memory"
	switch {
	case unusable == nil:
		logger.Info("the hypervisor will tell if this machine is resumed from a snapshot", "device", vmClockPath)
	case errors.Is(unusable, os.ErrNotExist) || errors.Is(unusable, errNoCounter):
		logger.Info(without, "device", vmClockPath, "reason", unusable)
	default: // The machine has the device, so the operator can mend this.
		logger.Warn(without, "device", vmClockPath, "reason", unusable)
	}
}

// resumes reads the low half of the counter, which one load gets whole on any processor.
func (page vmClock) resumes() Resumes {
	if page == nil {
		return 0
	}
	return Resumes(atomic.LoadUint32((*uint32)(unsafe.Pointer(&page[vmClockCountAt]))))
}
