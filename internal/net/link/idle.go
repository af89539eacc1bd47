package link

import (
	"errors"
	"net"
	"slices"

	"github.com/cascade-kv/cascade/internal/net/poll"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Adopt moves the socket of a Redis client's connection to package poll, if it can. Nobody may be
// reading or writing, and the result takes the connection's place.
func Adopt(nc net.Conn) net.Conn { return adopt(nc, poll.ByTicks) }

func adopt(nc net.Conn, pace poll.Pace) net.Conn {
	switch c := nc.(type) {
	case *net.TCPConn:
		if polled := poll.Adopt(c, pace); polled != nil {
			return polled
		}
	case *guest:
		c.Conn = adopt(c.Conn, pace)
	case batching:
		c.records.socket = newBatchingSocket(adopt(c.records.Conn, pace))
	case *secureConn:
		c.moving.Lock()
		defer c.moving.Unlock()
		c.Conn = adopt(c.Conn, pace)
		c.records.socket = newSocket(c.Conn)
	}
	return nc
}

// Park is poll.Socket.Park for any connection. It reports false for one that has not been adopted,
// or whose layers may hold input. The caller then waits in a read.
func Park(nc net.Conn, resume func()) bool { return Notify(nc, func() { poll.Go(resume) }) }

// Notify is to poll.Socket.Notify what Park is to its Park.
func Notify(nc net.Conn, ready func()) bool {
	switch c := nc.(type) {
	case *poll.Socket:
		return c.Notify(ready)
	case *faultyConn:
		return Notify(c.Conn, ready)
	case *guest:
		return len(c.first) == 0 && Notify(c.Conn, ready)
	case batching:
		return c.records.notify(ready)
	case *secureConn:
		return c.records.notify(ready)
	}
	return false
}

func (r *records) notify(ready func()) bool {
	if !r.dry {
		return false
	}
	r.buffers.setAside()
	return Notify(r.Conn, ready)
}

// ReadNow reads from a connection that Notify has found ready. It returns no bytes and no error where Read would
// wait, as for the rest of a TLS record. On a connection that has not been adopted it is Read.
func ReadNow(nc net.Conn, p []byte) (int, error) {
	switch c := nc.(type) {
	case *poll.Socket:
		return c.ReadNow(p)
	case *guest:
		if len(c.first) == 0 {
			return ReadNow(c.Conn, p)
		}
	case batching:
		return c.records.readNow(c, p)
	case *secureConn:
		return c.records.readNow(c, p)
	}
	return nc.Read(p)
}

func (r *records) readNow(opened net.Conn, p []byte) (int, error) {
	r.impatient = r.polled != nil
	n, err := opened.Read(p)
	r.impatient = false
	if errors.Is(err, errNothingYet) {
		return n, nil
	}
	return n, err
}

// Forget is poll.Socket.Forget for any connection.
func Forget(nc net.Conn) {
	if polled, ok := bare(nc).(*poll.Socket); ok {
		polled.Forget()
	}
}

// InputSince is poll.Socket.InputSince for any connection. It reports false for one that has not been adopted.
func InputSince(nc net.Conn) (shard.Instant, bool) {
	if polled, ok := bare(nc).(*poll.Socket); ok {
		return polled.InputSince(), true
	}
	return 0, false
}

// OnStall is poll.Socket.OnStall for any connection. It reports false for one that has not been adopted.
func OnStall(nc net.Conn, call func()) bool {
	polled, ok := bare(nc).(*poll.Socket)
	if ok {
		polled.OnStall(call)
	}
	return ok
}

// Attend lets Options.Client return without ending the connection. From then on serve is called whenever there is
// something to read, until it reports false. It may block. In between, the connection takes no goroutine and no buffer.
func (c *Conn) Attend(serve func() (more bool)) { c.serve = serve }

// Defer is for Options.Client. Its calls run in reverse once the connection has been served.
func (c *Conn) Defer(end func()) { c.deferred = append(c.deferred, end) }

// AttendAtOnce adds a first stage to Attend, for a little input. It runs on the loop of package poll, and must not block. It takes
// frames by FrameAtHand, and reports whether it has done all that they ask. If not, serve is called next, even with nothing to read.
func (c *Conn) AttendAtOnce(begin func() (done bool)) { c.begin = begin }

// attend follows Options.Client, and may return long before the connection ends.
func (c *Conn) attend() {
	var ready func()
	parks := func() bool { return !c.midFrame() && c.makeRoom(0) && !c.takeOpened() && Notify(c.socket.Conn, ready) }
	goOn := func(more bool) {
		for ; more; more = c.serve() {
			if parks() {
				return
			}
		}
		for _, end := range slices.Backward(c.deferred) {
			end()
		}
	}
	resume := func() { goOn(c.serve()) } // Notify would take a system call to find the input that has resumed it.
	ready = func() { poll.Go(resume) }
	if bottom := c.socket.bottomUnderFaults(); c.begin != nil && bottom != nil && bottom.polled != nil {
		bottom.polled.AllowAtOnce(func() {
			if !c.readAtOnce(bottom) || !c.begin() || !parks() {
				ready()
			}
		})
	}
	goOn(c.serve != nil)
}

// thinBytes is the most input after which a connection is read at once again. One that brings more goes straight to a worker.
const thinBytes = 512

// readAtOnce takes a little input of a connection that was parked, without waiting. It reports false if that is left to ReadFrame.
func (c *Conn) readAtOnce(bottom *socket) bool {
	if c.thick || c.socket.faulty != nil && c.socket.faulty.deaf() {
		return false
	}
	var err error
	bottom.impatient = true
	c.in, err = c.socket.readMore(borrowScrap())
	bottom.impatient = false
	c.thick = len(c.in) > thinBytes
	return err == nil || errors.Is(err, errNothingYet) // An error that lasts is met again.
}

// FrameAtHand is ReadFrame for a frame that is Buffered, and has at most maxBytes. Otherwise it returns nil.
func (c *Conn) FrameAtHand(maxBytes int) []byte {
	size := c.nextSize()
	if size > int64(lengthBytes+maxBytes) || !c.Buffered() {
		return nil
	}
	frame := c.in[c.taken:][lengthBytes:size:size]
	c.taken += int(size)
	return frame
}

// takeOpened reports whether TLS held more behind a read that filled its buffer, as a greeting's does. If so it takes a byte.
func (c *Conn) takeOpened() bool {
	secure, ok := c.socket.underFaults().(*secureConn)
	if !ok || secure.records.dry {
		return false
	}
	r := &secure.records
	var first [1]byte
	r.atHandOnly = true
	n, err := secure.session.Read(first[:]) // An error that lasts is met again.
	if r.atHandOnly, r.dry = false, errors.Is(err, errNothingYet); n > 0 {
		c.in = append(borrow(), first[0])
	}
	return n > 0
}
