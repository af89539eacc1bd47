package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// collectionScript has what the comparison with Valkey cannot judge. An @ stands for a tag.
const collectionScript = `
	HSET @h a 1 b 2                      => :2
	GET @h                               => -WRONGTYPE...
	MGET @h @none                        => [$-1 $-1]
	CS.GET @h                            => -WRONGTYPE...
	CS.GET @h MAXAGE 100                 => -WRONGTYPE...
	CS.MGET 1 @h                         => [[$-1 # # #]]
	CS.SCAN @                            => [['@h' $-1] # #]
	CS.INCRBY @h 1                       => -WRONGTYPE...
	CS.READ @h DO HGETALL @h             => [['a' '1' 'b' '2'] # #]
	CS.READ @h MAXAGE 5000 DO HLEN @h    => [:2 # #]
	CS.READ @h DO SCARD @h               => -WRONGTYPE...
	CS.READ @h DO HDEL @h a              => -ERR CS.WRITE is for...
	CS.READ @h DO HLEN @other            => -ERR the key of CS.READ...
	CS.READ @h DO PING @h                => -ERR "PING" is no command on...
	CS.READ @h DO GET @h                 => -WRONGTYPE...
	CS.READ @h DO TYPE @h                => [+hash ...
	CS.READ @h HLEN @h                   => -ERR syntax error...
	CS.WRITE @h IFVERSION 0 DO HDEL @h a => -CONFLICT...
	ZADD @z 1 a 2 b                      => :2
	CS.WRITE @z ID @ DO ZPOPMIN @z       => [['a' '1'] # #]
	CS.WRITE @z ID @ DO ZPOPMIN @z       => [['a' '1'] # #]
	CS.WRITE @z ID @ DO ZPOPMAX @z       => -ERR this ID was used...
	CS.CHANGES TAG @ AFTER 0             => [[[# 'members' '@h' ['hash' :2 'whole' ['a' '1' 'b' '2'] []] :0]...
	MULTI                                => +OK
	SADD @s a                            => +QUEUED
	EXPIRE @s 1000 NX                    => +QUEUED
	EXPIRE @s 2000 LT                    => +QUEUED
	PTTL @s                              => +QUEUED
	SRANDMEMBER @s -2                    => +QUEUED
	PUBLISH @news hello                  => +QUEUED
	SPOP @s                              => +QUEUED
	EXISTS @s                            => +QUEUED
	EXEC                                 => [:1 :1 :0 :1000000 ['a' 'a'] # 'a' :0]
	SINTER a b c d                       => -ERR the keys are in different shards...
	SUNIONSTORE a b c d                  => -ERR the keys are in different shards...
	SADD @s a                            => :1
	SMOVE @s cascade:restoring:@ a       => -ERR only ...
	LPUSH @l a b                         => :2
	CS.WRITE @l ID @l DO RPOP @l         => ['a' # #]
	CS.WRITE @l ID @l DO RPOP @l         => ['a' # #]
	CS.CHANGES TAG @ AFTER 0             => [[...[# 'members' '@l' ['list' :1 'whole' ['-2' 'b'] []] :0]] # #]
	SCAN 0 MATCH @* TYPE list            => ['0' ['@l']]
	XADD @x 1-1 a b                      => '1-1'
	XGROUP BAD @x                        => -ERR unknown subcommand 'BAD'...
	XGROUP CREATE @x g 0                 => +OK
	CS.WRITE @x DO XGROUP CREATE @x g 0  => -ERR Consumer Group name already exists
	CS.WRITE @x ID @x DO XREADGROUP GROUP g c STREAMS @x > => [[['@x' [['1-1' ['a' 'b']]]]] # #]
	CS.WRITE @x ID @x DO XREADGROUP GROUP g c STREAMS @x > => [[['@x' [['1-1' ['a' 'b']]]]] # #]
	SCAN 0 MATCH @* TYPE stream          => ['0' ['@x']]
	FUNCTION LIST                        => -ERR unknown command 'FUNCTION'; Cascade has no functions...
	CS.DELTAG @                          => [# #]
	EXISTS @h @z @s @l @x                   => :0`

// fieldScript shows that a field's deadline is never taken for its key's.
const fieldScript = `
	HSETEX @h PXAT 8000000000000 FIELDS 2 a 1 b 2 => :1
	TTL @h                                        => :-1
	TTL @h                                        => :-1
	CS.CHANGES TAG @ AFTER 0                      => [[[# 'members' '@h' ['hash' :2 'whole' ['a' '1' 'b' '2'] [] [:8000000000000 :8000000000000]] :0]...
	PEXPIREAT @h 9000000000000 NX                 => :1
	PEXPIRETIME @h                                => :9000000000000
	CS.HPUT @h a 1 0                              => -ERR unknown command...
	HPEXPIRE @h 1 FIELDS 1 a                      => [:1]`

func TestCollections(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: testShards, GatewaysPerRegion: 1})
	for i, addr := range []string{cluster.Nodes[3].RESP, cluster.Gateways[0].RESP} {
		for _, mode := range []string{"READONLY", "READWRITE"} {
			c, tag := dial(t, addr), fmt.Sprint(mode, i)
			c.do("%s", mode)
			c.play(strings.ReplaceAll(collectionScript, "@", "{"+tag+"}"))
			c.playAtOnce(strings.ReplaceAll(collectionScript, "@", "{piped"+tag+"}"))

			long := strings.Repeat("x", shard.MaxMemberBytes)
			add := func(short, long, want string) { // It is too long for an inline command.
				c.send(encode("SADD", tag, short, long))
				c.expect("SADD of a long member", c.receive(), want)
			}
			add("a", long+"x", "-TOOLARGE...")
			add("a", long, ":2")
			c.play(fmt.Sprintf("PEXPIRE %s 1 => :1", tag))
			eventually(t, "a large set expires", func() bool { return c.do("SCARD %s", tag) == ":0" })
			add("b", long, ":2")
			c.play(fmt.Sprintf("SISMEMBER %s a => :0\nTTL %[1]s => :-1", tag))

			c.play(strings.ReplaceAll(fieldScript, "@", "{fields"+tag+"}"))
			eventually(t, "a field expires", func() bool { return c.do("HLEN {fields%s}h", tag) == ":1" })
			c.play(strings.ReplaceAll("HGETALL @h => ['b' '2']\nPEXPIRETIME @h => :9000000000000", "@", "{fields"+tag+"}"))
		}
	}
}

func TestANewCommandWaitsForItsFeatureLevel(t *testing.T) {
	_, addr := newFake().serve(t, Options{Level: atLevel(shard.Level4)})
	dial(t, addr).play(`
		APPEND k a                => -ERR 'append' needs feature level 5...
		CS.WRITE k DO SET k a     => -ERR 'set' needs feature level 5...
		CS.READ k DO STRLEN k     => -ERR 'strlen' needs feature level 5...
		MULTI                     => +OK
		SET k 1                   => +QUEUED
		APPEND k a                => -ERR 'append' needs feature level 5...
		EXEC                      => -EXECABORT...
		EXISTS k                  => :0`)
}
