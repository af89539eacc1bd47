package transfer

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAnUrgentSnapshotNeedsNoPlaceAndNoBudget(t *testing.T) {
	source, target := storeWith(t, testRows), storeWith(t, 0)
	donor := NewDonor(Options{Store: source, MaxConcurrent: 1, Budget: rate.NewLimiter(1, 1)})
	_, err := donor.reserve(testShard, false)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	served := make(chan error, 1)
	dial := func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() { served <- donor.Serve(ctx, far, func(shard.ID) int64 { return Urgent }) }()
		return near, nil
	}
	_, err = Fetch(ctx, dial, target.BeginInstall, testShard, 0, nil, nil)
	check(t, err)
	check(t, <-served)
	if contents(t, target) != contents(t, source) {
		t.Error("the copies differ")
	}
}
