package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// claim is the listeners that hold a range's blocks.
type claim []net.Listener

func (c claim) release() {
	for _, l := range c {
		_ = l.Close()
	}
}

// claim adds the blocks that c lacks. The caller releases the result, even after an error.
func (r portRange) claim(c claim, controls int) (claim, error) {
	for block := len(c); block < r.blocks(); block++ {
		l, err := net.Listen("tcp", hostPort(loopback, r.base+block*blockPorts+claimOffset))
		if err != nil {
			return c, fmt.Errorf("another cluster holds the ports from %d: %w", r.base, err)
		}
		c = append(c, l)
	}
	return c, r.probe(loopback, controls)
}

// claimFree finds and claims a range, and returns its base.
func claimFree(nodes, controls int) (int, claim, error) {
	stoppedClusters.releaseDeleted()
	r := portRange{nodes: nodes}
	err := errors.New("there are too many nodes; give a base port")
	for try := 0; try < maxPortTries && r.blocks() <= freeBlocks; try++ {
		r.base = firstFreePort + blockPorts*rand.N(freeBlocks-r.blocks()+1)
		var c claim
		if c, err = r.claim(nil, controls); err == nil {
			return r.base, c, nil
		}
		c.release()
	}
	return 0, nil, fmt.Errorf("found no free range of ports: %w", err)
}

// stoppedClusters has the claims of the clusters that this program has stopped. A folder remembers its
// ports, so they stay claimed for as long as it exists, and it or a copy can be started again.
var stoppedClusters = keptClaims{byBase: map[int]keptClaim{}}

type keptClaims struct {
	mu     sync.Mutex
	byBase map[int]keptClaim
}

type keptClaim struct {
	claim
	dir string
}

func (k *keptClaims) keep(c claim, dir string) {
	if len(c) == 0 {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.byBase[c[0].Addr().(*net.TCPAddr).Port-claimOffset] = keptClaim{c, dir}
}

// take hands over the claim of the range that starts at base. It is empty if none was kept.
func (k *keptClaims) take(base int) claim {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept := k.byBase[base]
	delete(k.byBase, base)
	return kept.claim
}

func (k *keptClaims) releaseDeleted() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for base, kept := range k.byBase {
		if inode(kept.dir) == 0 {
			kept.release()
			delete(k.byBase, base)
		}
	}
}
