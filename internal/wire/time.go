package wire

import "github.com/cascade-kv/cascade/internal/shard"

// TimeOfDay follows a Pong, and gives the answerer's own wall clock (W3).
type TimeOfDay struct {
	Asker shard.BootID
	Sent  shard.Instant // The ping's, on the asker's clock.
	Wall  shard.WallTime
}

func (m *TimeOfDay) walk(c *codec) {
	number(c, &m.Asker)
	number(c, &m.Sent)
	number(c, &m.Wall)
}
