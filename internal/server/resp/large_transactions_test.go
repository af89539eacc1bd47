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

// A write's outcome has no room for these values. Some of them are the transaction's own.
func TestATransactionThatWritesMayReadAsMuchAsAnyRead(t *testing.T) {
	c, value := newFake().connect(t), func(letter string) string { return strings.Repeat(letter, shard.MaxValueBytes) }
	c.play("GETSET {r}n 1 => $-1") // The next one is then expected to be small too.
	for _, letter := range []string{"a", "b", "c"} {
		c.send(encode("SET", "{r}"+letter, value(letter)))
		c.expect(letter, c.receive(), "+OK")
	}
	c.send("MULTI\r\nGETDEL {r}a\r\nSETNX {r}b x\r\nINCR {r}c\r\nINCR {r}n\r\n" + encode("SET", "{r}d", value("d")) +
		"MGET {r}a {r}b {r}c {r}d {r}n\r\nEXEC\r\n")
	want := fmt.Sprintf("['%s' :0 -ERR value is not an integer or out of range :2 +OK [$-1 '%s' '%s' '%s' '2']]", value("a"), value("b"), value("c"), value("d"))
	if got := c.receiveMany(8)[7]; got != want {
		t.Errorf("EXEC gave %d bytes and not %d: %.200s", len(got), len(want), got)
	}
}
