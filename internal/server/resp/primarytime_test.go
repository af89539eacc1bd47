package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// In each case the node's time differs from the primary's, by its clock or by a write's way there.
func TestOnlyThePrimaryJudgesTime(t *testing.T) {
	const hour = shard.WallTime(time.Hour / time.Millisecond)
	for _, off := range []walltime.Span{walltime.Exactly(-hour), walltime.Exactly(hour), {Latest: hour}, {Earliest: -hour}} {
		t.Run(fmt.Sprint(off), func(t *testing.T) {
			_, addr := newFake().serve(t, Options{TimeOfDay: func() walltime.Span {
				return walltime.Span{Earliest: clock.Wall() + off.Earliest, Latest: clock.Wall() + off.Latest}
			}})
			c, now := dial(t, addr), clock.Wall()
			c.play(fmt.Sprintf(`
				SET k v EX 1000   => +OK
				EXPIRE k 2 GT     => :0
				EXPIRE k 2000 LT  => :0
				EXPIRE k 2000 GT  => :1
				EXPIRE k 1000 LT  => :1
				MULTI             => +OK
				SET {t}a 5 PXAT %d => +QUEUED
				INCR {t}a         => +QUEUED
				GET {t}a          => +QUEUED
				SET {t}b 5 PXAT %d => +QUEUED
				INCR {t}b         => +QUEUED
				GET {t}b          => +QUEUED
				SET {t}c v EX 100 => +QUEUED
				EXPIRE {t}c 100 GT => +QUEUED
				PEXPIREAT {t}c %[2]d LT => +QUEUED
				PTTL {t}c         => +QUEUED
				EXEC              => [+OK :1 '1' +OK :6 '6' +OK :0 :0 :100000]`, now-hour/2, now+hour/2))
			told := c.pipeline("SET {t}d v PX 60000", "PEXPIRETIME {t}d", "SET {t}e v")[1]
			c.expect("the deadline", c.do("PEXPIRETIME {t}d"), told)
			if off.Earliest != off.Latest {
				var left int
				if _, err := fmt.Sscanf(c.do("TTL k"), ":%d", &left); err != nil || left < 900 || left > 1000 {
					t.Errorf("with a tied vote, TTL gives %d of 1000 s: %v", left, err)
				}
			}
		})
	}
}
