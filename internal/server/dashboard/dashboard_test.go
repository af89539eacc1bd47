package dashboard

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const patience = time.Minute

func fetch(t testing.TB, url string) (*http.Response, []byte) {
	t.Helper()
	response, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response, body
}

// await polls a document until it meets a condition, and returns it with its size.
func await[Document any](t testing.TB, url string, ok func(Document) bool) (Document, int) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		var document Document
		_, body := fetch(t, url)
		if json.Unmarshal(body, &document) == nil && ok(document) {
			return document, len(body)
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s still gives %.3000s", url, body)
		}
	}
}

func TestOverviewOfThreeThousandNodes(t *testing.T) {
	const nodes, shards = 3000, 4096
	f := startFake(t, nodes, shards)
	_, server := f.dashboard(t)
	o, size := await(t, server.URL+"/api/overview", func(o Overview) bool { return o.Total.Up == nodes })
	if size > 32<<10 || f.sent.Load()/f.questions.Load() > 4<<10 {
		t.Errorf("the overview has %d bytes, and a pulse %d", size, f.sent.Load()/f.questions.Load())
	}
	hotCopies := len(f.layout.Holders(hotShard))
	want := Rates{Reads: float64(readsEach * (o.Total.Copies + 9*hotCopies)), Writes: writesEach * shards}
	if len(o.Problems) != 0 || o.Writable != shards || o.Total.Rates != want || len(o.Regions) != fakeRegions || o.Refresh != 5*time.Second {
		t.Errorf("problems %v, %d writable, total %+v, want %+v", o.Problems, o.Writable, o.Total, want)
	}
	if lag := o.Regions[3].Lag; lag.P50 != fakeLag || lag.P99 != fakeLag {
		t.Errorf("lag %+v", lag)
	}
	if o.HotShards[0].Shard != hotShard || len(o.Heat) != shards || strings.IndexByte(o.Heat, '9') != hotShard {
		t.Errorf("hottest %+v, heat %.20s", o.HotShards[0], o.Heat)
	}
	if len(o.HotKeys) != 1 || o.HotKeys[0].Key != `"`+markup+`\x1b\xff"` || o.HotKeys[0].Reads != float64(5*readsEach*hotCopies) {
		t.Errorf("hot keys %+v", o.HotKeys)
	}
	if len(o.Events) != 1 || o.Events[0].Copies != 2*nodes || !strings.HasPrefix(o.Events[0].Nodes, "3000 nodes") {
		t.Errorf("events %+v", o.Events)
	}
}

func TestNodesAreAskedOnlyForAViewer(t *testing.T) {
	f := startFake(t, 12, 16)
	d, server := f.dashboard(t)
	if fetch(t, server.URL); f.questions.Load() != 0 || f.connected.Load() != 0 {
		t.Fatal("nodes were asked before any figure was wanted")
	}
	first, _ := await(t, server.URL+"/api/overview", func(o Overview) bool { return o.Total.Up == 12 })
	d.idle.Reset(0)
	for deadline := time.Now().Add(patience); f.connected.Load() > 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("connections outlast the last viewer")
		}
	}
	next, _ := await(t, server.URL+"/api/overview", func(o Overview) bool { return o.At != first.At && o.Total.Up == 12 })
	if next.Events[0] != first.Events[0] {
		t.Errorf("an event was counted twice: %+v, then %+v", first.Events, next.Events)
	}
}

func TestDeadPrimaryIsAnOutage(t *testing.T) {
	f := startFake(t, 12, 16)
	_, server := f.dashboard(t)
	primary := f.layout.Homes[0].Members[0]
	f.meshes[primary].Close()
	o, _ := await(t, server.URL+"/api/overview", func(o Overview) bool { return o.Total.Up == 11 })
	if p := o.Problems[0]; p.Severity != survey.Outage || !strings.HasSuffix(p.Where, string(primary)) || o.Heat[0] != 'x' || o.Total.Lag != nil {
		t.Errorf("got %+v", o)
	}
}

func TestViewersShareOneGathering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cache[int]{limit: 1}
		var gatherings atomic.Int32
		gather := func() (any, time.Duration) {
			runtime.Gosched() // Lets other viewers arrive.
			return gatherings.Add(1), time.Second
		}
		for _, want := range []string{"1", "1", "2"} {
			var viewers sync.WaitGroup
			for range 100 {
				viewers.Go(func() {
					if got, err := c.get(0, gather); string(got) != want {
						t.Errorf("got %s, %v, want %s", got, err, want)
					}
				})
			}
			viewers.Wait()
			if _, err := c.get(1, gather); !errors.Is(err, errBusy) {
				t.Errorf("past the limit: %v", err)
			}
			time.Sleep(600 * time.Millisecond)
		}
	})
}

func TestReattachesDoNotPushOutAFailover(t *testing.T) {
	var h history
	events := h.add([]*wire.Pulse{{Node: "a", Events: []wire.Event{{At: 1, Kind: "took over"}}}})
	for i := range wire.Micros(1000) {
		events = h.add([]*wire.Pulse{{Node: "b", Events: []wire.Event{{At: 2 + i*1e7, Kind: "changed parent"}}}})
	}
	if len(events) != keptOfKind+1 || events[keptOfKind].Kind != "took over" {
		t.Fatalf("got %+v", events)
	}
}

func TestRequests(t *testing.T) {
	_, server := startFake(t, 3, 16).dashboard(t)
	early := httptest.NewServer(New(Options{Layout: func() *placement.Layout { return nil }}))
	defer early.Close()
	for url, want := range map[string]string{
		server.URL + "/":                  "200 <!doctype html>",
		server.URL + "/missing":           "404",
		server.URL + "/api/tree":          "400 give a key, or a shard from 0 to 15",
		server.URL + "/api/tree?shard=16": "400",
		server.URL + "/api/tree?shard=-1": "400",
		server.URL + "/api/tree?key=%FF":  fmt.Sprintf(`200 {"shard":%d,`, shard.Of([]byte{0xff}, 16)),
		early.URL + "/api/overview":       "503 this node is not serving yet",
	} {
		response, body := fetch(t, url)
		if got := fmt.Sprintf("%d %s", response.StatusCode, body); !strings.HasPrefix(got, want) || response.Header.Get("Content-Security-Policy") != policy {
			t.Errorf("%s: got %.100s, want %s with the policy", url, got, want)
		}
	}
}

// BenchmarkLook's CPU includes the fake nodes' share of the sockets.
func BenchmarkLook(b *testing.B) {
	f := startFake(b, 3000, 4096)
	router := route.New(&f.layout, route.Options{})
	defer router.Close()
	var w Watcher
	document, _ := json.Marshal(w.Look(b.Context(), router))
	cpu := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	sent, used := f.sent.Load(), cpu()
	b.ReportAllocs()
	for b.Loop() {
		if o := w.Look(b.Context(), router); o.Total.Up != 3000 {
			b.Fatalf("%d nodes answered", o.Total.Up)
		}
	}
	b.ReportMetric(float64((cpu()-used).Milliseconds())/float64(b.N), "cpu-ms/op")
	b.ReportMetric(float64(f.sent.Load()-sent)/float64(b.N), "gathered-B/op")
	b.ReportMetric(float64(len(document)), "overview-B")
}
