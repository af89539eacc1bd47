package node_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

var awaitReplies = flag.Bool("erase-replies", false, "also wait the minutes for which a write's reply is kept")

// In a script, @ is the case's marker, $ its key, which holds the marker too, and % a key that stays.
var (
	anyKeysRemovals = []string{
		"DEL $", "UNLINK $", "CS.DEL $", "CS.BATCH DEL $", "CS.DELTAG #", "EXPIRE $ 1", "PEXPIRE $ 1", "EXPIREAT $ 1", "PEXPIREAT $ 1",
		"PERSIST $; CS.EXPIRE $ PX 1", "MULTI; DEL $; EXEC",
	}
	// Each store puts the marker in %, and each removal takes it out again.
	typesScripts = []struct {
		filler           string // Makes a collection large.
		stores, removals []string
	}{
		{"", []string{"SET % @", "SETNX % @", "SETEX % 9999 @", "PSETEX % 9999999 @", "MSET % @", "GETSET % @", "APPEND % @", "SETRANGE % 0 @", "MSETNX % @", "SET $ @; RENAME $ %", "SET $ @; COPY $ %; DEL $", "CS.SET % @", "CS.BATCH SET % @", "FCALL CS.SET 1 % % @", "MULTI; SET % @; EXEC",
			"EVAL redis.call('set',KEYS[1],'@') 1 %", "SCRIPT LOAD return(redis.call('set',ARGV[1],ARGV[2])); EVALSHA 873fba7c10386e8c455ae3a6fd613a3ccc18ba6f 1 $ % @"},
			[]string{"SETEX % 9999 x", "MSET % x", "CS.SET % x", "GETEX % PX 1", "GETSET % x", "GETDEL %", "DELIFEQ % @", "SET $ x; RENAME $ %", "SET % x GET"}},
		{"HSET % m? x", []string{"HSET % @ @", "HMSET % @ @", "HSETNX % @ @", "CS.WRITE % ID @ DO HSET % @ @", "HINCRBY % @ 1", "HINCRBYFLOAT % @ 1", "HSET % @ @; RENAME % $; RENAMENX $ %"},
			[]string{"HDEL % @", "HSET % @ x; HDEL % @", "MULTI; HGET % @; DEL %; EXEC"}},
		{"HSET % m? x", []string{"HSETEX % EX 9999 FIELDS 1 @ @", "HSET % @ @; HEXPIRE % 9999 FIELDS 1 @", "HSETEX % EX 9999 FIELDS 1 @ @; HPERSIST % FIELDS 1 @"},
			[]string{"HDEL % @", "HPEXPIRE % 1 FIELDS 1 @", "HEXPIREAT % 1 FIELDS 1 @", "HPEXPIREAT % 1 FIELDS 1 @", "HGETEX % PX 1 FIELDS 1 @", "HGETDEL % FIELDS 1 @"}},
		{"XADD % * m? x", []string{"XADD % 9999999999999 @ @", "XADD % 9999999999999 @ @; XSETID % 9999999999999"}, []string{"XDEL % 9999999999999", "XTRIM % MAXLEN 0", "XADD % MAXLEN 1 * x x"}},
		{"", []string{"XGROUP CREATE % @ 0 MKSTREAM", "XGROUP CREATE % @ 0 MKSTREAM; XADD % 1 x x; XREADGROUP GROUP @ @ STREAMS % >; XCLAIM % @ @ 0 1; XAUTOCLAIM % @ @ 0 0",
			"XGROUP CREATE % @ 0 MKSTREAM; XADD % 1 x x; XREADGROUP GROUP @ @ STREAMS % >; XACK % @ 1"}, []string{"XGROUP DESTROY % @"}},
		{"SADD % m?", []string{"SADD % @", "SADD $ @; SMOVE $ % @", "SADD $ @; SUNIONSTORE % % $; DEL $", "SADD % @; SINTERSTORE % % %", "SADD % @; SDIFFSTORE % % $"},
			[]string{"SREM % @", "SMOVE % $ @; DEL $", "SADD $ @; SDIFFSTORE % % $; DEL $", "SINTERSTORE % % $", "SPOP % 999"}},
		{"ZADD % 1 m?", []string{"ZADD % 1 @", "ZINCRBY % 1 @", "ZADD % 1 @; ZRANGESTORE % % 0 -1", "ZADD % 1 @; ZUNIONSTORE % 1 %", "ZADD % 1 @; ZINTERSTORE % 1 %", "ZADD % 1 @; ZDIFFSTORE % 1 %"},
			[]string{"ZREM % @", "ZREMRANGEBYRANK % 0 0", "ZADD % 2 @; ZREMRANGEBYSCORE % 2 2", "ZREMRANGEBYLEX % - [@", "ZRANGESTORE % % 1 -1", "ZPOPMIN %", "ZADD % 2 @; ZPOPMAX %", "ZMPOP 1 % MIN",
				"BZPOPMIN % 1", "ZADD % 2 @; BZPOPMAX % 1", "BZMPOP 1 1 % MIN"}},
		{"RPUSH % m?", []string{"LPUSH % @", "RPUSH % @", "RPUSH % x; LPUSHX % @", "RPUSH % x; RPUSHX % @", "RPUSH % x; LSET % 0 @", "RPUSH % x; LINSERT % BEFORE x @"},
			[]string{"LREM % 0 @", "LTRIM % 1 -1", "LSET % 0 x", "LPOP %", "BLPOP % 1", "LMPOP 1 % LEFT", "BLMPOP 1 1 % LEFT", "LMOVE % % LEFT RIGHT; RPOP %", "BLMOVE % % LEFT RIGHT 1; BRPOP % 1",
				"LMOVE % $ LEFT RIGHT; RPOPLPUSH $ %; LREM % 1 @", "LMOVE % $ LEFT RIGHT; BRPOPLPUSH $ % 1; LREM % 1 @"}},
	}
	collectionsRemovals = []string{"DEL %", "SET % x", "PEXPIRE % 1", "CS.DELTAG #"}
)

