package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// In a dialogue, each line starts with the letter of a connection. Those of a and b are to one server, and w to another.
// A line without a command only receives. An @ stands for a tag, and ID for the id of b.
// The key @end shows that nothing else was invalidated, since one shard's changes come in order.
var dialogues = map[string]string{
	"every read": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON => +OK
		a MGET @1 @2 => [_ _]
		a HGET @h f => _
		w SET @unread v => +OK
		w SET @2 v => +OK
		a => >['invalidate' ['@2']]
		w SET @2 again => +OK
		w HSET @h f v => :1
		a => >['invalidate' ['@h']]
		a HGET @h f => 'v'
		w HDEL @h f => :1
		a => >['invalidate' ['@h']]
		a CLIENT TRACKINGINFO => {'flags' <'on'> 'redirect' :0 'prefixes' []}`,
	"no loop": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON NOLOOP => +OK
		a MGET @1 @2 @end => [_ _ _]
		a SET @1 v => +OK
		a MULTI => +OK
		a INCR @2 => +QUEUED
		a EXEC => [:1]
		w SET @end v => +OK
		a => >['invalidate' ['@end']]`,
	"opting in": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON OPTIN => +OK
		a CLIENT CACHING NO => -ERR CLIENT CACHING NO is only valid...
		a CLIENT CACHING YES => +OK
		a MULTI => +OK
		a PTTL @1 => +QUEUED
		a GET @2 => +QUEUED
		a EXEC => [:-2 _]
		a GET @3 => _
		a CLIENT CACHING YES => +OK
		a GET @end => _
		a GET @4 => _
		w MSET @3 v @4 v @2 v => +OK
		a => >['invalidate' ['@2']]
		w SET @end v => +OK
		a => >['invalidate' ['@end']]
		a CLIENT TRACKING ON OPTOUT => -ERR You can't switch OPTIN/OPTOUT...
		a CLIENT TRACKING ON BCAST => -ERR You can't switch BCAST...`,
	"opting out": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON OPTOUT => +OK
		a CLIENT CACHING NO => +OK
		a GET @1 => _
		a GET @end => _
		w MSET @1 v @end v => +OK
		a => >['invalidate' ['@end']]`,
	"opting in within a transaction": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON OPTIN => +OK
		a MULTI => +OK
		a GET @1 => +QUEUED
		a CLIENT CACHING YES => +QUEUED
		a GET @2 => +QUEUED
		a GET @end => +QUEUED
		a EXEC => [_ +OK _ _]
		a GET @3 => _
		w MSET @1 v @3 v @2 v => +OK
		a => >['invalidate' ['@2']]
		w SET @end v => +OK
		a => >['invalidate' ['@end']]`,
	"opting out within a transaction": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON OPTOUT => +OK
		a MULTI => +OK
		a GET @1 => +QUEUED
		a CLIENT CACHING NO => +QUEUED
		a GET @2 => +QUEUED
		a EXEC => [_ +OK _]
		a GET @end => _
		w MSET @2 v @1 v => +OK
		a => >['invalidate' ['@1']]
		w SET @end v => +OK
		a => >['invalidate' ['@end']]`,
	"prefixes": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON PREFIX @ => -ERR PREFIX option requires BCAST...
		a CLIENT TRACKING ON BCAST PREFIX @a PREFIX @ab => -ERR Prefix ...
		a CLIENT TRACKING ON BCAST NOLOOP PREFIX @a PREFIX wide@ => +OK
		w SET @b v => +OK
		w SET @a1 v => +OK
		a => >['invalidate' ['@a1']]
		a SET @a2 v => +OK
		w SET wide@ v PX 200 => +OK
		a => >['invalidate' ['wide@']]
		a => >['invalidate' ['wide@']]
		a GET wide@ => _`,
	"redirection in RESP2": `
		a CLIENT TRACKING ON REDIRECT 999999 => -ERR The client ID you want redirect to does not exist
		a CLIENT TRACKING ON REDIRECT ID => +OK
		b SUBSCRIBE __redis__:invalidate => ['subscribe' '__redis__:invalidate' :1]
		a GET @1 => $-1
		w SET @1 v => +OK
		b => ['message' '__redis__:invalidate' ['@1']]
		a PING => +PONG`,
	"while a command blocks": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON => +OK
		a GET @1 => _
		a BLPOP @queue 0
		w SET @1 v => +OK
		a => >['invalidate' ['@1']]
		w RPUSH @queue job => :1
		a => ['@queue' 'job']`,
	"patterns": `
		a PSUBSCRIBE @* wide@:? exact@ => ['psubscribe' '@*' :1]
		a => ['psubscribe' 'wide@:?' :2]
		a => ['psubscribe' 'exact@' :3]
		a SUBSCRIBE @news => ['subscribe' '@news' :4]
		w SPUBLISH @news no => :0
		w PUBLISH wide@:12 no => :0
		w PUBLISH @news 1 => #
		a => ['message' '@news' '1']
		a => ['pmessage' '@*' '@news' '1']
		w PUBLISH wide@:1 2 => #
		a => ['pmessage' 'wide@:?' 'wide@:1' '2']
		a PUNSUBSCRIBE @* => ['punsubscribe' '@*' :3]
		w PUBLISH @other no => #
		w PUBLISH exact@ 3 => #
		a => ['pmessage' 'exact@' 'exact@' '3']`,
	"counts": `
		w PUBSUB NUMSUB @1 => ['@1' :0]
		a SUBSCRIBE @1 => ...
		b SUBSCRIBE @1 => ...
		b SSUBSCRIBE @1 => ...
		b PSUBSCRIBE @1 => ...
		w PUBSUB NUMSUB @2 @1 => ['@2' :0 '@1' :2]
		w PUBSUB SHARDNUMSUB @1 => ['@1' :1]
		w PUBSUB NUMSUB => []`,
	"expiries": `
		w CONFIG SET notify-keyspace-events KEx => +OK
		a SUBSCRIBE __keyspace@0__:@1 => ...
		b PSUBSCRIBE __keyspace@0__:@* => ...
		w MSET @1 v @2 v => +OK
		w DEL @2 => :1
		w PEXPIRE @1 1 => :1
		a => ['message' '__keyspace@0__:@1' 'expired']
		b => ['pmessage' '__keyspace@0__:@*' '__keyspace@0__:@1' 'expired']`,
}

// ownDialogues are those to which Valkey gives other answers.
var ownDialogues = map[string]string{
	"own writes": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON => +OK
		a GET @1 => _
		a SET @1 v => >['invalidate' ['@1']]
		a => +OK
		a GET @1 => 'v'
		a SET @1 v NX => _
		a EVAL "return redis.call('del',ARGV[1])" 1 @other @1 => >['invalidate' ['@1']]
		a => :1
		a CLIENT TRACKING OFF => +OK
		a CLIENT GETREDIR => :-1`,
	"a tag's deletion": `
		a HELLO 3 => ...
		b HELLO 3 => ...
		a CLIENT TRACKING ON => +OK
		b CLIENT TRACKING ON BCAST PREFIX @ => +OK
		a GET @1 => _
		w CS.DELTAG @ => [# #]
		a => >['invalidate' ['@1']]
		b => >['invalidate' _]`,
	"a numbered database": `
		a HELLO 3 => ...
		a CLIENT TRACKING ON BCAST PREFIX @ => +OK
		a SELECT 9 => +OK
		b SUBSCRIBE __keyevent@9__:expired => ...
		w SELECT 8 => +OK
		w SET @other v PX 1 => +OK
		w SELECT 9 => +OK
		w SET @1 v PX 1 => +OK
		a => >['invalidate' ['@1']]
		b => ['message' '__keyevent@9__:expired' '@1']`,
	"a broken redirection": `
		a HELLO 3 => ...
		b HELLO 3 => ...
		a CLIENT TRACKING ON REDIRECT ID => -ERR the client that you redirect to must first SUBSCRIBE...
		b SUBSCRIBE __redis__:invalidate => ...
		a CLIENT TRACKING ON REDIRECT ID => +OK
		a GET @1 => _
		w SET @1 v => +OK
		b => >['invalidate' ['@1']]
		b QUIT => +OK
		a => >['tracking-redir-broken' #]
		a MULTI => +OK
		a CLIENT TRACKING OFF => +QUEUED
		a EXEC => [-ERR CLIENT TRACKING is not allowed...]`,
}

