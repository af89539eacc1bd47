package node

import (
	"bytes"
	"os"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyTheHeapInUseIsMovedToHugePages(t *testing.T) {
	object := make([]byte, 64*hugePageBytes)
	heap, at := heapMappings(), uintptr(unsafe.Pointer(&object[len(object)-1]))
	if !slices.ContainsFunc(heap, func(m mapping) bool { return m.start <= at && at < m.end }) {
		t.Errorf("%x is not in the heap's mappings, %x", at, heap)
	}
	runtime.KeepAlive(object)

	room, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(room) }()
	_ = unix.Madvise(room, unix.MADV_NOHUGEPAGE) // A kernel without huge pages refuses.
	page := room[-uintptr(unsafe.Pointer(&room[0]))%hugePageBytes:][:hugePageBytes]
	for _, c := range []struct {
		used int
		want bool
	}{{0, false}, {hugePageBytes / 2, false}, {hugePageBytes - os.Getpagesize(), true}} {
		copy(page, bytes.Repeat([]byte{1}, c.used))
		if got := mostlyInUse(uintptr(unsafe.Pointer(&page[0]))); got != c.want {
			t.Errorf("with %d bytes in use: %v", c.used, got)
		}
	}
}

func TestAKernelThatCanMovePagesIsFoundTo(t *testing.T) {
	room, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(room) }()
	copy(room, bytes.Repeat([]byte{1}, len(room)))
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	if unix.Madvise(room, unix.MADV_COLLAPSE) != nil || bytes.Contains(setting, []byte("[never]")) {
		t.Skip("this kernel moves no memory to huge pages")
	}
	if !kernelMovesPages() {
		t.Error("the heap would stay on small pages")
	}
}
