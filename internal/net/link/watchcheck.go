package link

import (
	"fmt"
	"net"
	"time"
)

// CheckWatchers tries on loopback whether this kernel shows all that a Watcher and a Queue should.
// Other systems than Linux and macOS do not, and a sandbox that imitates Linux may not.
func CheckWatchers() error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	queue, err := QueueOf(listener)
	if err != nil {
		return err
	}
	defer queue.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer client.Close()
	if err := awaitShown("connections that wait to be accepted", func() bool { return queue.Len() > 0 }); err != nil {
		return err
	}
	server, err := listener.Accept()
	for ; err == nil && server.RemoteAddr().String() != client.LocalAddr().String(); server, err = listener.Accept() {
		_ = server.Close() // It was meant for the port's last owner.
	}
	if err != nil {
		return err
	}
	defer server.Close()
	if _, err := client.Write([]byte{0}); err != nil {
		return err
	}
	if err := checkSign(server, Input, "unread input", func() bool { return Unread(server) == 1 && CallerOf(server).Received > 0 && !CallerOf(server).Gone }); err != nil {
		return err
	}
	_ = client.Close()
	return checkSign(server, HangUp, "a hang-up behind unread input", func() bool { return CallerOf(server).Gone })
}

func checkSign(nc net.Conn, sign Sign, what string, confirmed func() bool) error {
	watcher, reported := NewWatcher(sign), false
	if err := watcher.Watch(nc, 0); err != nil {
		return err
	}
	return awaitShown(what, func() bool {
		watcher.Collect(func(WatchID) { reported = true })
		return reported && confirmed()
	})
}

func awaitShown(what string, shown func() bool) error {
	const looks = 5000
	for range looks {
		if shown() {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
	return fmt.Errorf("this system does not show %s", what)
}
