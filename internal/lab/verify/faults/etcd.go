package faults

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// ownEtcd plays a fault on a cluster whose store is an etcd that its user runs. The faults
// of control members hit that etcd's members.
func (n *nemesis) ownEtcd() {
	if n.planner == nil {
		if n.moveToEtcd(); n.err != nil || !n.rest() {
			return
		}
	}
	switch n.IntN(4) {
	case 0:
		n.controlLoss()
	case 1:
		n.drain() // It needs the planner, which is never restarted.
	case 2:
		pick := [...]func(){n.controlMember, n.controlOutage, n.killAll}
		pick[n.IntN(len(pick))]()
	default:
		single[n.IntN(len(single))].play(n)
	}
	n.expect("the planner outlasts its etcd's faults", n.planner.Crash())
}

// moveToEtcd gives each control member's addresses to an empty etcd, and rebuilds the store there.
func (n *nemesis) moveToEtcd() {
	etcd, err := exec.LookPath("etcd")
	if err != nil {
		n.must(fmt.Errorf("this scenario needs an etcd program: %w", err))
		return
	}
	defer n.begin("replace the control members with %s", etcd)()
	members := n.cluster.Controls
	n.planner = &devcluster.Process{
		Name: "planner", Log: filepath.Join(filepath.Dir(members[0].Log), "planner.log"),
		Argv: append(slices.Clone(members[0].Argv), "--etcd", strings.Join(n.cluster.ControlAddrs, ",")),
	}
	killTogether(members...)
	n.empty(members...)
	for _, p := range members {
		p.Argv = append([]string{etcd}, etcdFlags(p)...)
	}
	n.restart(members...)
	n.restart(n.planner)
	n.rebuildStore()
	n.write("writes go on after the store's rebuild")
}

// etcdFlags turns a control member's flags into those that the docs ask of an etcd.
func etcdFlags(member *devcluster.Process) []string {
	flags, scheme := []string{"--auto-compaction-retention=1m"}, "http://"
	if slices.Contains(member.Argv, "--credentials") {
		dir := *flagOf(member, "--credentials")
		identity := filepath.Join(dir, "identity.pem")
		scheme = "https://"
		flags = append(flags, "--client-cert-auth", "--trusted-ca-file="+filepath.Join(dir, "ca.crt"), "--cert-file="+identity, "--key-file="+identity)
	}
	clients, peers := scheme+*flagOf(member, "--listen"), "http://"+*flagOf(member, "--peer-listen")
	return append(flags, "--name="+*flagOf(member, "--name"), "--data-dir="+member.Dir,
		"--listen-client-urls="+clients, "--advertise-client-urls="+clients,
		"--listen-peer-urls="+peers, "--initial-advertise-peer-urls="+peers,
		"--initial-cluster="+strings.ReplaceAll(*flagOf(member, "--members"), "=", "=http://"))
}
