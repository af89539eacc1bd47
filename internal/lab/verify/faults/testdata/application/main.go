// Command application uses a cluster until its input closes, and exits at the first request
// that fails or answers wrongly. The upgrade test builds it with the last release's client.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/cascade-kv/cascade"
)

const tags = 12

func main() {
	running, stop := context.WithCancel(context.Background())
	var users sync.WaitGroup
	for i := range tags {
		client, err := cascade.Dial(running, os.Args[1], cascade.Options{Credentials: os.Args[2]})
		must(err)
		tag := fmt.Sprint("application-", i)
		head, err := client.Head(running, client.ShardOf("{"+tag+"}"))
		must(err)
		counted := make(chan int64, 1<<20)
		users.Go(func() { count(running, client.NewSession(), "{"+tag+"}", counted) })
		users.Go(func() { watch(client.NewSession(), cascade.Feed{Tag: tag, After: head}, counted) })
	}
	fmt.Println("ready")
	_, _ = io.Copy(io.Discard, os.Stdin)
	stop()
	users.Wait()
}

// count raises a counter in each way that there is, and reads it back.
func count(running context.Context, s *cascade.Session, key string, counted chan<- int64) {
	defer close(counted)
	ctx := context.Background()
	var version cascade.Position
	for n := int64(1); running.Err() == nil; n++ {
		var err error
		if want := strconv.AppendInt(nil, n, 10); n%2 == 0 {
			_, err = s.Put(ctx, key, want, cascade.IfVersion(version), cascade.TTL(time.Hour))
		} else {
			_, _, err = s.Increment(ctx, key, 1)
		}
		must(err)
		counted <- n
		for _, age := range []time.Duration{5 * time.Second, 0} {
			item, err := s.Get(ctx, key, cascade.MaxAge(age))
			must(err)
			expect("a read", item.Value, n)
			version = item.Version
		}
		time.Sleep(5 * time.Millisecond)
	}
}

// watch requires the change feed to show each count once.
func watch(s *cascade.Session, feed cascade.Feed, counted <-chan int64) {
	n := <-counted
	for event, err := range s.Watch(context.Background(), feed) {
		must(err)
		expect("the feed", event.Changes[0].Value, n)
		if n = <-counted; n == 0 {
			return
		}
	}
}

func expect(source string, value []byte, n int64) {
	if string(value) != strconv.FormatInt(n, 10) {
		log.Fatalf("%s gave %q, want %d", source, value, n)
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
