package node

import "testing"

func TestTheLogsBacklogFollowsTheMemorySetting(t *testing.T) {
	for setting, want := range map[memory]int64{64 << 20: 32 << 20, 384 << 20: 48 << 20, DefaultMemory: 64 << 20} {
		if got := setting.logBacklog(); got != want {
			t.Errorf("a node of %d MiB lets %d MiB of log wait, want %d", setting>>20, got>>20, want>>20)
		}
	}
}
