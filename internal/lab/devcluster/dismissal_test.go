package devcluster

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestASupervisorPassesOnADismissal(t *testing.T) {
	dir := t.TempDir()
	m := Machine{Binary: filepath.Join(dir, "node"), Dir: dir, Nodes: 1, Host: "m", Region: "r", Bind: "127.0.0.1", Control: []string{"127.0.0.1:1"}}
	base, ports, err := claimFree(1, 0)
	must(t, err)
	defer ports.release()
	m.BasePort = base
	script := "#!/bin/sh\ntrap 'touch \"$0.dismissed\"; exit' USR1\ntouch \"$0.running\"\nwhile :; do sleep 0.05; done\n"
	if err := os.WriteFile(m.Binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		defer cancel()
		for _, err := os.Stat(m.Binary + ".running"); err != nil && ctx.Err() == nil; _, err = os.Stat(m.Binary + ".running") {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	if err := Supervise(ctx, m, slog.New(slog.DiscardHandler)); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(m.Binary + ".dismissed"); err != nil {
		t.Error("the node was stopped by another signal")
	}
}
