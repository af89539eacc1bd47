package backup

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
)

func TestAnImportKeepsToASlowLink(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rows, shards int
		cell         cell
		link         rate.Limit
	}{
		"two rows take an attempt's life": {8, 3, cell{value: strings.Repeat("v", 1_000_000)}, 700_000},
		"rows are mostly overhead":        {50_000, 32, cell{value: "1", expiresAt: 1 << 42}, 80_000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: c.shards}), "")
			relay := devclustertest.NewRelay(t, near.router.Layout())
			relay.Narrow(c.link)
			far := New(route.New(relay.Layout, route.Options{}), io.Discard)
			defer far.router.Close()
			rows := table{}
			for i := range c.rows {
				rows[fmt.Sprint(i)] = c.cell
			}
			_, err := far.Import(t.Context(), rows.lines(), 1)
			must(t, err)
			exported(t, near).mustEqual(t, rows)
		})
	}
}

// onRead is a reader with no bytes, which tells that it was reached.
type onRead func()

func (reached onRead) Read([]byte) (int, error) {
	reached()
	return 0, io.EOF
}

func TestAnImportOutlastsAFallOfItsLink(t *testing.T) {
	t.Parallel()
	near := connect(t, devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 8}), "")
	relay := devclustertest.NewRelay(t, near.router.Layout())
	relay.Narrow(100 << 20)
	far := New(route.New(relay.Layout, route.Options{}), io.Discard)
	defer far.router.Close()
	rows := table{}
	for i := range 120 {
		rows[fmt.Sprint(i)] = cell{value: strings.Repeat("v", 100_000)}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // The link needs up to 96 s for the rows.
	defer cancel()
	fall := onRead(func() { relay.Narrow(125_000) })
	if _, err := far.Import(ctx, io.MultiReader(rows.lines(), fall), 1); err != nil {
		t.Fatal(err)
	}
	exported(t, near).mustEqual(t, rows)
}

func TestAFastLinkLeavesLittleToRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, sent := newWindow(), 0
		for range 1000 {
			must(t, w.enter(t.Context(), batchBytes, false))
			w.leave(batchBytes, time.Millisecond, true)
		}
		ctx, cancel := context.WithTimeout(t.Context(), attemptLife)
		defer cancel()
		for w.enter(ctx, batchBytes, false) == nil {
			sent += batchBytes
		}
		if sent != maxWindow {
			t.Errorf("%d bytes were sent with no answer", sent)
		}
	})
}
