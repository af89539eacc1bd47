// Command redsync guards a counter with that library's lock, from two goroutines, until its input ends.
// It prints a line whenever it has counted further. It is a module of its own, which keeps redsync's
// other drivers out of Cascade's.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
)

func main() {
	client, ctx := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1], ReadTimeout: time.Minute}), context.Background()
	locks := redsync.New(goredis.NewPool(client))
	var done atomic.Bool
	var rounds atomic.Int64
	var running sync.WaitGroup
	for range 2 {
		running.Go(func() {
			lock := locks.NewMutex("go-lock", redsync.WithExpiry(10*time.Minute), redsync.WithTries(math.MaxInt), redsync.WithRetryDelay(time.Millisecond))
			for !done.Load() {
				locking := lock.Lock()
				seen, _ := client.Get(ctx, "go-guarded").Int64()
				extended, extending := lock.Extend()
				setting, want := client.Set(ctx, "go-guarded", seen+1, 0).Err(), rounds.Add(1)
				released, releasing := lock.Unlock()
				if err := errors.Join(locking, extending, setting, releasing); err != nil || !extended || !released || seen+1 != want {
					log.Fatalf("it counted %d, and not %d: %v, extended %v, released %v", seen+1, want, err, extended, released)
				}
				fmt.Println(want)
			}
		})
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	done.Store(true)
	running.Wait()
}
