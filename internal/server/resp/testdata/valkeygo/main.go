// Command valkeygo reads through that library's cache, on its defaults, what another client writes, until its input ends.
// It prints a line after each round. It is a module of its own, which keeps the library out of Cascade's.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, addrs := context.Background(), []string{"127.0.0.1:" + os.Args[1]}
	writer := must(valkey.NewClient(valkey.ClientOption{InitAddress: addrs, DisableCache: true}))
	readers := []valkey.Client{
		must(valkey.NewClient(valkey.ClientOption{InitAddress: addrs})),
		must(valkey.NewClient(valkey.ClientOption{InitAddress: addrs, ForceSingleClient: true})),
		must(valkey.NewClient(valkey.ClientOption{InitAddress: addrs, ClientTrackingOptions: []string{"PREFIX", "cached:", "BCAST"}})),
	}
	var done atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		done.Store(true)
	}()
	for round := int64(1); !done.Load(); round++ {
		key := fmt.Sprint("cached:", round%8)
		want := must(writer.Do(ctx, writer.B().Incr().Key(key).Build()).AsInt64())
		for _, reader := range readers {
			// The entry's lifetime is an hour, so only an invalidation can bring the new value.
			for began := time.Now(); ; time.Sleep(time.Millisecond) {
				reply := reader.DoCache(ctx, reader.B().Get().Key(key).Cache(), time.Hour)
				got := must(reply.AsInt64())
				if got == want && reply.IsCacheHit() {
					break
				} else if got > want || time.Since(began) > time.Minute {
					log.Fatalf("%s is %d, and the cache gave %d, as a hit: %v", key, want, got, reply.IsCacheHit())
				}
			}
		}
		fmt.Println(round)
	}
}
