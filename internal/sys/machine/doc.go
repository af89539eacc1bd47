// Package machine tells which machine a process runs on, also from inside a container, and how much of it the process may use.
//
// # Memory and processors
//
// On Linux, a process reads the memory limit of its cgroup at its start, and logs what it takes. Its --memory follows
// from that.
//
//   - A node's or a gateway's container, or its systemd unit, has a limit: three quarters of it. The rest is for the
//     page cache, sockets and bursts.
//   - Several nodes run under cascade up: the nodes share those three quarters.
//   - Only a cgroup above it has a limit: 768 MiB, or three quarters of that limit if that is less.
//   - The flag is above the limit: it is lowered to three quarters of the limit, with a warning.
//
// Give --memory if you start several processes in one container yourself, since each would take the limit for its own.
// A control member has no such flag. It collects its garbage sooner as it nears three quarters of the limit.
//
// A quota on processors is kept to, and is also read only at the start.
package machine
