// Command asynq runs tasks through that library's server, until its input ends. It prints a line for each round.
// It is a module of its own, which keeps the library out of Cascade's.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hibiken/asynq"
)

func main() {
	to := asynq.RedisClientOpt{Addr: "127.0.0.1:" + os.Args[1], ReadTimeout: time.Minute}
	client, inspector, ran := asynq.NewClient(to), asynq.NewInspector(to), make(chan string, 1)
	server := asynq.NewServer(to, asynq.Config{Concurrency: 2, LogLevel: asynq.WarnLevel, TaskCheckInterval: 20 * time.Millisecond})
	must(server.Start(asynq.HandlerFunc(func(_ context.Context, task *asynq.Task) error {
		ran <- string(task.Payload())
		return nil
	})))
	var done atomic.Bool
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		done.Store(true)
	}()
	rounds := 0
	for ; !done.Load(); rounds++ {
		_, err := client.Enqueue(asynq.NewTask("count", []byte(strconv.Itoa(rounds))))
		must(err)
		if got := <-ran; got != strconv.Itoa(rounds) {
			log.Fatalf("task %s ran in round %d", got, rounds)
		}
		fmt.Println(rounds)
	}
	server.Shutdown()
	queue, err := inspector.GetQueueInfo("default")
	if must(err); queue.ProcessedTotal != rounds || queue.Size != 0 {
		log.Fatalf("after %d tasks the queue is %+v", rounds, queue)
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
