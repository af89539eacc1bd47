package devcluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// maxSeeds of a gateway are in its own region, and as many more anywhere.
const maxSeeds = 3

// Gateway is one gateway's process and addresses. It has no folder.
type Gateway struct {
	*Process
	Region shard.Region
	Zone   shard.Zone
	RESP   string
	// HTTP and URL are empty if the cluster has no port to spare, as with one node in each region.
	HTTP, URL string
}

// GatewayInfo describes one gateway.
type GatewayInfo struct {
	ID     string       `json:"id"`
	Region shard.Region `json:"region"`
	Zone   shard.Zone   `json:"zone,omitempty"`
	PID    int          `json:"pid"`
	Argv   []string     `json:"argv"`
	Log    string       `json:"log"`
	RESP   string       `json:"resp"`
	HTTP   string       `json:"http,omitempty"`
}

// gatewayPorts returns the ports that the control members, the nodes and a claim leave free, as
// many as the gateways can use. Each gateway gets one for RESP, before any gets one for HTTP.
func (r portRange) gatewayPorts(controls, gateways int) (ports []int) {
	for i := range r.nodes {
		if _, _, http := r.node(i); (http+1-r.base)%blockPorts != claimOffset {
			ports = append(ports, http+1)
		}
	}
	for offset := claimOffset - 1; offset >= 2*controls; offset-- {
		ports = append(ports, r.base+offset)
	}
	return ports[:min(len(ports), 2*gateways)]
}

// describeGateways follows the nodes. In a secure cluster, a gateway's callers need TLS and a token, as a node's do.
func (c *Cluster) describeGateways(o Options, s settings) {
	count := o.gateways(s)
	ports := portRange{s.BasePort, s.Spec.Nodes}.gatewayPorts(s.Controls, count)
	for i := range min(count, len(ports)) {
		name, region := fmt.Sprint("g", i), s.region(i)
		g := &Gateway{Region: region, Zone: s.zone(i), RESP: hostPort(loopback, ports[i])}
		g.Process = &Process{Name: name, Log: filepath.Join(c.Dir, "logs", name+".log"), Argv: []string{o.Binary, "gateway"}}
		if count+i < len(ports) {
			g.HTTP = hostPort(loopback, ports[count+i])
			g.URL = urlOf(g.HTTP, c.Credentials.Dir())
		}
		if o.Faults {
			g.takeFaults(c.Dir)
		}
		g.flags("addr", strings.Join(c.seedsIn(region), ","), "region", string(region), "zone", string(g.Zone), "listen", g.RESP, "http", g.HTTP, "memory", gatewayMemory())
		g.Argv = append(g.Argv, "--credentials="+c.serverCredentials(auth.Gateway)) // Even if it is empty, or $CASCADE_CREDENTIALS would count.
		c.Gateways = append(c.Gateways, g)
	}
}

// gateways returns how many the cluster has.
func (o Options) gateways(s settings) int { return o.GatewaysPerRegion * s.Regions }

func (c *Cluster) seedsIn(region shard.Region) []string {
	var near, far []string
	for _, n := range c.Nodes {
		if n.Region == region {
			near = append(near, n.Addr)
		} else {
			far = append(far, n.Addr)
		}
	}
	return slices.Concat(near[:min(len(near), maxSeeds)], far[:min(len(far), maxSeeds)])
}
