package resp

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// Input for a closed socket draws a reset. A client that gets one while it is sending drops the replies that
// it has not read, and repeats their writes. So a connection first ends its own half, and discards its input.

// linger says how long that goes on, unless the client closes.
type linger struct {
	silence time.Duration // For a client that sends nothing. One that does is given hiccupTime.
	limit   time.Duration
}

// briefLinger is for a client that has nothing to repeat.
var briefLinger = linger{silence: lingerTime, limit: lingerTime}

func (c *conn) linger() linger {
	switch {
	case !c.lastCall.wrote || clock.Now().Sub(c.presence.movedAt) > StopTime:
		return briefLinger
	case c.library.closesAtEOF() || c.mayBeIoredis():
		return linger{silence: longLastCallTime, limit: longLastCallTime}
	default: // A pool may never look at an idle connection.
		return linger{silence: lingerTime, limit: longLastCallTime}
	}
}

// hangUp closes a socket. It counts its looks, since the server itself may stand still.
func (l linger) hangUp(socket net.Conn) {
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(lingerTime))
	if half, ok := socket.(interface{ CloseWrite() error }); !ok || half.CloseWrite() != nil {
		return
	}
	for waited, end := time.Duration(0), l.silence; waited < min(end, l.limit); waited += lastCallLook {
		_ = socket.SetReadDeadline(time.Now().Add(lastCallLook))
		if n, err := io.Copy(io.Discard, socket); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if n > 0 {
			end = max(end, waited+hiccupTime)
		}
	}
}
