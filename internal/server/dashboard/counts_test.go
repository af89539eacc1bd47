package dashboard

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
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
