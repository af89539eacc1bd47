package node

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestOnlyRepairsInARowCount(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1})
	last := cluster.Nodes[3]
	last.Terminate()
	o := Options{
		ID: last.ID, Region: last.Region, Host: string(last.ID), Dir: last.Dir, Control: cluster.ControlAddrs,
		Listen: last.Addr, RESPListen: last.RESP, HTTPListen: last.HTTP, Logger: slog.New(slog.DiscardHandler),
	}
	const enough = maxRepairs + 2
	errEnough := errors.New("it has started over often enough")
	for holds, want := range map[time.Duration]struct {
		boots int
		err   error
	}{time.Hour: {maxRepairs + 1, state.ErrDamaged}, time.Nanosecond: {enough, errEnough}} {
		boots := 0
		err := runBoots(t.Context(), o, holds, func(n *node, ctx context.Context) error {
			if boots++; boots == enough {
				return errEnough
			}
			var spoiling sync.WaitGroup
			defer spoiling.Wait()
			ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
			defer cancel()
			spoiling.Go(func() {
				awaitReady(ctx, last.URL)
				n.fail(state.ErrDamaged)
			})
			return n.run(ctx)
		})
		if boots != want.boots || !errors.Is(err, want.err) {
			t.Errorf("if a repair holds after %v, boot %d ends the node with %v; want %v", holds, boots, err, want)
		}
	}
}

// Damage that a start has not found yet must count against its repair, and that of another day must not.
func TestARepairHoldsAfterMoreThanAMomentAndWithinAnHour(t *testing.T) {
	if repairHolds <= time.Second || repairHolds > time.Hour {
		t.Errorf("a repair holds after %v", repairHolds)
	}
}

func awaitReady(ctx context.Context, url string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/readyz", nil)
	for ready := false; !ready && clock.Sleep(ctx, 10*time.Millisecond) == nil; {
		if answer, err := http.DefaultClient.Do(request); err == nil {
			ready = answer.StatusCode == http.StatusOK
			answer.Body.Close()
		}
	}
}
