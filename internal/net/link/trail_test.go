package link

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/wire"
)

// countingConn counts the writes of all of a session's connections, and the copies of one frame on its own.
type countingConn struct {
	net.Conn
	writes *int
	sought []byte
	copies int
}

func (c *countingConn) TryWrite(p []byte) (int, error) {
	*c.writes++
	c.copies += bytes.Count(p, c.sought)
	return len(p), nil
}

func TestCopiesTakeWritesOfTheirOwnOnlyWhereSomebodyWouldWait(t *testing.T) {
	const frames = 200
	frameOf := func(m wire.Message, size int) []byte {
		var e wire.Encoder
		e.Add(1<<60, 7, m)
		return append(e.Take(), make([]byte, size)...)
	}
	for name, c := range map[string]struct {
		frame          []byte
		gap            time.Duration
		writes, copies int // For each frame.
	}{
		"notices at the peak":    {frameOf(&wire.Append{}, 100), 3 * time.Millisecond, 1, 3},
		"batches at the peak":    {frameOf(&wire.Append{}, 9000), 8 * time.Millisecond, 2, 2},
		"few writes":             {frameOf(&wire.Append{}, 100), 25 * time.Millisecond, 3, 3},
		"a busy standby's word":  {frameOf(&wire.Progress{}, 900), 28 * time.Millisecond, 1, 3},
		"a quiet standby's word": {frameOf(&wire.Progress{}, 10), 200 * time.Millisecond, 3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sh, last := defaultTuning.far[wire.Live], append(bytes.Clone(c.frame), "the last"...)
				writes, ends, conns := 0, []*countingConn{}, []*Conn{}
				for range sh.size() {
					end := &countingConn{writes: &writes, sought: last}
					ends, conns = append(ends, end), append(conns, newLaneConn(end))
				}
				lane := &outLane{session: newSession(sh, conns)}
				for range frames - 1 {
					lane.transmit(c.frame)
					time.Sleep(c.gap)
				}
				lane.transmit(last)
				time.Sleep(unhurriedTrailFor)
				synctest.Wait()
				carriers := 0
				for _, end := range ends {
					carriers += min(end.copies, 1)
				}
				if writes/frames != c.writes || carriers != c.copies {
					t.Errorf("%d frames took %d writes, and the last went on %d connections", frames, writes, carriers)
				}
			})
		})
	}
}
