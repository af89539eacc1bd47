//go:build linux

// Command loops compares ways to wait for frames, in processes that mostly sleep.
// Each of 60 servers answers 1,100 small frames a second, as a follower does.
package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/cascade-kv/cascade/internal/link"
)

const (
	servers                   = 60
	gap                       = 900 * time.Microsecond
	length                    = 4 * time.Second
	requestBytes, answerBytes = 120, 1100
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func frame(size int) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(size)), make([]byte, size)...)
}

func main() {
	if len(os.Args) > 1 {
		serve(os.Args[1])
		return
	}
	for range 3 {
		for _, mode := range []string{"goroutine", "loop", "raw-loop"} {
			fmt.Printf("%s %.2f cores; ", mode, drive(mode))
		}
		fmt.Println()
	}
}

func serve(mode string) {
	go func() { // A node's tick.
		for range time.Tick(25 * time.Millisecond) {
			continue
		}
	}()
	answer := frame(answerBytes)
	if mode == "goroutine" {
		conn := link.NewConn(must(net.FileConn(os.NewFile(3, ""))))
		for {
			if _, err := conn.ReadFrame(); err != nil || conn.Send(answer[4:]) != nil {
				return
			}
		}
	}
	// An ordinary call gives its processor back in time. A raw one keeps it for good.
	call := syscall.Syscall6
	if mode == "raw-loop" {
		call = syscall.RawSyscall6
	}
	poller, events, in := must(unix.EpollCreate1(0)), make([]unix.EpollEvent, 8), make([]byte, 64<<10)
	must(0, unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, 3, &unix.EpollEvent{Events: unix.EPOLLIN}))
	for {
		if _, _, errno := call(unix.SYS_EPOLL_PWAIT, uintptr(poller), uintptr(unsafe.Pointer(&events[0])), 8, 1000, 0, 0); errno != 0 {
			continue
		}
		if n, _, _ := syscall.RawSyscall(unix.SYS_READ, 3, uintptr(unsafe.Pointer(&in[0])), uintptr(len(in))); n == 0 || n > uintptr(len(in)) {
			return
		}
		_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, 3, uintptr(unsafe.Pointer(&answer[0])), uintptr(len(answer)))
	}
}

func drive(mode string) (cores float64) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var children []*exec.Cmd
	var conns []net.Conn
	for range servers {
		conns = append(conns, must(net.Dial("tcp", listener.Addr().String())))
		accepted := must(listener.Accept())
		child := exec.Command(os.Args[0], mode)
		child.ExtraFiles, child.Env = []*os.File{must(accepted.(*net.TCPConn).File())}, []string{"GOMAXPROCS=1"}
		if mode == "raw-loop" {
			child.Env = []string{"GOMAXPROCS=2"}
		}
		must(0, child.Start())
		accepted.Close()
		children = append(children, child)
	}
	start, request := time.Now(), frame(requestBytes)
	for _, conn := range conns {
		go func() { _, _ = io.Copy(io.Discard, conn) }()
	}
	for i := 0; time.Since(start) < length; i++ {
		for time.Since(start) < time.Duration(i)*gap/servers {
			continue
		}
		must(conns[i%servers].Write(request))
	}
	for i, child := range children {
		conns[i].Close()
		_ = child.Wait()
		cores += float64(child.ProcessState.UserTime()+child.ProcessState.SystemTime()) / float64(length)
	}
	return cores
}
