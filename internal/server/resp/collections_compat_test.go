//go:build compat

package resp

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/protocol/command"
)

var (
	comparedCommands  = flag.Int("commands", 24000, "how many commands on collections are compared with Valkey's")
	comparedFailovers = flag.Int("failovers", 1, "how many primaries are killed meanwhile")
	comparedSeed      = flag.Uint64("seed", 0, "the seed of those commands")
)

// In a form, a word in lower case stands for one of its choices. A form that starts with ~ has a reply in no order.
const (
	hashForms = "HSET h m v|HSET h m v m v m v|HMSET h m v m|HMSET h m v|HSETNX h m v|HGET h m|HMGET h m m|~HGETALL h|~HKEYS h|~HVALS h|HLEN h|HEXISTS h m|" +
		"HSTRLEN h m|HDEL h m m|HINCRBY h m v|HINCRBY h m n|HINCRBYFLOAT h m score|~HRANDFIELD h all|~HRANDFIELD h all WITHVALUES|" +
		"~HSCAN h 0 COUNT 9999 scanning|HSCAN h x"
	fieldForms = "HEXPIREAT h t FIELDS 2 m m|HEXPIREAT h t f FIELDS two m m|HPEXPIREAT h moment f f FIELDS 1 m|HEXPIRE h over f FIELDS 1 m|HPEXPIRE h over FIELDS 2 m m|" +
		"HPERSIST h FIELDS two m m|HEXPIRETIME h FIELDS two m m|HPEXPIRETIME h FIELDS 3 m m m|HTTL h FIELDS 1 absent|HPTTL h FIELDS two absent absent|HGETDEL h FIELDS two m m|" +
		"HGETEX h until FIELDS two m m|HGETEX h until until FIELDS 1 m|HSETEX h until FIELDS 2 m v m v|HSETEX h setting until setting FIELDS two m v m v|HSETEX h PXAT moment FIELDS 1 m v"
	bitForms = "BITOP logic any any|BITOP logic any any k|BITOP logic bits any bits|BITOP NOT bits k|GET bits|BITFIELD bits|BITFIELD k GET width offset|" +
		"BITFIELD_RO bits GET width offset GET width offset|BITFIELD_RO bits SET width offset v|BITFIELD bits overflow SET width offset amount GET width offset|" +
		"BITFIELD bits overflow INCRBY width offset amount overflow INCRBY width offset amount|BITFIELD any SET width offset"
	setForms = "SADD s m|SADD s m m m m|SADD s m m m m|SREM s m m|SCARD s|SISMEMBER s m|SMISMEMBER s m m|~SMEMBERS s|~SRANDMEMBER s all|SMOVE s s m|" +
		"~SSCAN s 0 COUNT 9999 scanning|~SINTER s s|~SUNION s s s|~SDIFF s s|SUNIONSTORE s s s|SINTERCARD two s s|SINTERCARD 2 s s LIMIT n"
	sortedForms = "ZADD z score m|ZADD z n m n m n m n m|ZADD z n m n m n m n m|ZADD z n m n m n m n m|ZADD z adding score m|ZADD z adding adding score m|" +
		"ZADD z adding n m n m|ZINCRBY z score m|ZREM z m m|ZCARD z|ZSCORE z m|ZMSCORE z m m|ZCOUNT z end end|ZRANK z m|ZREVRANK z m|ZRANK z m WITHSCORE|" +
		"ZRANGE z 0 -1 WITHSCORES|ZRANGE z n n ranging|ZREVRANGE z n n ranging|ZRANGE z end end BYSCORE ranging ranging|ZRANGEBYSCORE z end end ranging|" +
		"ZREVRANGEBYSCORE z end end ranging|ZREMRANGEBYRANK z 0 -9|ZREMRANGEBYRANK z 9 -1|ZPOPMIN z|ZPOPMAX z|~ZRANDMEMBER z all WITHSCORES|" +
		"~ZSCAN z 0 COUNT 9999 NOSCORES scanning|ZUNION two z zs combining combining|ZINTER two z zs combining combining|ZDIFF two z zs combining|" +
		"ZUNIONSTORE z two z zs combining|ZINTERCARD two z zs|ZINTERCARD 2 z z LIMIT n|" +
		"ZADD lex 0 m 0 m 0 m|ZRANGEBYLEX lex name name ranging|ZREVRANGEBYLEX lex name name|ZRANGE lex name name BYLEX ranging|ZLEXCOUNT lex name name"
	listForms = "LPUSH l m|RPUSH l m|LPUSH l m m m m|RPUSH l m m m m|RPUSH l m m m m m m|LPUSHX l m|RPUSHX l m m|LPOP l|RPOP l|LLEN l|LINDEX l n|LINDEX l x|LRANGE l 0 -1|" +
		"LRANGE l n n|LRANGE l n v|LSET l n m|LSET l x m|LINSERT l where m m|LINSERT l where m m|LREM l n m|LREM l v m|LPOS l m|LPOS l m seeking seeking|LPOS l m RANK n COUNT n|" +
		"LMOVE l l hand hand|RPOPLPUSH l l|LTRIM l 1 -2|LMPOP two l l hand|BLPOP l l wait|BRPOP l wait|BLMOVE l l hand hand wait|BRPOPLPUSH l l wait|BLMPOP wait two l l hand"
	// No reply of these shows the time.
	streamForms = "XADD y grow m v|XADD y grow m v|XADD y grow m v m v|XADD y grow m v|XADD y id m v|XADD y trimming grow m v|XADD y NOMKSTREAM grow m|XLEN y|XRANGE y - +|" +
		"XRANGE y bound bound counting|XREVRANGE y bound bound counting|XDEL y id id|XREAD counting STREAMS y y from from|XREAD BLOCK 1 STREAMS y from|XREAD STREAMS y y from|" +
		"XGROUP CREATE y g from creating|XGROUP CREATE y g 0 MKSTREAM|XGROUP CREATECONSUMER y g c|XREADGROUP GROUP g c counting STREAMS y >|XREADGROUP GROUP g c COUNT 2 STREAMS y >|" +
		"XREADGROUP GROUP g c reading STREAMS y y next next|XACK y g id id id|XPENDING y g|XCLAIM y g c 0 id id claiming|XCLAIM y g c 99999999 id claiming|" +
		"XAUTOCLAIM y g c 0 bound autoclaiming|XINFO GROUPS y|XINFO GROUPS y|TYPE y|" +
		`EVAL "local/p=redis.call('xpending',KEYS[1],unpack(ARGV))/for/_,e/in/ipairs(p)/do/e[3]=0/end/return/p" 1 y g bound bound n whose|` +
		`EVAL "local/s=redis.call('xinfo','stream',KEYS[1])/s[4],s[6]=0,0/return/s" 1 y|` +
		`EVAL "local/s=redis.call('xinfo','consumers',KEYS[1],ARGV[1])/for/_,c/in/ipairs(s)/do/c[6],c[8]=0,c[8]<0/end/return/s" 1 y g`
	// These often leave little of a collection, so they are drawn less often.
	drasticForms = "~SPOP s all|SINTERSTORE s s s|SDIFFSTORE s s s|ZREMRANGEBYRANK z n n|ZREMRANGEBYSCORE z end end|ZREMRANGEBYLEX lex name name|ZPOPMIN z n|" +
		"ZPOPMAX z n|ZMPOP two z z side|ZMPOP 1 z side COUNT n|ZRANGESTORE z z n n ranging|ZRANGESTORE z z end end BYSCORE|" +
		"LPOP l n|RPOP l n|LPOP l n n|LTRIM l n n|LMPOP 1 l hand COUNT n|BLMPOP wait 2 l l hand COUNT n|BZPOPMIN z z wait|BZPOPMAX z wait|BZMPOP wait two z z side COUNT n|" +
		"XTRIM y trimming|XGROUP SETID y g from creating|XGROUP DESTROY y g|XGROUP DELCONSUMER y g c|XSETID y id stating|DEL y|COPY y y REPLACE|RENAME y y|" +
		"COPY l l REPLACE|ZINTERSTORE z two z zs combining|ZDIFFSTORE z 2 z zs|DEL k|DEL any|RENAME k any|RENAME h h|COPY z z REPLACE|PEXPIREAT k 1 f|EXPIRE k -1 f"
	otherForms = "GET k|MGET k k|STRLEN k|TYPE k|EXISTS k k|INCR any|SET any v|SET any v o GET|SET any v o|SETNX any v|GETSET any v|GETDEL k|GETEX k PERSIST|" +
		"EXPIREAT k t|EXPIREAT k t f|EXPIREAT k t f f|PERSIST k|EXPIRETIME k|PING|TOUCH k k|SET any v IFEQ v|SET any v IFEQ v GET|DELIFEQ any v|" +
		"MSETNX any v any v|INCRBYFLOAT any score|GETRANGE any n n|SETRANGE any n v|SETBIT any n bit|GETBIT any n|BITCOUNT any|BITCOUNT any n n unit|" +
		"BITPOS any bit|BITPOS any bit n|BITPOS any bit n n unit|COPY k any replacing|RENAMENX k any|APPEND any v|SUBSTR any n n"
	// The exact replies of these depend on the time or on the stored form, so scripts round them.
	roughForms = "PSETEX timed life v|SETEX timed life v|GET timed|TTL none|PTTL none|MEMORY USAGE none|" +
		`EVAL "return/{math.min(redis.call('ttl',KEYS[1]),0),math.min(redis.call('pttl',KEYS[1]),0),redis.call('memory','usage',KEYS[1])~=false}" 1 k|` +
		`EVAL "return/{redis.call('ttl',KEYS[1])*1e-6,redis.call('pttl',KEYS[1])*1e-9}" 1 timed`
	// These are for a numbered database, which half of the connections have.
	databaseForms = "~KEYS pattern|DBSIZE"
)