// erasure is one way to store a marker, and one to remove it.
type erasure struct{ filler, store, removal string }

func erasureCases() []erasure {
	cases := []erasure{{"", "PUBLISH $ @", "PING"}, {"", "SPUBLISH $ @", "PING"}, {"", "CS.SET {@} @ EX 9999", "CS.DELTAG @"},
		{"", "SELECT 7; SET $ @; SELECT 0", "SELECT 7; FLUSHDB SYNC; SELECT 0"}, {"", "SELECT 8; HSET $ @ @; SELECT 0", "SELECT 8; DEL $; SELECT 0"},
	}
	for _, removal := range anyKeysRemovals {
		cases = append(cases, erasure{"", "SETEX $ 9999 @", removal}, erasure{"HSET $ m? x", "HSET $ @ @", removal})
	}
	for _, store := range []string{"INCR $", "INCRBY $ 1", "DECR $", "DECRBY $ 1", "CS.INCRBY $ 1", "INCRBYFLOAT $ 1", "SETBIT $ 1 1", "BITFIELD $ SET u8 0 1", "SET $ @; BITOP OR $ $"} {
		cases = append(cases, erasure{"", store, "DEL $"})
	}
	for _, of := range typesScripts {
		for _, filler := range slices.Compact([]string{"", of.filler}) {
			for _, store := range of.stores[1:] {
				cases = append(cases, erasure{filler, store, of.removals[0]})
			}
			for _, removal := range slices.Concat(of.removals, collectionsRemovals) {
				cases = append(cases, erasure{filler, of.stores[0], removal})
			}
		}
	}
	return cases
}

// marker sorts before the filler, and repeats nothing that compression could use.
func (e erasure) marker() string {
	sum := sha256.Sum256(fmt.Append(nil, e))
	return base32.StdEncoding.EncodeToString(sum[:15])
}

// replied reports whether a write's reply has the marker.
func (e erasure) replied() bool {
	return strings.Contains(e.removal, "GET") || strings.Contains(e.removal, "POP")
}

