// Package waves finds hosts that are safe to restart together. See journal/restart-waves.md.
//
// # What a wave may stop
//
// Each call waits until the last wave serves again, every sync set is whole, the control store is usable, no shard is
// moving, and each would keep the three disks and two regions that it needs. A disk that is full or behind does not
// count, nor does a node that can send only pings. It fails after --wait, which is 5 minutes, so a release that does
// not start stops the loop after one wave. The file keeps the progress, so run the same loop to go on. Use a new file
// for the next restart, and run one loop at a time.
//
//   - At most one host of each sync set, with its planned members. Two members stay, and hand over among themselves.
//   - At most either a member or the follower that would take its seat. The seat moves only once.
//   - At most a quarter of each group, and of its nodes in each region, or else one host. The rest serve its reads, so
//     they need a third more in reserve. Nodes that are down, or have a copy that does not serve, count toward the
//     quarter.
//   - At most one zone of each region, in order of their names. A bad release is found while it is in one zone.
//   - At most either a region's head or its standby. The region stays fed.
//
// Roles move as nodes stop, so each wave is planned afresh. Without --next the command prints a forecast, of which only
// the first wave is safe. In a model of 3,000 nodes in six regions, that makes 6 waves with one node a host, and 8 with
// ten. The last call fails if a node is still down, and names it. Start it or remove it. Control members are in no
// wave, so do not reboot machines that have one this way. On Kubernetes, give the nodes the update strategy OnDelete,
// and let restart_host delete that machine's node pods.
package waves