// collectionDraw draws commands on the keys of one tag.
type collectionDraw struct {
	*rand.Rand
	keys    []string
	choices map[string][]string
}

// databaseOfSeed gives half of the connections a database each. They all use the same names, without a tag.
func databaseOfSeed(seed uint64) uint64 { return seed * ((seed + seed/2 + seed/4) % 2) }

func newCollectionDraw(seed uint64) *collectionDraw {
	d := &collectionDraw{Rand: rand.New(rand.NewPCG(seed, *comparedSeed)), choices: map[string][]string{}}
	prefix, further := fmt.Sprintf("{c%d}", seed), ""
	if databaseOfSeed(seed) != 0 {
		prefix, further = "c0", strings.Repeat("|"+databaseForms, 4)+"|FLUSHDB"
	}
	own := func(keys string) string { return strings.ReplaceAll(keys, "@", prefix) }
	mostly := func(keys string) string { return own(strings.Repeat(keys+"|", 6) + "@any") }
	members := []string{`""`, "1", "2", "10", `"\xff"`}
	for _, letter := range "abcdefghij" { // A few long ones make a collection large.
		members = append(members, string(letter), string(letter)+strings.Repeat("x", 1+int(seed%3)*150))
	}
	for word, choices := range map[string]string{
		"h": mostly("@h1|@h2"), "s": mostly("@s1|@s2"), "z": mostly("@z1|@z2"), "zs": mostly("@z1|@z2|@s1"), "l": mostly("@l1|@l2"), "lex": own("@lex"), "any": own("@any"), "bits": own("@bits"),
		"timed": own("@timed"), "none": own("@none"), "life": "1500500000|2500500000|0|-1|x",
		"k": own("@h1|@h2|@s1|@s2|@z1|@z2|@l1|@l2|@lex|@any|@bits"), "m": strings.Join(members, "|"),
		"v":            `0|1|-7|x|""|007|1.5|9223372036854775807`,
		"n":            "0|0|1|2|3|5|8|12|-1|-1|-2|-4|-9|99|-99",
		"score":        `0|1|2|-3|0.1|2.5|-.5|1e3|1e-5|1.25e-9|1e17|3e22|123456789.123456789|1700000000123|inf|-inf|+Infinity|nan|x|""|1e999999|1_0`,
		"end":          "-inf|-inf|+inf|+inf|(-inf|(inf|0|(0|1|(1|2|(2|5|(8|-4|(-1|1e999|x|(",
		"name":         "-|-|+|+|[a|(a|[c|(cx|[f|(j|[|(|[1|x",
		"all":          "999|999|999|0|x",
		"two":          "2|2|2|2|2|2|2|1|9|0|x",
		"side":         "MIN|max|MIN|max|BAD",
		"y":            own(strings.Repeat("@y1|@y2|", 12) + "@any"),
		"g":            "g1|g1|g1|g2",
		"c":            `c1|c2|""`,
		"grow":         "1-*",
		"id":           "1-0|1-1|1-2|1-3|1-4|1-5|1-6|1-7|1-8|1-9|1-12|1-15|1-20|1|0|1-x|-",
		"bound":        "-|-|+|+|0|1|2|1-3|1-9|(1-2|(1-8|(0-0|(1|x",
		"from":         "0|0|1-2|1-7|$|+|>|x",
		"next":         ">|>|>|>|0|0|1-4|$",
		"counting":     "||COUNT 1|COUNT 3|COUNT 0|COUNT -1|COUNT x|BAD",
		"trimming":     "MAXLEN 8|MAXLEN = 12|MAXLEN 3|MAXLEN 0|MAXLEN -1|MINID 1-4|MINID = 1-9|MINID x|MAXLEN 5 LIMIT 2|MAXLEN ~ 999 LIMIT 5|MAXLEN 1 MINID 1",
		"creating":     "||MKSTREAM|ENTRIESREAD 1|ENTRIESREAD -2|BAD",
		"reading":      "|NOACK|COUNT 1|BLOCK 1|BLOCK -1",
		"claiming":     "|JUSTID|FORCE|RETRYCOUNT 7|FORCE JUSTID LASTID 1-3|IDLE 5|TIME x|BAD",
		"autoclaiming": "|JUSTID|COUNT 1|COUNT 2 JUSTID|COUNT 0|BAD",
		"whose":        "||c1|c2|nobody",
		"stating":      "||ENTRIESADDED 30|ENTRIESADDED 1|MAXDELETEDID 1-1|BAD",
		"hand":         "LEFT|right|LEFT|right|LEFT|right|BAD",
		"where":        "BEFORE|after|BEFORE|after|BAD",
		"seeking":      "|RANK 2|RANK -1|RANK -2|RANK 0|COUNT 0|COUNT 2|COUNT -1|MAXLEN 5|MAXLEN 0|MAXLEN x|RANK -9223372036854775808|BAD",
		"wait":         "0.001|0.001|0.001|0.001|0.001|1e-3|-1|x|inf|1e18",
		"adding":       "NX|XX|GT|LT|CH|incr",
		"ranging":      "||WITHSCORES|WITHSCORES|REV|LIMIT 1 3|LIMIT 0 -1|LIMIT 2 0|LIMIT x 1|BAD",
		"scanning":     "|MATCH *|MATCH [a-e]*|MATCH ?|NOVALUES|COUNT 0|BAD",
		"combining":    "||WITHSCORES|WITHSCORES|WEIGHTS 2 -1|WEIGHTS 0.5 3|WEIGHTS 1 x|AGGREGATE MIN|AGGREGATE max|AGGREGATE BAD",
		"eval": `EVAL "return redis.pcall(unpack(ARGV))"|EVAL "return {pcall(redis.call,unpack(ARGV))}"|EVAL_RO "return redis.call(unpack(ARGV))"|` +
			`EVAL "redis.setresp(3) return redis.call(unpack(ARGV))"`,
		"bit":       "0|1|0|1|2",
		"unit":      "|BIT|byte|BAD",
		"replacing": "|REPLACE|BAD",
		"pattern":   "*|*1|c[0-9]*h?|cascade*",
		"moment":    "8000000000000|8000000000499|8500000000500|9000000000000|9000000000000|1|-1",
		"over":      "0|0|-1|x|9223372036854775807",
		"until":     "||PERSIST|KEEPTTL|KEEPTTL|EXAT 8000000000|PXAT 9000000000000|EXAT 8500000000|EX 0|PX -1|PXAT 1|EX|BAD",
		"setting":   "||NX|XX|FNX|FXX",
		"logic":     "AND|or|XOR|NOT|BAD",
		"width":     "u1|u4|i5|u8|i8|i16|u31|u63|i64|i64|u64|i0|x",
		"offset":    "0|0|3|7|#0|#1|61|-1|x",
		"amount":    "0|1|-1|7|100|-200|70000|9223372036854775807|-4611686018427387904|x", // Valkey's SET saturates the least integer to the greatest.
		"overflow":  "|OVERFLOW WRAP|OVERFLOW SAT|overflow sat|OVERFLOW FAIL|OVERFLOW FAIL|OVERFLOW BAD",
		"o":         "NX|XX|KEEPTTL",
		"t":         "8000000000|9000000000",
		"f":         "NX|XX|GT|LT",
		"form":      strings.Repeat(strings.Join([]string{hashForms, fieldForms, bitForms, setForms, sortedForms, listForms, streamForms, otherForms, roughForms, ""}, "|"), 3) + drasticForms + further,
	} {
		d.choices[word] = strings.Split(choices, "|")
	}
	d.keys = append(strings.Split(own("@y1|@y2|@timed"), "|"), d.choices["k"]...)
	return d
}

