package clock

import (
	"encoding/binary"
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

var hypervisor = openVMClock("/dev/vmclock0")

func openVMClock(path string) vmClock {
	device, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer device.Close()
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil
	}
	if string(page[:len(vmClockMagic)]) != vmClockMagic || binary.LittleEndian.Uint64(page[vmClockFlagsAt:])&vmClockCounts == 0 {
		_ = unix.Munmap(page) // At worst a page stays mapped.
		return nil
	}
	return page
}

// resumes reads the low half of the counter, which one load gets whole on any processor.
func (page vmClock) resumes() Resumes {
	if page == nil {
		return 0
	}
	return Resumes(atomic.LoadUint32((*uint32)(unsafe.Pointer(&page[vmClockCountAt]))))
}
