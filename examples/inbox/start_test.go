package main

import (
	"net/http"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/fair"
)

func TestANewInstanceAnswersAtOnce(t *testing.T) {
	fair.RunShared(t, func(t *testing.T) {
		cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 256})
		began := time.Now()
		client, err := cascade.Dial(t.Context(), cluster.Addr(), cascade.Options{})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		call[int](&caller{t: t}, newService(client), http.StatusOK, "GET unread", "", "")
		if took := time.Since(began); took > 4*time.Second {
			fair.Timed(t).Errorf("the first answer came after %v", took)
		}
	})
}