func (d *collectionDraw) pick(word string) string {
	if choices := d.choices[word]; choices != nil {
		return choices[d.IntN(len(choices))]
	}
	return word
}

// batch returns about n commands, and whether the reply of each is in no order.
func (d *collectionDraw) batch(n int) (commands []string, unordered []bool) {
	add := func(form string) bool {
		form, loose := strings.CutPrefix(form, "~")
		words := strings.Fields(form)
		for i := range words {
			words[i] = strings.ReplaceAll(d.pick(words[i]), "/", " ") // A slash stands for a space in a script.
		}
		if len(words) > 1 && words[0] != "WATCH" && words[0] != "EVAL" && d.IntN(6) == 0 {
			words = slices.Insert(words, 0, d.pick("eval"), "1", d.pick("k"))
			loose = loose || strings.Contains(form, "STREAMS y y") || strings.HasPrefix(form, "XINFO") // A map has no order in Lua.
		}
		commands, unordered = append(commands, strings.Join(words, " ")), append(unordered, loose)
		return loose
	}
	for len(commands) < n {
		if d.IntN(12) > 0 {
			add(d.pick("form"))
			continue
		}
		if d.IntN(3) == 0 {
			add("WATCH k k k")
			add(d.pick("form"))
		}
		add("MULTI")
		end := "EXEC"
		for range d.IntN(7) {
			if add(d.pick("form")) {
				end = "~EXEC"
			}
		}
		add(end)
	}
	return commands, unordered
}

