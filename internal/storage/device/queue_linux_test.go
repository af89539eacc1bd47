package device

import (
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEveryFetchReturnsAndGivesItsTicketBack(t *testing.T) {
	const pages = 4 * queueDepth
	q := sharedQueue()
	if q == nil {
		t.Skip("this kernel offers no io_uring")
	}
	name, _ := randomFile(t, pages*pageBytes)
	f, err := os.Open(name)
	check(t, err)
	defer f.Close()
	fd := f.Fd()
	check(t, f.Sync())
	check(t, unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED))
	var readers sync.WaitGroup
	for page := range int64(pages + 10) { // The last are past the end.
		readers.Go(func() {
			s := Stretch{fd, page * pageBytes, 100}
			AskFor([]Stretch{s, {^uintptr(0), 0, 1}, {fd, 0, 10 * maxFetchBytes}})
			Fetch(s)
		})
	}
	readers.Wait()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		q.mu.Lock()
		free := len(q.free)
		if q.mu.Unlock(); free == queueDepth {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%d tickets are free, want %d", free, queueDepth)
		}
	}
}
