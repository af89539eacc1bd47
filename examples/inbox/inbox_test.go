package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/sys/fault"
)

// caller is one of Ada's devices. It keeps its session token.
type caller struct {
	t     *testing.T
	token string
}

func call[T any](c *caller, service http.Handler, status int, request, idempotencyKey, body string) (result T) {
	c.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, w := httptest.NewRequestWithContext(c.t.Context(), method, "/users/ada/"+path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header.Set("Idempotency-Key", idempotencyKey)
	r.Header.Set(sessionHeader, c.token)
	service.ServeHTTP(w, r)
	if w.Code != status || status == http.StatusOK && json.Unmarshal(w.Body.Bytes(), &result) != nil {
		c.t.Errorf("%s: got %d %s, want %d", request, w.Code, w.Body, status)
	}
	c.token = w.Header().Get(sessionHeader)
	return result
}

func TestInbox(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 5, Shards: 1, Faults: true})
	dial := func(opts cascade.Options) *cascade.Client {
		client, err := cascade.Dial(t.Context(), cluster.Addr(), opts)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		return client
	}
	client := dial(cascade.Options{})
	at, err := client.Locate(t.Context(), 0)
	if err != nil {
		t.Fatal(err)
	}
	a, b, ada := newService(client), newService(dial(cascade.Options{Prefer: at.Followers[0]})), &caller{t: t}
	wantUnread := func(want int) {
		t.Helper()
		if got := call[int](ada, b, 200, "GET unread", "", ""); got != want {
			t.Fatalf("%d unread, want %d", got, want)
		}
	}
	wantUnread(0)
	// The follower that b reads from falls behind, so only the token keeps b right.
	if err := cluster.Node(at.Followers[0]).SetFaults(fault.Rules{UnreadLive: true}); err != nil {
		t.Fatal(err)
	}
	const count = 2*pageSize + 5
	text := func(i int) string { return fmt.Sprintf("<b>\"%d\"</b> & {é}\n", i) }
	var wg sync.WaitGroup
	for i := range count {
		if i == count/2 {
			wg.Go(cluster.Node(at.Primary).Kill)
		}
		repeated := make(chan message)
		go func() { repeated <- call[message](&caller{t: t}, a, 200, "POST messages", fmt.Sprint(i), text(i)) }()
		if m, again := call[message](ada, a, 200, "POST messages", fmt.Sprint(i), text(i)), <-repeated; m != again {
			t.Fatalf("one send made %v and %v", m, again)
		}
		wantUnread(i + 1)
	}
	call[message](ada, b, 409, "POST messages", "0", "another text")
	call[message](ada, b, 400, "POST messages", "new", "\xff")
	call[message](ada, b, 404, "POST messages/0/read", "", "")
	call[int](&caller{t: t, token: "junk"}, b, 400, "GET unread", "", "")

	left := count
	for page := call[[]message](ada, b, 200, "GET messages", "", ""); len(page) > 0; {
		for _, m := range page {
			if left--; m.Text != text(left) || m.Read {
				t.Fatalf("message %d is %+v", left, m)
			}
			read := fmt.Sprintf("POST messages/%d/read", m.ID)
			wg.Go(func() { call[message](&caller{t: t}, b, 200, read, "", "") })
			call[message](ada, a, 200, read, "", "")
			wg.Wait()
			wantUnread(left)
		}
		page = call[[]message](ada, b, 200, fmt.Sprint("GET messages?before=", page[len(page)-1].ID), "", "")
	}
	wantUnread(0)
}
