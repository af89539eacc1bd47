package devcluster

import "sync"

// lonePorts has the blocks that ClaimAddr draws on. They stay claimed until this program ends: whoever was
// told of an address may go on calling it after its listener has gone, and must not reach another one there.
var lonePorts struct {
	mu     sync.Mutex
	held   []claim
	unused []int
}

// ClaimAddr returns a loopback address for a process that is not part of a cluster.
// No other claim or outgoing connection takes it while this program runs.
func ClaimAddr() (string, error) {
	lonePorts.mu.Lock()
	defer lonePorts.mu.Unlock()
	for len(lonePorts.unused) == 0 {
		base, held, err := claimFree(0, 0)
		if err != nil {
			return "", err
		}
		lonePorts.held = append(lonePorts.held, held)
		for port := base; port < base+blockPorts; port++ {
			if probePorts(loopback, []int{port}) == nil { // That leaves out the claim's own.
				lonePorts.unused = append(lonePorts.unused, port)
			}
		}
	}
	port := lonePorts.unused[0]
	lonePorts.unused = lonePorts.unused[1:]
	return hostPort(loopback, port), nil
}
