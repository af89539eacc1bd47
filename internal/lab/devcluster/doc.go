// Package devcluster runs Cascade's processes on this machine: a whole cluster
// on loopback for development and tests, or supervised nodes of a larger one.
//
// # Ports and files
//
// Control member i takes the base port + 2i and the next. Node i takes the base + 16 + 4i and the next two, and the
// gateways take the nodes' fourth ports. The folder has cluster.json, the cluster's shape in dev.json, a copy of the
// emulated links in wan.json, and each process's data and output under control, nodes and logs.
//
// A later run may change the memory, the base port if there is one control member, and add homes. Any other setting
// must agree with the first run. Children are stopped with SIGUSR1, which only ever asks for a clean stop.
package devcluster
