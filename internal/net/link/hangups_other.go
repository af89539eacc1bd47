//go:build !linux && !darwin

package link

import "net"

// Watcher needs Linux or macOS, and reports nothing elsewhere.
type Watcher struct{}

// NewWatcher returns one.
func NewWatcher(Sign) *Watcher { return &Watcher{} }

// Watch does nothing.
func (*Watcher) Watch(net.Conn, WatchID) error { return nil }

// Collect does nothing.
func (*Watcher) Collect(func(WatchID)) {}

// Queue needs Linux or macOS, and shows no connection elsewhere.
type Queue struct{}

// QueueOf returns nil.
func QueueOf(net.Listener) (*Queue, error) { return nil, nil }

// Len returns zero.
func (*Queue) Len() int { return 0 }

// Await does nothing.
func (*Queue) Await() {}

// Limit does nothing.
func (*Queue) Limit(int) {}

// Close does nothing.
func (*Queue) Close() error { return nil }
