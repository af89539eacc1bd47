package control

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Thousands of followers do this at once.
func TestAFollowerDialsADeadStoreSeldom(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "followers-dial-a-dead-store", "dials a second")
	var dials atomic.Int64
	members := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4", "127.0.0.1:5"}
	c := dial(t, Options{Endpoints: members, Frugal: true, Dialer: func(context.Context, string) (net.Conn, error) {
		dials.Add(1)
		return nil, errors.New("the store is down")
	}})
	began := time.Now()
	for range 5 {
		if _, err := c.StoreState(t.Context()); err == nil {
			t.Fatal("the store answered")
		}
		time.Sleep(time.Second)
	}
	switch rate := float64(dials.Load()) / time.Since(began).Seconds(); {
	case rate > 50:
		t.Errorf("it made %.0f dials a second", rate)
	case rate > 3:
		bug.Errorf("it made %.0f dials a second", rate)
	}
}
