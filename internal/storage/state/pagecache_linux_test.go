package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eachStoredFile visits the files of a store on the real disk.
func eachStoredFile(t testing.TB, dir string, visit func(fd, size int)) {
	names, err := filepath.Glob(filepath.Join(dir, "*"+sortedSuffix))
	check(t, err)
	for _, name := range names {
		f, err := os.Open(name)
		check(t, err)
		info, err := f.Stat()
		check(t, err)
		visit(int(f.Fd()), int(info.Size()))
		check(t, f.Close())
	}
}

func cachedPages(t testing.TB, dir string) (count int) {
	eachStoredFile(t, dir, func(fd, size int) {
		mapped, err := unix.Mmap(fd, 0, size, unix.PROT_READ, unix.MAP_SHARED)
		check(t, err)
		pages := make([]byte, size/os.Getpagesize()+1)
		_, _, _ = unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(size), uintptr(unsafe.Pointer(&pages[0])))
		for _, page := range pages {
			count += int(page & 1)
		}
		check(t, unix.Munmap(mapped))
	})
	return count
}

const evictedRows = 2000

// evictedStore returns the folder of a closed store, none of whose files is in the page cache.
func evictedStore(t *testing.T) string {
	dir := t.TempDir()
	s, err := Open(Options{Dir: dir})
	check(t, err)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 2000)
	for i := range evictedRows {
		_, _ = random.Read(value)
		write(t, s, 0, put(fmt.Sprintf("{%d}k", i), string(value)))
	}
	check(t, s.Close())
	eachStoredFile(t, dir, func(fd, _ int) { check(t, unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED)) })
	if cachedPages(t, dir) > 0 {
		t.Skip("this file system keeps its files in memory")
	}
	return dir
}

func TestCheckingTheFilesSparesThePageCache(t *testing.T) {
	dir := evictedStore(t)
	s, err := Open(Options{Dir: dir, VerifyBytes: VerifyAll})
	check(t, err)
	if check(t, s.Close()); cachedPages(t, dir)*os.Getpagesize() > 2<<20 {
		t.Errorf("%d pages are cached", cachedPages(t, dir))
	}
}

func TestTheNewestFilesAreCachedUpToTheMemory(t *testing.T) {
	const storedBytes = evictedRows * 2000
	for memory, wanted := range map[int64]bool{DefaultMemory: true, MinMemory: false} {
		dir := evictedStore(t)
		s, err := Open(Options{Dir: dir, Memory: memory})
		check(t, err)
		s.CacheNewestFiles()
		check(t, s.Close())
		if cached := cachedPages(t, dir) * os.Getpagesize(); (cached >= storedBytes) != wanted {
			t.Errorf("with %d bytes of memory, %d of %d are cached", memory, cached, storedBytes)
		}
	}
}

func TestAReadThatMayNotWaitAsksForItsBlocks(t *testing.T) {
	if !readsCached {
		t.Skip("this build cannot read without waiting")
	}
	dir := evictedStore(t)
	s, err := Open(Options{Dir: dir})
	check(t, err)
	defer s.Close()
	s.disk.allot()
	var keys [][]byte
	for i := 0; i < evictedRows; i += 10 {
		keys = append(keys, fmt.Appendf(nil, "{%d}k", i))
	}
	before := cachedPages(t, dir)
	eventually(t, "the blocks are in the page cache", func() bool {
		if _, _, err := s.Get(0, keys, nil, &Arena{MemoryOnly: true}); !errors.Is(err, ErrOnDisk) {
			check(t, err)
			return true
		}
		return (cachedPages(t, dir)-before)*os.Getpagesize() >= len(keys)*2000
	})
}
