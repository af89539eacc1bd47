package backup

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/devcluster"
	"github.com/cascade-kv/cascade/internal/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/route"
)

// The link carries only two of these rows within an attempt's life.
func TestAnImportKeepsToASlowLink(t *testing.T) {
	t.Parallel()
	near := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 3}), "")
	relay := devclustertest.NewRelay(t, near.router.Layout())
	relay.Narrow(700_000)
	far := New(route.New(relay.Layout, route.Options{}), io.Discard)
	defer far.router.Close()
	rows := table{}
	for i := range 8 {
		rows[fmt.Sprint(i)] = cell{value: strings.Repeat("v", 1_000_000)}
	}
	_, err := far.Import(t.Context(), rows.lines(), 1)
	must(t, err)
	exported(t, near).mustEqual(t, rows)
}