func playDialogues(t *testing.T, all map[string]string, addr, otherAddr, tag string) {
	for name, dialogue := range all {
		t.Run(name, func(t *testing.T) {
			clients := map[byte]*client{'a': dial(t, addr), 'b': dial(t, addr), 'w': dial(t, otherAddr)}
			own := "{" + tag + strings.NewReplacer(" ", "", "'", "").Replace(name) + "}"
			words := strings.NewReplacer("@0__", "@0__", "@9__", "@9__", "@", own, "REDIRECT ID", "REDIRECT "+clients['b'].do("CLIENT ID")[1:])
			for line := range strings.Lines(strings.TrimSpace(words.Replace(dialogue))) {
				line = strings.TrimSpace(line)
				command, pattern, answered := strings.Cut(line[2:], "=> ")
				c := clients[line[0]]
				if command != "" {
					c.send(command + "\r\n")
				}
				if answered {
					c.expect(line, c.receive(), pattern)
				}
				if t.Failed() {
					return
				}
			}
		})
	}
}

func TestTrackingAndPatterns(t *testing.T) {
	cluster := startWithGateway(t)
	node, gateway := cluster.Nodes[0].RESP, cluster.Gateways[0].RESP
	for name, addrs := range map[string][2]string{"node": {node, gateway}, "gateway": {gateway, cluster.Nodes[2].RESP}} {
		t.Run(name, func(t *testing.T) {
			playDialogues(t, dialogues, addrs[0], addrs[1], name)
			playDialogues(t, ownDialogues, addrs[0], addrs[1], name)
		})
	}

	t.Run("a subscriber that has left is not counted", func(t *testing.T) {
		asker, here, there := dial(t, node), dial(t, gateway), dial(t, cluster.Nodes[1].RESP)
		here.play("SUBSCRIBE room => ...")
		there.play("SUBSCRIBE room => ...")
		asker.play("PUBSUB NUMSUB room => ['room' :2]")
		for left, c := range []*client{here, there} {
			noError(t, c.Close())
			eventually(t, "the count falls", func() bool { return asker.do("PUBSUB NUMSUB room") == fmt.Sprintf("['room' :%d]", 1-left) })
		}
	})

	t.Run("a read just before FLUSHDB is invalidated", func(t *testing.T) {
		c := dial(t, node)
		c.play("HELLO 3 => ...\nSELECT 7 => +OK\nSET price 1 => +OK\nCLIENT TRACKING ON => +OK")
		c.playAtOnce("SET other 1 => +OK\nGET price => '1'\nFLUSHDB => >['invalidate' ...]")
	})

	t.Run("a read between two own writes stays tracked", func(t *testing.T) {
		c := dial(t, gateway)
		c.play("HELLO 3 => ...\nCLIENT TRACKING ON => +OK")
		c.send(strings.Repeat("INCR piped\r\nGET piped\r\n", 50))
		cached := ""
		for replies := 0; replies < 100; {
			switch got := c.receive(); got[0] {
			case '>':
				cached = ""
			case ':':
				if replies++; cached != "" {
					t.Fatalf("%s was still cached at the reply %s", cached, got)
				}
			default:
				cached, replies = got, replies+1
			}
		}
		dial(t, node).play("DEL piped => :1")
		c.expect("the last", c.receive(), ">['invalidate' ['piped']]")
	})
}

