package dashboard

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/wait"
)

// sum adds up a metric over all nodes.
func sum(t *testing.T, c *devcluster.Cluster, metric string) (total float64) {
	for _, n := range c.Nodes {
		_, text := fetch(t, n.URL+"/metrics")
		value, err := strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + metric + ` (.*)`).FindSubmatch(text)[1]), 64)
		if err != nil {
			t.Fatal(err)
		}
		total += value
	}
	return total
}

func TestEachKeyCountsOnceHoweverItTravels(t *testing.T) {
	const piped, single = 3000, 50
	c := devclustertest.Start(t, devcluster.Options{Nodes: 8, Shards: 8, Followers: 1})
	ctx := t.Context()
	stock := redis.NewClient(&redis.Options{Addr: c.Nodes[0].RESP, ReadTimeout: patience})
	defer stock.Close()
	sets, gets := stock.Pipeline(), stock.Pipeline()
	for i := range piped {
		key := fmt.Sprint("k", i)
		if i < piped/2 {
			key = "{merged}" + key
		}
		sets.Set(ctx, key, "v", 0)
		gets.Get(ctx, key) // The node holds half of the shards.
	}
	_, setErr := sets.Exec(ctx)
	_, getErr := gets.Exec(ctx)
	client, dialErr := cascade.Dial(ctx, c.Addr(), cascade.Options{})
	if err := errors.Join(setErr, getErr, dialErr); err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for i := range single {
		if _, err := client.Put(ctx, fmt.Sprint("k", i), []byte("w")); err != nil {
			t.Fatal(err)
		}
	}
	// A busy machine may make a client repeat a few requests.
	if got := sum(t, c, "cascade_writes_total"); got < piped+single || got > 1.5*piped {
		t.Errorf("%v writes were counted, of %d", got, piped+single)
	}
	if got := sum(t, c, "cascade_reads_refused_total"); got > piped/100 {
		t.Errorf("%v of %d good reads count as refused", got, piped)
	}
}

func TestOnlyChangesCountAsWrites(t *testing.T) {
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	stock := redis.NewClient(&redis.Options{Addr: c.Nodes[0].RESP, ReadTimeout: patience})
	defer stock.Close()
	counted := func(commands string) float64 {
		before, pipe := sum(t, c, "cascade_writes_total"), stock.Pipeline()
		for command := range strings.SplitSeq(commands, ";") {
			var words []any
			for word := range strings.FieldsSeq(command) {
				words = append(words, word)
			}
			pipe.Do(t.Context(), words...)
		}
		_, _ = pipe.Exec(t.Context()) // Some are meant to fail.
		return sum(t, c, "cascade_writes_total") - before
	}
	for _, commands := range []string{"SET k v", "HSET h f 1", "HSET h f 2", "SADD s m", "INCRBY n 0", "ZADD z 1 m", "ZREM z m", "SPOP s;SADD s m", "ZADD z 1 m;ZPOPMIN z"} {
		if counted(commands) == 0 {
			t.Errorf("%s does not count", commands)
		}
	}
	for _, commands := range []string{"HINCRBY k f 1", "SET k v NX", "DEL none", "INCR k;INCR k;INCR k", "HSETNX h f 3", "SADD s m", "MULTI;HGET h f;HDEL h none;EXEC", "SPOP none;SPOP none 2;ZPOPMIN none;LPOP none"} {
		if got := counted(commands); got != 0 {
			t.Errorf("%s counts as %v writes", commands, got)
		}
	}
	if got := counted("SADD few a;SPOP few;SPOP few"); got != 2 {
		t.Errorf("an add and two pops count as %v writes", got)
	}

	counted(strings.Repeat("GET k;GET k;STRLEN k;", 100) + "GET")
	wait.Poll{Every: 20 * time.Millisecond, For: patience}.Until(t, "each command is counted once", func() bool {
		info := stock.Info(t.Context(), "commandstats").Val()
		return strings.Contains(info, "cmdstat_get:calls=200,usec=0,usec_per_call=0.00,rejected_calls=1,") && strings.Contains(info, "cmdstat_strlen:calls=100,")
	})
}
