package devcluster

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

const loopback = "127.0.0.1"

const (
	controlPorts = 16 // Two for each member, before the nodes' ports.
	portsPerNode = 4  // The wire protocol, RESP, HTTP and one that a gateway may take.
)

// Free ranges are sought below the ports that systems hand to outgoing
// connections, in whole blocks. A cluster claims a block by listening on a port
// in it that no process uses. So its range stays its own while a node is down,
// and clusters that start at the same moment cannot choose the same one.
const (
	firstFreePort = 10240
	freeBlocks    = 300
	blockPorts    = 64
	claimOffset   = controlPorts - 1
	maxPortTries  = 200
)

// portRange is the ports of the control members and of this many nodes.
type portRange struct{ base, nodes int }

func (r portRange) last() int { return r.base + controlPorts + portsPerNode*r.nodes - 1 }

func (r portRange) blocks() int { return (r.last()-r.base)/blockPorts + 1 }

func (r portRange) control(member int) (client, peer int) {
	return r.base + 2*member, r.base + 2*member + 1
}

func (r portRange) node(i int) (wire, resp, http int) {
	wire = r.base + controlPorts + portsPerNode*i
	return wire, wire + 1, wire + 2
}

func (r portRange) check() error {
	if r.base < 0 || r.base > math.MaxUint16 || r.nodes > math.MaxUint16 || r.last() > math.MaxUint16 {
		return fmt.Errorf("%d nodes from base port %d do not fit in ports 1 to %d", r.nodes, r.base, math.MaxUint16)
	}
	return nil
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// probe reports the first port that the processes need and cannot have.
func (r portRange) probe(host string, controls int) error {
	var ports []int
	for i := range controls {
		client, peer := r.control(i)
		ports = append(ports, client, peer)
	}
	for i := range r.nodes {
		wire, resp, http := r.node(i)
		ports = append(ports, wire, resp, http)
	}
	return probePorts(host, ports)
}

func probePorts(host string, ports []int) error {
	for _, port := range ports {
		l, err := net.Listen("tcp", hostPort(host, port))
		if err != nil {
			return fmt.Errorf("cannot use port %d; stop what holds it, or choose another --base-port: %w", port, err)
		}
		_ = l.Close()
	}
	return nil
}

// claim is the listeners that hold a range's blocks.
type claim []net.Listener

func (c claim) release() {
	for _, l := range c {
		_ = l.Close()
	}
}

func (r portRange) claim(controls int) (claim, error) {
	var c claim
	for block := range r.blocks() {
		l, err := net.Listen("tcp", hostPort(loopback, r.base+block*blockPorts+claimOffset))
		if err != nil {
			c.release()
			return nil, fmt.Errorf("another cluster holds the ports from %d: %w", r.base, err)
		}
		c = append(c, l)
	}
	if err := r.probe(loopback, controls); err != nil {
		c.release()
		return nil, err
	}
	return c, nil
}

// claimFree finds and claims a range, and returns its base.
func claimFree(nodes, controls int) (int, claim, error) {
	r := portRange{nodes: nodes}
	err := errors.New("there are too many nodes; give a base port")
	for try := 0; try < maxPortTries && r.blocks() <= freeBlocks; try++ {
		r.base = firstFreePort + blockPorts*rand.N(freeBlocks-r.blocks()+1)
		var c claim
		if c, err = r.claim(controls); err == nil {
			return r.base, c, nil
		}
	}
	return 0, nil, fmt.Errorf("found no free range of ports: %w", err)
}

// ClaimAddr returns a loopback address that no other claim or outgoing connection
// takes until release, for a process that is not part of a cluster.
func ClaimAddr() (addr string, release func(), err error) {
	base, held, err := claimFree(0, 1)
	return hostPort(loopback, base), held.release, err
}
