package resp

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/storage/state"
	"github.com/cascade-kv/cascade/internal/wire"
)

var overtakenPipelines = flag.Int("overtaken-pipelines", 60, "pipelines of each client in TestOvertakenReadsShowOneOrderOfWrites")

// Write number n puts n in key n mod countedKeys. So a value also tells which writes had not yet been made.
const countedKeys, shardsInCount = 6, 3

func countedKey(n int) string {
	return fmt.Sprintf("{%s}%d", keyIn(shard.ID(n%shardsInCount)), n%countedKeys)
}

// restlessCluster makes its reads slow by chance, and lets writes through the same server overtake them.
type restlessCluster struct {
	*fakeCluster
	session *route.Session

	writing sync.Mutex
	writes  int
}

func (r *restlessCluster) write() {
	const largeBytes, largeEvery = 40 << 10, 61
	r.writing.Lock()
	defer r.writing.Unlock()
	value := strconv.Itoa(r.writes)
	if r.writes%largeEvery == 0 {
		value += strings.Repeat(" ", largeBytes)
	}
	op := put([]byte(countedKey(r.writes)), []byte(value))[0]
	id := op.Shard(testShards)
	r.commit(&wire.Request{Shard: id, Write: shard.Write{ID: shard.NameRequest(fmt.Append(nil, r.writes)), Ops: []shard.Op{op}}})
	r.session.Observe(id, r.Applied(id))
	r.writes++
}

func (r *restlessCluster) stir() {
	for range 1 << rand.N(7) {
		runtime.Gosched()
	}
	if rand.N(2) == 0 {
		r.write()
	}
}

func (r *restlessCluster) TryRead(req *wire.Request, arrival shard.Instant, out *wire.Response, arena *state.Arena) bool {
	return rand.N(4) != 0 && r.fakeCluster.TryRead(req, arrival, out, arena)
}

func (r *restlessCluster) Read(ctx context.Context, req *wire.Request, arrival shard.Instant) *wire.Response {
	r.stir()
	defer r.stir()
	return r.fakeCluster.Read(ctx, req, arrival)
}

func (r *restlessCluster) Do(ctx context.Context, req *wire.Request, plan route.Plan) route.Result {
	r.stir()
	defer r.stir()
	return r.fakeCluster.Do(ctx, req, plan)
}

// countedCommands returns reads of one counted key each. A mixed pipeline has other kinds of commands among them.
func countedCommands(n int, mixed bool) (commands []string) {
	forms := []string{"GET %s", "CS.GET %s", "MGET %s"}
	others := []string{"CS.GET %s MAXAGE 0", "CS.GET %s MAXAGE 5000", "SET %sother x", "MGET %s a b", "DEL %sother a b"}
	key, runLength := 0, 1<<rand.N(7)
	for i := range n {
		if i < countedKeys || rand.N(runLength) == 0 { // A long run on one shard takes several requests.
			key = rand.N(countedKeys)
		}
		from := forms
		if mixed && rand.N(20) == 0 {
			from = others
		}
		commands = append(commands, fmt.Sprintf(from[rand.N(len(from))], countedKey(key))+"\r\n")
	}
	return commands
}

// checkCounts fails if a reply shows a value that had been replaced before an earlier reply's was written.
func checkCounts(t *testing.T, commands, replies []string, acrossShards bool) {
	var latest [shardsInCount]int
	for i, reply := range replies {
		if strings.HasPrefix(commands[i], "SET") || strings.HasPrefix(commands[i], "DEL") {
			continue
		}
		var n int
		if _, err := fmt.Sscanf(strings.TrimLeft(reply, "['"), "%d", &n); err != nil || !strings.Contains(commands[i], countedKey(n)) {
			t.Fatalf("%q got %.80s", commands[i], reply)
		}
		seen := &latest[0]
		if !acrossShards {
			seen = &latest[n%shardsInCount]
		}
		if *seen = max(*seen, n); n+countedKeys <= *seen {
			t.Fatalf("command %d, %q, shows write %d after write %d was shown", i, commands[i], n, *seen)
		}
	}
}

func TestOvertakenReadsShowOneOrderOfWrites(t *testing.T) {
	for _, server := range []string{"node", "gateway"} {
		for _, mode := range []string{"READONLY", "READWRITE"} {
			for _, order := range []string{"ALL", "SHARD"} {
				t.Run(server+"/"+mode+"/"+order, func(t *testing.T) {
					t.Parallel()
					readRestlessly(t, server == "gateway", mode, order)
				})
			}
		}
	}
}

func readRestlessly(t *testing.T, gateway bool, mode, order string) {
	r := &restlessCluster{fakeCluster: newFake(), session: route.NewSession("test", testShards)}
	for range countedKeys {
		r.write()
	}
	opts := Options{Local: r, Router: r, Session: r.session, Memory: noLeases, SpoolDir: t.TempDir(), MaxAge: shard.MaxAge}
	if gateway {
		opts.Gateway, opts.Fetcher = true, &fakeFetcher{Router: r}
	}
	_, addr := r.serve(t, opts)
	c := dial(t, addr)
	c.pipeline(mode, "CS.ORDER "+order)
	for i := range *overtakenPipelines {
		commands := countedCommands(1+rand.N(6*maxFlowRows), i%2 == 1)
		input := strings.Join(commands, "")
		cut := rand.N(len(input))
		c.extendDeadline()
		c.send(input[:cut])
		go func() { _, _ = io.WriteString(c.Conn, input[cut:]) }()
		checkCounts(t, commands, c.receiveMany(len(commands)), order == "ALL")
	}
}