var bracketsApart = strings.NewReplacer("[", "[ ", "]", " ]", "{", "{ ", "}", " }", "<", "< ", ">", " >")

func sameReply(got, want string, unordered bool) bool {
	parts := func(reply string) []string { return slices.Sorted(strings.FieldsSeq(bracketsApart.Replace(reply))) }
	// Whether Valkey keeps the sign of a score of zero depends on its encoding.
	unsigned := strings.NewReplacer("'-0'", "'0'", ",-0]", ",0]", ",-0 ", ",0 ")
	if got == want {
		return true
	}
	got, want = unsigned.Replace(got+" "), unsigned.Replace(want+" ")
	return got == want || unordered && slices.Equal(parts(got), parts(want))
}

// isOutage reports a refusal that a failover may cause. It says nothing of the command.
func isOutage(reply string) bool {
	word, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(reply, "-"), outagePrefix), " ")
	return slices.Contains([]string{"UNKNOWN", "UNAVAILABLE", "STALE", "OVERLOADED", "BEHIND"}, word)
}

// TestCollectionsAgreeWithValkey uses both of a node's ports and a gateway, in both protocols and both modes of reading.
func TestCollectionsAgreeWithValkey(t *testing.T) {
	t.Parallel()
	const connections, batch = 12, 50
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 6, Followers: 2, Shards: 2, GatewaysPerRegion: 1})
	client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	at, err := client.Locate(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	entry, valkeyAddr := cluster.Node(at.Followers[len(at.Followers)-1]), startValkey(t)
	addrs := []string{entry.RESP, entry.Addr, cluster.Gateways[0].RESP}
	var compared, outages atomic.Int64
	var running sync.WaitGroup
	kills := make(chan struct{}, *comparedFailovers)
	for seed := range uint64(connections) {
		running.Go(func() {
			t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
				d, ours, valkey := newCollectionDraw(seed), dial(t, addrs[seed/4]), dial(t, valkeyAddr)
				ours.send(encode("HELLO", fmt.Sprint(2+seed%2)) + encode([]string{"READONLY", "READWRITE"}[seed/2%2]))
				ours.receiveMany(2)
				valkey.do("HELLO %d", 2+seed%2)
				selection := fmt.Sprintf("SELECT %d => +OK", databaseOfSeed(seed))
				ours.play(selection)
				valkey.play(selection)
				for compared.Load() < int64(*comparedCommands) {
					n, outage := compareBatch(t, d, ours, valkey, batch)
					if outage {
						outages.Add(1)
					}
					gap := int64(*comparedCommands / (*comparedFailovers + 1))
					if total := compared.Add(n); total/gap > (total-n)/gap && total/gap <= int64(*comparedFailovers) {
						kills <- struct{}{}
					}
				}
			})
		})
	}
	go func() {
		running.Wait()
		close(kills)
	}()
	killed := 0
	for range kills {
		if at, err := client.Locate(t.Context(), cascade.ShardID(killed%2)); err == nil && at.Primary != entry.ID {
			if err := cluster.Node(at.Primary).Restart(); err != nil {
				t.Error(err)
			}
			if killed++; cluster.WaitReady(t.Context()) != nil {
				t.Error("the cluster did not recover")
			}
		}
	}
	t.Logf("%d replies agreed through %d failovers, and %d batches met an outage", compared.Load(), killed, outages.Load())
}

