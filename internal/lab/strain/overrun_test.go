//go:build faults

package strain

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/lab/respclient"
)

// growReplies has a gateway's crowd, which has read short values so far, ask for long ones.
func growReplies(t *testing.T, valueBytes int) *audience {
	const clients, keys, pipeline = 2000, 64, 64
	a := &audience{rig: start(t, devcluster.Options{Nodes: 4, Shards: 8, Memory: slowMemory, GatewaysPerRegion: 1})}
	g := a.Gateways[0]
	g.Argv = append(g.Argv, "--memory", fmt.Sprint(slowMemory), "--max-clients", fmt.Sprint(2*clients))
	a.must(g.Restart())
	a.must(a.WaitReady(t.Context()))
	a.join(g.RESP, clients)
	for key := range keys {
		a.write("SET", key, noise(valueBytes))
	}

	// Each client begins with short replies, and reads none of the long ones.
	a.send("READONLY")
	a.send("GET", "absent")
	a.send("GET", "absent")
	for _, conn := range a.conns {
		a.must(conn.SetDeadline(time.Now().Add(patience)))
		replies := respclient.NewReader(conn)
		for range 3 {
			_, err := replies.Next()
			a.must(err)
		}
	}
	for _, conn := range a.conns {
		var gets []byte
		for range pipeline {
			gets = respclient.AppendCommand(gets, "GET", fmt.Sprint(rand.IntN(keys)))
		}
		_, err := conn.Write(gets)
		a.must(err)
	}
	return a
}

func TestRepliesThatGrowKeepAGatewayWithinMemory(t *testing.T) {
	a := growReplies(t, 100_000)
	time.Sleep(5 * time.Second) // No event marks the peak.
	if most := a.mostResident(a.Gateways[0].Process); most > slowMemory {
		t.Errorf("the gateway had %d MiB resident, which is over --memory", most>>20)
	}
}

func TestRepliesThatGrowDelayNoOtherClient(t *testing.T) {
	bug := knownbug.Sometimes(t, "growing-replies-delay-other-clients", "another client")
	a := growReplies(t, 1_000_000)
	other := redis.NewClient(&redis.Options{Addr: a.Gateways[0].RESP, MaxRetries: -1, DialTimeout: time.Minute, ReadTimeout: time.Minute})
	defer other.Close()
	began := time.Now()
	err := other.Exists(t.Context(), "absent").Err()
	if waited := time.Since(began); err != nil || waited > time.Second {
		bug.Errorf("another client waited %v, and got the error %v", waited, err)
	}
}

func TestDistinctLongScriptsKeepANodeWithinMemory(t *testing.T) {
	const clients, functions, assignments = 18, 2000, 42_000 // A source has 200 KB.
	r := start(t, devcluster.Options{Nodes: 3, Shards: 16, Memory: slowMemory})
	client := redis.NewClient(&redis.Options{Addr: r.Nodes[0].RESP, PoolSize: clients, MaxRetries: -1, ReadTimeout: time.Minute})
	defer client.Close()
	body := "local x=0 " + strings.Repeat("x=function()end ", functions) + strings.Repeat("x=x ", assignments)
	var sent, taken atomic.Int64
	source := func() string { return fmt.Sprint(body, "return ", sent.Add(1)) }
	key := func() []string { return []string{fmt.Sprint(rand.Int())} }
	commands := []func() error{
		func() error { return client.Eval(t.Context(), source(), key()).Err() },
		func() error { return client.EvalRO(t.Context(), source(), key()).Err() },
		func() error { return client.ScriptLoad(t.Context(), source()).Err() },
	}
	r.await("one such script to run", func() bool { return commands[0]() == nil })

	var flood sync.WaitGroup
	end := time.Now().Add(2 * time.Second)
	for i := range clients {
		flood.Go(func() {
			for time.Now().Before(end) {
				if commands[i%len(commands)]() == nil { // A refusal is a fair answer.
					taken.Add(1)
				}
			}
		})
	}
	flood.Wait()
	t.Logf("%d of %d scripts were taken", taken.Load(), sent.Load())
	for _, n := range r.Nodes {
		if r.mostResident(n.Process) > slowMemory {
			t.Errorf("%s has passed --memory", n.Name)
		}
	}
}
