package main

import (
	"context"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

func TestAnAdvertisedAddressThatCannotWorkIsRefused(t *testing.T) {
	t.Parallel()
	const node = "node --listen 127.0.0.1:0 --resp 127.0.0.1:0 --http 127.0.0.1:0 --advertise "
	binary, store := devclustertest.Binary(t), devclustertest.FreeAddr(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for line, want := range map[string]string{
		node + "0.0.0.0":                          "not the address of one machine",
		node + "[::]:7016":                        "not the address of one machine",
		node + "http://localhost":                 "it is a URL",
		node + "http://localhost:7016":            "neither a host name nor",
		node + "127.0.0.256":                      "neither a host name nor",
		node + "$(POD_IP)":                        "neither a host name nor",
		node + ":7016":                            "neither a host name nor",
		node + "localhost:0":                      "not a port",
		node + "localhost:70160":                  "not a port",
		node + "localhost:1,2":                    "it has 2 ports",
		node + "192.0.2.7":                        "does not lead to --listen",
		"up --advertise 0.0.0.0":                  "not the address of one machine",
		"up --nodes 2 --advertise localhost:7016": "cannot share",
	} {
		out, err := exec.CommandContext(ctx, binary, append(strings.Fields(line), "--dir", t.TempDir(), "--control", store)...).CombinedOutput()
		if err == nil || !strings.Contains(string(out), want) || !strings.Contains(string(out), "--advertise") {
			t.Errorf("%s: got %q (%v), want %q and the flag's name", line, out, err, want)
		}
	}
}

func TestNodesWorkBehindMappedPorts(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1, Secure: true})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	layout := func() *placement.Layout {
		router, err := route.Dial(ctx, cluster.Addrs(), route.Options{Credentials: cluster.Credentials})
		if err != nil {
			t.Fatal(err)
		}
		defer router.Close()
		return router.Layout()
	}
	want := slices.Clone(devclustertest.NewRelay(t, layout()).Layout.Nodes)
	_, second, _ := net.SplitHostPort(want[1].Addr)
	flags := []string{want[0].Addr, "[127.0.0.1]:" + second, want[2].Addr + ",2,3"}
	want[2].RESP, want[2].HTTP = "127.0.0.1:2", "127.0.0.1:3"
	for i, n := range cluster.Nodes {
		n.Terminate()
		n.Argv = append(n.Argv, "--advertise", flags[i])
		if err := n.Restart(); err != nil {
			t.Fatal(err)
		}
		devclustertest.WaitReady(t, cluster)
	}
	for got := layout().Nodes; !slices.Equal(got, want); got = layout().Nodes {
		if clock.Sleep(ctx, 100*time.Millisecond) != nil {
			t.Fatalf("the layout has %v, want %v", got, want)
		}
	}
	client, err := cascade.Dial(ctx, want[0].Addr, cascade.Options{Credentials: cluster.Credentials.Dir()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.Put(ctx, "k", nil); err != nil {
		t.Error(err)
	}
}
