package resp

import (
	"net"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/link"
)

// A client can connect, write and hang up before the gateway has accepted it. So a write lets the
// connections that are waiting get their seats first. If that takes too long, or the port is crowded, it passes them, and
// those that have hung up by the time they get theirs may not write. TLS needs none of this,
// since no command comes before the handshake.

// door is a gateway's listener. Its counts change under the lock of the leavers.
type door struct {
	net.Listener
	of    *leavers
	queue *link.Queue
	pace  *admit.Port

	inHand   int           // 1 from just before a connection leaves the queue, until the next Accept.
	done     int           // Connections that have got a seat, or been turned away.
	passedTo int           // A write has passed the connections up to this count.
	moved    chan struct{} // Nil unless someone waits.
}

func (v *leavers) newDoor(listener net.Listener, queue *link.Queue, pace *admit.Port) net.Listener {
	if queue == nil {
		return listener
	}
	d := &door{Listener: listener, of: v, queue: queue, pace: pace}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.doors = append(v.doors, d)
	return d
}

// Accept takes it that the caller has dealt with the last connection.
func (d *door) Accept() (net.Conn, error) {
	d.hold(0, d.inHand)
	d.queue.Await()
	d.hold(1, 0)
	socket, err := d.Listener.Accept()
	if err != nil {
		d.hold(0, 0)
	}
	return socket, err
}

func (d *door) hold(inHand, done int) {
	d.of.mu.Lock()
	defer d.of.mu.Unlock()
	if d.inHand, d.done = inHand, d.done+done; d.passed() && d.waiting() == 0 {
		d.passedTo = 0
	}
	if d.moved != nil {
		close(d.moved)
		d.moved = nil
	}
}

// waiting may count one connection twice.
func (d *door) waiting() int { return d.inHand + d.queue.Len() }

func (d *door) passed() bool { return d.done < d.passedTo }

// lockBehindArrivals takes the lock once the connections that have come so far have their seats, or have been passed.
func (v *leavers) lockBehindArrivals() {
	v.mu.Lock()
	for _, d := range v.doors {
		var graceOver <-chan time.Time
		end, late := d.done+d.waiting(), false
		for ; d.done < end; end = min(end, d.done+d.waiting()) {
			if late || d.passed() || d.pace.Crowded() {
				d.passedTo = max(d.passedTo, end)
				break
			}
			if graceOver == nil {
				graceOver = time.After(acceptGrace)
			}
			if d.moved == nil {
				d.moved = make(chan struct{})
			}
			moved := d.moved
			v.mu.Unlock()
			select {
			case <-moved:
			case <-graceOver:
				late = true
			}
			v.mu.Lock()
		}
	}
}
