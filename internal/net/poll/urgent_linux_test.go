package poll

import (
	"syscall"
	"testing"
	"time"
)

func TestInputBehindAnUrgentByteKeepsASocketFromParking(t *testing.T) {
	server, client := pair(t)
	raw, err := client.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		must(t, syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 1))
		for i, flags := range []int{0, syscall.MSG_OOB, 0} {
			must(t, syscall.Sendto(int(fd), []byte{"a!b"[i]}, flags, nil))
		}
		must(t, syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CORK, 0))
	}))
	Sweep() // No event is left to come.
	room := make([]byte, 8)
	n, err := server.Read(room)
	must(t, err)
	resumed := make(chan struct{})
	if n == 1 && server.Park(func() { close(resumed) }) {
		select {
		case <-resumed:
		case <-time.After(30 * time.Second):
			t.Error("it was parked with a byte to read")
		}
	}
}
