package main

import (
	"context"
	"io"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
)

// keepLine keeps so many clients in a recovering node's line that it takes 4 s to pass, and returns once all are in it.
func keepLine(t *testing.T, addr string, credentials *auth.Credentials) {
	var placed, crowd sync.WaitGroup
	t.Cleanup(crowd.Wait)
	for range 16 * runtime.NumCPU() {
		placed.Add(1)
		crowd.Go(func() {
			done := sync.OnceFunc(placed.Done)
			defer done()
			for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
				if conn, _, err := link.DialClient(t.Context(), addr, link.ClientOptions{Credentials: credentials, InLine: func(link.Notice) { done() }}); err == nil {
					conn.Close()
					done()
				}
			}
		})
	}
	placed.Wait()
}

func TestAnOperatorGetsPastTheLineOfANodeThatCannotRecover(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"open": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: secure})
			for _, node := range cluster.Nodes {
				if err := node.CutPower(); err != nil {
					t.Fatal(err)
				}
			}
			alone := cluster.Nodes[0]
			credentials, err := auth.Load(cluster.ClientCredentials())
			if err != nil {
				t.Fatal(err)
			}
			if err := alone.Restart(); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second) // At 30 s the line opens by itself.
			defer cancel()
			keepLine(t, alone.Addr, credentials)
			for {
				root := newRootCommand()
				root.SetArgs([]string{"locate", "k", "--addr", alone.Addr, "--credentials", cluster.AdminCredentials()})
				root.SetOut(io.Discard)
				if err := root.ExecuteContext(ctx); err == nil {
					return
				} else if ctx.Err() != nil {
					t.Fatal(err)
				}
			}
		})
	}
}
