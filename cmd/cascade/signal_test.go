package main

import (
	"syscall"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
)

func TestADismissalIsNoSecondSignal(t *testing.T) {
	t.Parallel()
	c := devclustertest.Start(t, devcluster.Options{Nodes: 3, Shards: 1})
	if err := syscall.Kill(c.Nodes[0].PID(), syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	c.Dismiss()
	for _, p := range c.Processes() {
		if outcome := p.Outcome(); outcome != "exit status 0" {
			t.Errorf("%s ended with %s", p.Name, outcome)
		}
	}
}
