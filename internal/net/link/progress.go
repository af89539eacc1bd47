package link

import "github.com/cascade-kv/cascade/internal/shard"

// Progress counts the bytes of a Conn's frames, since it was opened.
type Progress struct {
	Sent    int64 // Given to Send.
	Carried int64 // Of those, the ones that the other machine has acknowledged, as far as the system tells.
}

// Progress tells a large frame on a slow link from a node that does not answer.
func (c *Conn) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := Progress{Sent: c.sent, Carried: c.sent - int64(c.backlog)}
	if s := c.socket.bottom(); s != nil {
		_ = s.raw.Control(func(fd uintptr) { p.Carried -= int64(unacknowledged(fd)) })
	}
	return p
}

// ArrivingAt returns when part of a frame last came without its end, or zero.
func (c *Conn) ArrivingAt() shard.Instant { return shard.Instant(c.arrivingAt.Load()) }

// DelayAck lets the acknowledgement of the next frame that comes wait for one that goes, for about 40 ms.
// Linux does that by itself only if the last one found such a frame.
func (c *Conn) DelayAck() {
	if s := c.socket.bottom(); s != nil {
		_ = s.raw.Control(delayAcks) // It fails only on a closed socket.
	}
}