func (e erasure) run(t *testing.T, client *redis.Client, tag int, script string) {
	t.Helper()
	words := strings.NewReplacer("@", e.marker(), "$", fmt.Sprintf("{%d}%s", tag, e.marker()), "%", fmt.Sprintf("{%d}", tag), "#", fmt.Sprint(tag))
	pipeline := client.Pipeline()
	for command := range strings.SplitSeq(words.Replace(script), ";") {
		var args []any
		for word := range strings.FieldsSeq(command) {
			args = append(args, word)
		}
		pipeline.Do(t.Context(), args...)
	}
	replies, _ := pipeline.Exec(t.Context())
	for _, reply := range replies {
		if err := reply.Err(); err != nil && !errors.Is(err, redis.Nil) {
			t.Fatalf("%v: %v", reply.Args(), err)
		}
	}
}

// casesIn returns the cases whose markers are in a folder's files. A file may store a key's first bytes apart.
func casesIn(dir string, cases []erasure) (found map[erasure]string) {
	found = map[erasure]string{}
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // Files come and go.
		var words []byte
		for word := range bytes.FieldsFuncSeq(bytes.TrimRight(data, "\x00"), func(r rune) bool { return r < '2' || r > 'Z' }) {
			if len(word) >= 20 {
				words = append(words, word...)
			}
		}
		for _, e := range cases {
			if len(words) > 0 && bytes.Contains(words, []byte(e.marker()[4:])) {
				found[e] = path
			}
		}
		return nil
	})
	return found
}

func TestWhatAnyCommandStoredIsErasedAfterAMoveAndARestart(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Spares: 3, Shards: 4})
	client := redis.NewClient(&redis.Options{Addr: cluster.Nodes[0].RESP, ReadTimeout: time.Minute})
	defer client.Close()
	cases, folders := erasureCases(), filepath.Join(cluster.Dir, "nodes")
	commands, err := client.Command(t.Context()).Result()
	noError(t, err)
	for name, command := range commands {
		name, _, _ = strings.Cut(name, "|")
		uses := func(e erasure) bool {
			return strings.Contains(" "+e.store+" "+e.removal, " "+strings.ToUpper(name)+" ")
		}
		if slices.Contains(command.Flags, "write") && !slices.ContainsFunc(cases, uses) {
			t.Errorf("no case has the write %s", name)
		}
	}
	restart := func(stop func(*devcluster.Process), flags ...string) {
		for _, n := range cluster.Nodes {
			stop(n.Process)
			n.Argv = append(n.Argv, flags...)
			noError(t, n.Restart())
		}
		devclustertest.WaitReady(t, cluster)
	}

	restart((*devcluster.Process).Terminate, "--erase-within", "10s")
	for tag, e := range cases {
		script := e.store
		for i := 0; i < 200 && e.filler != ""; i++ {
			script = strings.Replace(e.filler, "?", fmt.Sprint(i), 1) + ";" + script
		}
		e.run(t, client, tag, script)
	}
	awaitDisk(t, "the search finds the markers in the state", func() bool { // Messages are not there, and compression splits a few.
		return len(casesIn(filepath.Join(cluster.Nodes[0].Dir, "state"), cases)) > len(cases)*9/10
	})
	kept := erasure{store: "SET $ @"}
	for tag, e := range cases {
		e.run(t, client, tag, e.removal)
		kept.run(t, client, tag, kept.store)
	}

	added := cluster.Spares
	for _, n := range added {
		n.Argv = append(n.Argv, "--erase-within", "10s")
	}
	noError(t, cluster.Grow())
	devclustertest.WaitReady(t, cluster)
	if out, err := exec.CommandContext(t.Context(), devclustertest.Binary(t), "rebalance", "--control", cluster.ControlAddrs[0]).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	restart((*devcluster.Process).Kill)
	awaitDisk(t, "a shard has moved", func() bool { return len(casesIn(added[0].Dir, []erasure{kept})) > 0 })
	deadline := time.Now().Add(2 * time.Minute)
	if *awaitReplies {
		deadline = deadline.Add(5 * time.Minute)
	} else {
		cases = slices.DeleteFunc(cases, erasure.replied)
	}
	for left := casesIn(folders, cases); len(left) > 0; left = casesIn(folders, cases) {
		if time.Sleep(time.Second); time.Now().After(deadline) {
			t.Fatalf("these are not erased: %q", left)
		}
	}
}