func TestEveryCommandOfTheTableIsComparedWithValkey(t *testing.T) {
	const seedWithDatabase = 1
	lines, _ := newCollectionDraw(seedWithDatabase).batch(50_000)
	drawn := map[string]bool{}
	for _, line := range slices.Concat(lines, randomCommands(0, 2000)) {
		name, _, _ := strings.Cut(line, " ")
		drawn[strings.ToLower(name)] = true
	}
	for _, row := range command.Commands {
		if !drawn[row.Name] && !row.Has(command.Internal) {
			t.Errorf("no form has %s", row.Name)
		}
	}
}

// compareBatch returns how many replies agreed. After an outage the two may differ, so it empties both.
func compareBatch(t *testing.T, d *collectionDraw, ours, valkey *client, n int) (agreed int64, outage bool) {
	ours.extendDeadline()
	valkey.extendDeadline()
	commands, unordered := d.batch(n)
	want := valkey.pipeline(commands...)
	for i, got := range ours.pipeline(commands...) {
		if isOutage(got) {
			deleteAll := "DEL " + strings.Join(d.keys, " ")
			for valkey.pipeline(deleteAll); isOutage(ours.pipeline(deleteAll)[0]); {
				t.Log("the outage lasts")
			}
			return int64(i), true
		}
		if !sameReply(got, want[i], unordered[i]) {
			short := strings.NewReplacer(strings.Repeat("x", 150), "…")
			t.Fatal(short.Replace(fmt.Sprintf("after %q\n got %s\nwant %s", commands[max(0, i-8):i+1], got, want[i])))
		}
	}
	return int64(len(commands)), false
}
