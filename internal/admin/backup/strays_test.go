package backup

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestAKilledImportsLateWritesDoNotBeatItsRerun(t *testing.T) {
	t.Parallel()
	rerun := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1}), "")
	relay := devclustertest.NewRelay(t, rerun.router.Layout())
	killed := New(route.New(relay.Layout, route.Options{}), io.Discard)
	store := func(c *Cluster, key, value string) error {
		_, err := c.Import(t.Context(), strings.NewReader(`{"key":"`+key+`","value":"`+value+`"}`), 1)
		return err
	}
	must(t, store(killed, "k", "first"))

	deliver := relay.Hold()
	time.AfterFunc(200*time.Millisecond, killed.router.Close)
	if store(killed, "k", "old") == nil {
		t.Fatal("an import whose writes were held succeeded")
	}
	must(t, rerun.AwaitStrays(t.Context()))
	must(t, store(rerun, "k", "new"))
	deliver()
	must(t, store(rerun, "other", "")) // It commits after whatever was let in.

	read := rerun.router.Do(t.Context(), &wire.Request{Verb: wire.Get, Keys: [][]byte{[]byte("k")}}, route.Plan{})
	if read.Err != nil || string(read.Response.Rows[0].Value) != "new" {
		t.Fatalf("the key holds %+v, with error %v", read.Response.Rows, read.Err)
	}
}
