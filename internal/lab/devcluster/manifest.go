package devcluster

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Manifest is the content of cluster.json, from which scripts drive a cluster.
type Manifest struct {
	Control  []ProcessInfo `json:"control"`
	Nodes    []NodeInfo    `json:"nodes"`
	Gateways []GatewayInfo `json:"gateways,omitempty"`
	// Credentials is the read-write client's folder, if the cluster is secure.
	Credentials string `json:"credentials,omitempty"`
}

// ProcessInfo describes one process.
type ProcessInfo struct {
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`
	Addr string   `json:"addr"`
}

// NodeInfo describes one node.
type NodeInfo struct {
	ID     shard.NodeID `json:"id"`
	Region shard.Region `json:"region"`
	Zone   shard.Zone   `json:"zone,omitempty"`
	ProcessInfo
	RESP string `json:"resp"`
	HTTP string `json:"http"`
}

// Manifest describes the cluster as it is now.
func (c *Cluster) Manifest() Manifest {
	info := func(p *Process, addr string) ProcessInfo {
		return ProcessInfo{PID: p.PID(), Dir: p.Dir, Argv: p.Argv, Log: p.Log, Addr: addr}
	}
	m := Manifest{Credentials: c.ClientCredentials()}
	for i, p := range c.Controls {
		m.Control = append(m.Control, info(p, c.ControlAddrs[i]))
	}
	for _, n := range c.Nodes {
		m.Nodes = append(m.Nodes, NodeInfo{ID: n.ID, Region: n.Region, Zone: n.Zone, ProcessInfo: info(n.Process, n.Addr), RESP: n.RESP, HTTP: n.HTTP})
	}
	for _, g := range c.Gateways {
		m.Gateways = append(m.Gateways, GatewayInfo{ID: g.Name, Region: g.Region, Zone: g.Zone, PID: g.PID(), Argv: g.Argv, Log: g.Log, RESP: g.RESP, HTTP: g.HTTP})
	}
	return m
}

// describe works out every process's folder, ports and command line.
func (c *Cluster) describe(o Options, s settings) {
	c.Spec = s.Spec
	if len(s.Spec.Distances.Regions) > 0 {
		c.WAN = filepath.Join(c.Dir, wanFile)
	}
	ports := portRange{s.BasePort, s.Spec.Nodes}
	var members []string
	for i := range s.Controls {
		client, peer := ports.control(i)
		c.ControlAddrs = append(c.ControlAddrs, hostPort(loopback, client))
		members = append(members, fmt.Sprintf("c%d=%s", i, hostPort(loopback, peer)))
	}
	for i, member := range members {
		name, peerAddr, _ := strings.Cut(member, "=")
		p := newProcess(o.Binary, "control", c.Dir, "control", name)
		p.flags("name", name, "listen", c.ControlAddrs[i], "peer-listen", peerAddr, "members", strings.Join(members, ","),
			"nodes", strconv.Itoa(s.Spec.Nodes), "shards", strconv.Itoa(s.Spec.Shards), "followers", strconv.Itoa(s.Spec.Followers),
			"fanout", strconv.Itoa(s.Spec.Fanout), "sync-sets", strconv.Itoa(s.Spec.SyncSets), "regions", c.WAN,
			"credentials", c.serverCredentials(auth.Control))
		if s.Spec.LocalSync {
			p.Argv = append(p.Argv, "--local-sync")
		}
		if o.NoSnapshotRestores {
			p.Argv = append(p.Argv, "--no-snapshot-restores")
		}
		for _, region := range s.Spec.Homes {
			p.flags("homes", string(region))
		}
		c.Controls = append(c.Controls, p)
	}
	machine := Machine{Binary: o.Binary, Dir: c.Dir, Bind: loopback, Control: c.ControlAddrs, Memory: cmp.Or(s.Memory, memoryShare(s.Spec.Nodes)), KeepLog: o.KeepLog, WAN: c.WAN, Credentials: c.Credentials.Dir()}
	for i := range s.Spec.Nodes + o.Spares {
		id := fmt.Sprint("n", i)
		machine.Host, machine.Region, machine.Zone = id, s.region(i), s.zone(i)
		n := machine.node(id, ports, i)
		if o.Faults {
			n.takeFaults(c.Dir)
		}
		c.Nodes = append(c.Nodes, n)
	}
	c.Nodes, c.Spares = c.Nodes[:s.Spec.Nodes:s.Spec.Nodes], c.Nodes[s.Spec.Nodes:]
	c.describeGateways(o, s)
}

// node describes the machine's node with this index.
func (m Machine) node(id string, ports portRange, index int) *Node {
	wire, resp, http := ports.node(index)
	n := &Node{
		Process: newProcess(m.Binary, "node", m.Dir, "nodes", id), ID: shard.NodeID(id), Region: m.Region, Zone: m.Zone,
		Addr: hostPort(m.Bind, wire), RESP: hostPort(m.Bind, resp), HTTP: hostPort(m.Bind, http),
	}
	n.URL = urlOf(n.HTTP, m.Credentials)
	n.flags("id", id, "region", string(m.Region), "zone", string(m.Zone), "host", m.Host, "listen", n.Addr, "resp", n.RESP, "http", n.HTTP,
		"advertise", m.Advertise, "control", strings.Join(m.Control, ","), "wan", m.WAN, "credentials", m.Credentials)
	if m.RESPReadOnly {
		n.Argv = append(n.Argv, "--resp-readonly")
	}
	if m.EraseWithin != 0 {
		n.flags("erase-within", m.EraseWithin.String())
	}
	if m.KeepLog != 0 {
		n.flags("keep-log", m.KeepLog.String())
	}
	if m.Memory != 0 {
		n.flags("memory", strconv.FormatInt(m.Memory, 10))
	}
	return n
}

func urlOf(addr, credentials string) string {
	if credentials != "" {
		return "https://" + addr
	}
	return "http://" + addr
}

// newProcess puts the log outside the data folder, so that it outlasts a wipe.
func newProcess(binary, command, root, kind, name string) *Process {
	dir := filepath.Join(root, kind, name)
	return &Process{Name: name, Dir: dir, Log: filepath.Join(root, "logs", name+".log"), Argv: []string{binary, command, "--dir", dir}}
}

// flags adds name and value pairs to the command line, leaving out empty values.
func (p *Process) flags(pairs ...string) {
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			p.Argv = append(p.Argv, "--"+pairs[i], pairs[i+1])
		}
	}
}
