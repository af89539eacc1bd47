package devcluster

import (
	"fmt"
	"math"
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
