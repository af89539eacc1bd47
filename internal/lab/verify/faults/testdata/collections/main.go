// Command collections is like application, for a release that has hashes, sets, sorted sets and homes.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
)

const (
	users   = 4
	members = 300
)

func main() {
	running, stop := context.WithCancel(context.Background())
	client := must(cascade.Dial(running, os.Args[1], cascade.Options{Credentials: os.Args[2]}))
	var working sync.WaitGroup
	for i := range users {
		working.Go(func() { collect(running, client, fmt.Sprint("application-", i)) })
	}
	fmt.Println("ready")
	_, _ = io.Copy(io.Discard, os.Stdin)
	stop()
	working.Wait()
}

// collect changes one collection of each kind in a user's home, and reads them back.
func collect(running context.Context, client *cascade.Client, user string) {
	ctx, s := context.Background(), client.NewSession()
	tag := must(client.Tag(ctx, "r0", user))
	key := func(kind string) string { return "{" + tag + "}:" + kind }
	for n := 1; running.Err() == nil; n++ {
		member := fmt.Sprint(n % members)
		must(s.Batch(ctx, cascade.HIncrByOp(key("hash"), "n", 1), cascade.SAddOp(key("set"), []string{member}),
			cascade.ZAddOp(key("sorted"), []cascade.Scored{{Member: member, Score: float64(n)}})))
		expect("the hash", string(must(s.HGetAll(ctx, key("hash"))).Value["n"]), fmt.Sprint(n))
		expect("the set", int(must(s.SCard(ctx, key("set"))).Value), min(n, members))
		expect("the sorted set", int(must(s.ZCard(ctx, key("sorted"))).Value), min(n, members))
		expect("the home", must(client.Tag(ctx, "r0", user)), tag)
		time.Sleep(5 * time.Millisecond)
	}
}

func expect[T comparable](source string, got, want T) {
	if got != want {
		log.Fatalf("%s gave %v, want %v", source, got, want)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