func TestAGatewayWithoutAProofHasItsClientsDropAll(t *testing.T) {
	t.Parallel()
	cluster := startWithGateway(t)
	keys, prefixes := dial(t, cluster.Gateways[0].RESP), dial(t, cluster.Gateways[0].RESP)
	keys.play("HELLO 3 => ...\nCLIENT TRACKING ON => +OK\nGET {t}k => _")
	prefixes.play("HELLO 3 => ...\nCLIENT TRACKING ON BCAST PREFIX {t} => +OK")
	for _, n := range cluster.Nodes {
		n.Pause()
	}
	keys.expect("no proof", keys.receive(), ">['invalidate' ...]") // A key that was not yet covered goes by its name.
	prefixes.expect("no proof", prefixes.receive(), ">['invalidate' _]")
	for _, n := range cluster.Nodes {
		n.Resume()
	}
	prefixes.expect("the end of the gap", prefixes.receive(), ">['invalidate' _]")
	eventually(t, "a write commits", func() bool { return keys.do("SET {t}later v") == "+OK" })
	prefixes.expect("a later change", prefixes.receive(), ">['invalidate' ['{t}later']]")
}

func TestNamesOfEveryTagNeedARightOfTheirOwn(t *testing.T) {
	_, addr := newFake().serve(t, Options{Level: atLevel(shard.Level5), Authorize: withoutTerms(func(string) auth.Access { return auth.ReadWrite })})
	dial(t, addr).play(`
		AUTH any                             => +OK
		PSUBSCRIBE *                         => -NOPERM ...
		PSUBSCRIBE {u*}:news                 => -NOPERM ...
		PSUBSCRIBE __keyspace@0__:*          => -NOPERM ...
		SUBSCRIBE __keyevent@0__:expired     => -NOPERM ...
		SSUBSCRIBE __keyevent@0__:expired    => -NOPERM ...
		CLIENT TRACKING ON BCAST             => -NOPERM ...
		CLIENT TRACKING ON BCAST PREFIX {u   => -NOPERM ...
		CLIENT GETREDIR                      => :-1
		CONFIG SET notify-keyspace-events KA => -ERR Cascade announces only expiries...`)
}
