package machine

import (
	"os"
	"strings"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
)

// ID returns the kernel's boot id. Only Linux has one.
var ID = sync.OnceValue(func() shard.MachineID {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return shard.MachineID(strings.TrimSpace(string(id)))
})
