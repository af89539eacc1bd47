package node

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/net/link"
)

func TestTheDefaultLimitOnClientsFollowsMemory(t *testing.T) {
	for _, c := range []struct {
		options Options
		want    int
	}{
		{Options{}, link.ClientLimit(0)},
		{Options{Memory: 256 << 20}, min(link.ClientLimit(0), 2752)},
		{Options{Memory: 64 << 20}, min(link.ClientLimit(0), leastClients)},
		{Options{Memory: 256 << 20, MaxClients: 20000}, 20000},
	} {
		if got := (&node{Options: c.options}).maxClients(); got != c.want {
			t.Errorf("with %d MiB and a flag of %d, the limit is %d, want %d", c.options.Memory>>20, c.options.MaxClients, got, c.want)
		}
	}
	if fit := memory(DefaultMemory).clients(); fit < link.DefaultMaxClients {
		t.Errorf("only %d clients fit in the default memory", fit)
	}
}
