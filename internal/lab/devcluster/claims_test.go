package devcluster

import (
	"errors"
	"net"
	"os"
	"testing"
)

func TestAStoppedClusterKeepsItsPortsWhileItsFolderExists(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	var held claim
	for range 2 {
		c := start(t, Options{Dir: dir, Nodes: 3})
		held = c.ports
		c.Stop()
		stoppedClusters.releaseDeleted()
		s, err := readSettings(dir)
		must(t, err)
		rival, err := portRange{s.BasePort, 3}.claim(nil, 1)
		if rival.release(); err == nil {
			t.Fatal("another cluster could claim the ports")
		}
	}
	must(t, os.RemoveAll(dir))
	stoppedClusters.releaseDeleted()
	if err := held[0].Close(); !errors.Is(err, net.ErrClosed) {
		t.Error("the claim outlived the folder")
	}
}
