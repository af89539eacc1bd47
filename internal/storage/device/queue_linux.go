package device

import (
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file speaks Linux's io_uring. It only brings pages into the page cache: the bytes
// that it reads are thrown away, and so are its errors, which an ordinary read then meets.

const (
	queueDepth = 256
	// maxFetchBytes is the most that one fetch covers.
	maxFetchBytes = 64 << 10
	// fetchPatience bounds a wait. The kernel ends a read on the thread that began it, which may be in a long sync by then.
	fetchPatience = 5 * time.Millisecond

	uringRead          = 22
	uringEntriesOffset = 0x10000000
	// With these features the kernel maps both rings at once, and does its waiting without a thread for each read.
	uringFeatures = 1<<0 | 1<<9
)

// uringParams is the kernel's struct io_uring_params.
type uringParams struct {
	requests, results uint32
	_                 [3]uint32
	features          uint32
	_                 [4]uint32
	// Where the parts of the two rings lie.
	request struct{ head, tail, _, _, _, _, order, _, _, _ uint32 }
	result  struct{ head, tail, _, _, _, entries, _, _, _, _ uint32 }
}

// uringRequest is the kernel's struct io_uring_sqe.
type uringRequest struct {
	op, _        uint8
	_            uint16
	fd           int32
	offset, into uint64
	length, _    uint32
	ticket       uint64
	_            [3]uint64
}

// uringResult is the kernel's struct io_uring_cqe.
type uringResult struct {
	ticket uint64
	_      [2]uint32
}

// queue is the process's one ring.
type queue struct {
	fd   uintptr
	sink []byte // Takes the bytes.

	mu                       sync.Mutex
	requests                 []uringRequest
	results                  []uringResult
	requestHead, requestTail *atomic.Uint32
	resultHead, resultTail   *atomic.Uint32
	free                     []uint64                  // Tickets.
	waiters                  [queueDepth]chan struct{} // By ticket. Nil if nobody waits.
}

// sharedQueue returns nil where the kernel offers none, as in most containers.
var sharedQueue = sync.OnceValue(func() *queue {
	var p uringParams
	fd, _, errno := syscall.Syscall(unix.SYS_IO_URING_SETUP, queueDepth, uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil
	}
	q := &queue{fd: fd, sink: make([]byte, maxFetchBytes)}
	if p.features&uringFeatures != uringFeatures || q.mapRings(&p) != nil || unix.SetNonblock(int(fd), true) != nil {
		_ = unix.Close(int(fd))
		return nil
	}
	ring, _ := os.NewFile(fd, "io_uring").SyscallConn() // It fails only for a nil file.
	go func() { _ = ring.Read(func(uintptr) bool { q.collect(); return false }) }()
	return q
})

func (q *queue) mapRings(p *uringParams) error {
	mapped := func(offset int64, bytes uint32) ([]byte, error) {
		return unix.Mmap(int(q.fd), offset, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	rings, err := mapped(0, max(p.request.order+4*p.requests, p.result.entries+p.results*uint32(unsafe.Sizeof(uringResult{}))))
	if err != nil {
		return err
	}
	requests, err := mapped(uringEntriesOffset, p.requests*uint32(unsafe.Sizeof(uringRequest{})))
	if err != nil {
		return err
	}
	word := func(at uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&rings[at])) }
	q.requestHead, q.requestTail, q.resultHead, q.resultTail = word(p.request.head), word(p.request.tail), word(p.result.head), word(p.result.tail)
	q.requests = unsafe.Slice((*uringRequest)(unsafe.Pointer(&requests[0])), p.requests)
	q.results = unsafe.Slice((*uringResult)(unsafe.Pointer(&rings[p.result.entries])), p.results)
	for i := range uint32(queueDepth) {
		word(p.request.order + 4*i).Store(i)
		q.free = append(q.free, uint64(i))
	}
	return nil
}

// submit gives the kernel some reads in one call, and reports whether it took them all.
func (q *queue) submit(stretches []Stretch, done chan struct{}) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(stretches) > len(q.free) {
		return false
	}
	tail := q.requestTail.Load()
	for _, s := range stretches {
		ticket := q.free[len(q.free)-1]
		q.free, q.waiters[ticket] = q.free[:len(q.free)-1], done
		q.requests[tail%queueDepth] = uringRequest{
			op: uringRead, fd: int32(s.Fd), offset: uint64(s.Offset), length: uint32(min(s.Bytes, maxFetchBytes)),
			into: uint64(uintptr(unsafe.Pointer(&q.sink[0]))), ticket: ticket,
		}
		tail++
	}
	q.requestTail.Store(tail)
	_, _, _ = syscall.RawSyscall6(unix.SYS_IO_URING_ENTER, q.fd, uintptr(len(stretches)), 0, 0, 0, 0) // The head shows what it took.
	taken := q.requestHead.Load()
	for left := taken; left != tail; left++ {
		q.free = append(q.free, q.requests[left%queueDepth].ticket)
	}
	q.requestTail.Store(taken)
	q.collectLocked()
	return taken == tail
}

func (q *queue) collect() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.collectLocked()
}

func (q *queue) collectLocked() {
	for head := q.resultHead.Load(); head != q.resultTail.Load(); head = q.resultHead.Add(1) {
		ticket := q.results[head%uint32(len(q.results))].ticket
		if q.free = append(q.free, ticket); q.waiters[ticket] != nil {
			close(q.waiters[ticket])
		}
	}
}

// Fetch waits a moment for the page cache to have a stretch, if it can. The goroutine waits
// as it would for a socket. In an ordinary read it would keep its processor until the runtime's monitor took that away.
func Fetch(s Stretch) {
	if q, done := sharedQueue(), make(chan struct{}); q != nil && q.submit([]Stretch{s}, done) {
		patience := time.NewTimer(fetchPatience)
		defer patience.Stop()
		select {
		case <-done:
		case <-patience.C:
		}
	}
}

// AskFor has the kernel start to read some stretches. Where it can, it tells the device of them all at once.
func AskFor(stretches []Stretch) {
	if len(stretches) == 0 {
		return
	}
	if q := sharedQueue(); q != nil && q.submit(stretches, nil) {
		return
	}
	for _, s := range stretches {
		_ = unix.Fadvise(int(s.Fd), s.Offset, int64(s.Bytes), unix.FADV_WILLNEED) // Only advice.
	}
}
