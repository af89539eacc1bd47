package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestWatchedKeysMayHoldMoreThanOneRead(t *testing.T) {
	f := newFake()
	c, other := f.connect(t), f.connect(t)
	watch := "WATCH"
	for i := range shard.MaxBatchBytes/shard.MaxValueBytes + 1 {
		key := fmt.Sprint("{w}", i)
		c.send(encode("SET", key, strings.Repeat("x", shard.MaxValueBytes)))
		c.expect(key, c.receive(), "+OK")
		watch += " " + key
	}
	for body, reply := range map[string]string{"SET {w}n 1": "[+OK]", "GET {w}absent": "[$-1]", "PING": "[+PONG]"} {
		c.expect(body, strings.Join(c.pipeline(watch, "MULTI", body, "EXEC"), " "), "+OK +OK +QUEUED "+reply)
		c.expect("the watch", c.do("%s", watch), "+OK")
		other.expect("a change", other.do("PEXPIRE {w}4 %d", time.Hour.Milliseconds()), ":1")
		c.expect(body, strings.Join(c.pipeline("MULTI", body, "EXEC"), " "), "+OK +QUEUED *-1")
	}
}

func TestAFullTransactionFailsOnlyItsBadIncrements(t *testing.T) {
	c := newFake().connect(t)
	commands, want := []string{"MULTI"}, []string{}
	for i := range shard.MaxBatchKeys {
		commands, want = append(commands, fmt.Sprint("INCR {i}", i)), append(want, ":1")
		if i%300 == 7 {
			c.expect("a text", c.do("SET {i}%d x", i), "+OK")
			want[i] = "-ERR value is not an integer or out of range"
		}
	}
	replies := c.pipeline(append(commands, "EXEC")...)
	c.expect("EXEC", replies[len(replies)-1], "["+strings.Join(want, " ")+"]")
}
