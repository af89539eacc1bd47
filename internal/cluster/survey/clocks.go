package survey

import (
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// ClockAdvice comes with a wall clock that is wrong.
const ClockAdvice = "Check the time service on that machine. Keys expire by the median of several hosts' clocks, so one wrong clock is outvoted, and two may not be. " +
	"A primary that hears only one other host, and disagrees with it, refuses writes that set a lifetime."

func (s *Survey) examineClock(f *findings, node shard.NodeID) {
	status := s.Status[node]
	if status == nil || status.ClockSkew.Abs() <= walltime.Tolerance {
		return
	}
	direction := "ahead of"
	if status.ClockSkew < 0 {
		direction = "behind"
	}
	skew := status.ClockSkew.Abs().Round(100 * time.Millisecond)
	f.add(finding{Warning, NeedsAttention, fmt.Sprintf("clock skew: its wall clock is %v %s the other hosts'", skew, direction), ClockAdvice}, node)
}
