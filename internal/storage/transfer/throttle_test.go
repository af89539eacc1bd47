package transfer

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The clock is a fake one, so a transfer takes only as long as it waits.
func TestEitherEndKeepsThePaceAndBothAreNoSlower(t *testing.T) {
	const bytesPerSecond = 1 << 20
	paced := Pace(func(shard.ID) int64 { return bytesPerSecond })
	for name, ends := range map[string]struct{ donor, receiver Pace }{"donor": {paced, nil}, "receiver": {nil, paced}, "both": {paced, paced}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var entries []shard.Entry
				for last := (shard.Point{}); len(entries) < 1000; last = entries[len(entries)-1].Point {
					put := shard.Effect{Kind: shard.Put, Key: key(len(entries)), Value: make([]byte, 10_000)}
					entries = append(entries, shard.Draft{Epoch: 1, Effects: []shard.Effect{put}}.After(last))
				}
				from := open(t, vfs.NewMem(), "state")
				check(t, from.Apply(testShard, entries))
				donor := NewDonor(Options{Store: from, Log: logWith(t, shard.Point{}, entries)})
				dial := func(context.Context) (net.Conn, error) {
					near, far := net.Pipe()
					go func() { _ = donor.Serve(t.Context(), far, ends.donor) }()
					return near, nil
				}
				throttle, began, total := NewThrottle(ends.receiver), time.Now(), 0
				received := func(bytes int) {
					total += bytes
					check(t, throttle.Wait(t.Context(), testShard, bytes))
					if allowed := int(time.Since(began).Seconds()*bytesPerSecond) + 2*pacedBurst; total > allowed {
						t.Fatalf("%d bytes came in %v", total, time.Since(began))
					}
				}
				at, err := Fetch(t.Context(), dial, storeWith(t, 0).BeginInstall, testShard, 0, received, nil)
				check(t, err)
				check(t, FetchPast(t.Context(), []Dial{dial}, logWith(t, shard.Point{}, nil), testShard, at, keepAll, received))
				if taken := time.Since(began); total < 20_000_000 || taken.Seconds() > 1.01*float64(total)/bytesPerSecond {
					t.Errorf("%d bytes took %v", total, taken)
				}
			})
		})
	}
}
