package shard

// MachineID is one run of a machine's kernel. All containers on the machine have the same, and a
// reboot changes it. It is empty if the system tells none, or if an operator has named the host.
type MachineID string
