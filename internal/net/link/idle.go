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

// attend follows Options.Client, and may return long before the connection ends.
func (c *Conn) attend() {
	var resume func()
	goOn := func(more bool) {
		for ; more; more = c.serve() {
			if !c.midFrame() && c.makeRoom(0) && !c.takeOpened() && Park(c.socket.Conn, resume) {
				return
			}
		}
		for _, end := range slices.Backward(c.deferred) {
			end()
		}
	}
	resume = func() { goOn(c.serve()) } // Park would take a system call to find the input that has resumed it.
	goOn(c.serve != nil)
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
