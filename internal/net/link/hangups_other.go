//go:build !linux

package link

import "net"

// HangUps needs Linux's epoll, and reports nothing elsewhere.
type HangUps struct{}

// Watch does nothing.
func (*HangUps) Watch(net.Conn, WatchID) error { return nil }

// Collect does nothing.
func (*HangUps) Collect(func(WatchID)) {}

// Queue needs Linux's TCP_INFO, and shows no connection elsewhere.
type Queue struct{}

// QueueOf returns nil.
func QueueOf(net.Listener) (*Queue, error) { return nil, nil }

// Len returns zero.
func (*Queue) Len() int { return 0 }

// Await does nothing.
func (*Queue) Await() {}

// Close does nothing.
func (*Queue) Close() error { return nil }
