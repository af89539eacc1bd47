package resp

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheSlowLogShowsOnlyANameAndAKey(t *testing.T) {
	for input, want := range map[string]string{
		encode("SET", "k", "secret"):                                "[set k]",
		encode("SET", "k", strings.Repeat("secret\r\n", 99)):        "[set k]",
		encode("AUTH", "secret"):                                    "[auth]",
		encode("AUTH", strings.Repeat("secret", 99)):                "[auth]",
		encode("HELLO", "3", "AUTH", "u", "secret") + "GET k\r\n":   "[get k]",
		encode("MULTI") + encode("INCR", "n") + encode("INCR", "m"): "[incr n]",
		encode("secret"): "[(unknown)]",
		"*9\r\n?":        "[(unknown)]",
		"":               "[(unknown)]",
	} {
		if got := fmt.Sprint(describeHead([]byte(input[:min(len(input), headBytes)]))); got != want {
			t.Errorf("%.40q: got %s, want %s", input, got, want)
		}
	}
}

func TestMonitoringCommands(t *testing.T) {
	c := newFake().connect(t)
	c.play(`
		ROLE => ['master' :0 []]
		CLIENT SETNAME me => +OK
		CLIENT SETINFO LIB-NAME "a\nid=9" => +OK
		CLIENT LIST => 'id=1 addr=... name=me age=... flags=N db=0 sub=0 user=default resp=2 lib-name= tot-cmds=3 ...'
		CLIENT LIST ID 7 1 => 'id=1 ...'
		CLIENT LIST TYPE pubsub => ''
		CLIENT LIST TYPE other => -ERR syntax error
		CLIENT KILL 127.0.0.1:1 => -ERR No such client
		CLIENT KILL ID 1 => :0
		CLIENT KILL ID x => -ERR syntax error
		CLIENT KILL NAME me SKIPME => -ERR syntax error
		CLIENT KILL MAXAGE 9999 SKIPME no => :0
		CONFIG SET maxmemory 1 => -ERR only slowlog-log-slower-than can be set
		CONFIG SET slowlog-log-slower-than 0 => +OK
		GET k => $-1
		SLOWLOG GET 1 => [[# # # ['get' 'k'] '127.0.0.1:...' 'me']]
		SLOWLOG GET -2 => -ERR count should ...`)
	for range 2 * slowLogLength {
		c.do("PING")
	}
	c.play(`
		SLOWLOG LEN => :128
		CONFIG SET slowlog-log-slower-than -1 => +OK
		SLOWLOG RESET => +OK
		SLOWLOG GET -1 => []
		CLIENT KILL NAME me SKIPME no => :1`)
	c.expectClosed()
}

func BenchmarkTimingOfABatch(b *testing.B) {
	f := newFake()
	c := newConn(NewServer(Options{Shards: testShards, Local: f, Router: f}), nil, 1)
	c.stream.buf, c.batchCommands = []byte(strings.Repeat(encode("GET", "{u42}:profile"), 8)), 9
	c.stream.received = offset(len(c.stream.buf))
	b.ReportAllocs()
	for b.Loop() {
		c.presence.batchAt++
		c.presence.movedAt++
		c.startTiming(c.presence.batchAt)
		c.countBatch()
		c.stopTiming()
	}
}
