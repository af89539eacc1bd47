//go:build faults

package verify_test

import "hash/crc32"

// seedOf returns a scenario's seed, which depends on nothing but its name.
func seedOf(scenario string) uint64 {
	if seed, kept := keptSeeds[scenario]; kept {
		return seed
	}
	return uint64(crc32.ChecksumIEEE([]byte(scenario)))
}

// keptSeeds are older than that rule, and stay so that these scenarios keep drawing the same faults. A new scenario needs none.
var keptSeeds = map[string]uint64{
	"none": 101, "kill": 102, "terminate": 103, "restart": 104, "pause": 105, "wipe": 106, "old-folder": 107,
	"bit-flip": 108, "truncate": 109, "full-disk": 110, "failed-sync": 111, "slow-disk": 112, "isolate": 113,
	"cut": 114, "one-way-cut": 115, "control-member": 116, "control-outage": 117, "kill-all": 118,
	"unconfirmed-both": 119, "unconfirmed-one": 120, "unconfirmed-neither": 121, "stalled-interior": 122,
	"slow-secondary": 123, "paused-primary": 124, "cut-off-primary": 125, "muted-primary": 126, "lone-survivor": 127,
	"grow": 128, "interrupted-move": 129, "drain": 130, "remove": 131, "replace": 132, "rolling-restart": 133,
	"control-folder": 134, "control-replace": 135, "control-rollback": 136, "control-loss": 137, "members-loss": 138,
	"backup": 139, "faulty-move": 140, "import": 141, "stale-members": 142, "restored": 143, "own-etcd": 144,
	"all-disks-full": 145, "sorted-import": 146, "control-cut": 147, "wrong-region": 148, "silent-regions": 149,
	"one-region": 150, "third-disk": 151, "hung-disks": 152, "hung-failover": 153, "second-cluster": 154,
	"stopped-clock": 155, "disk-rollback": 156, "failover-rollback": 157, "lagging-rollback": 158,
	"layout-rollback": 159, "wrong-clock": 160, "reused-id": 161, "forwarder": 162, "lone-recover": 163,
}
