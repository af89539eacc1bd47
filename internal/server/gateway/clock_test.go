package gateway

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestReadingsFollowTheClustersTimeAndShowPauses(t *testing.T) {
	const ms, start = time.Millisecond, shard.WallTime(1_800_000_000_000)
	now, truth := shard.Instant(time.Hour), start
	var r *reading
	for _, step := range []struct {
		name           string
		hidden         time.Duration // The cluster's time moves by this much before the question.
		there, back    time.Duration
		within, paused bool
	}{
		{name: "a slow first answer", there: 200 * ms, back: 200 * ms},
		{name: "a quick one", within: true},
		{name: "a slow question", there: 900 * ms, within: true},
		{name: "a short pause", hidden: 300 * ms, within: true},
		{name: "a long pause", hidden: time.Minute, within: true, paused: true},
		{name: "the time is set back", hidden: -time.Hour, within: true},
	} {
		asked := now
		told := truth + shard.WallTime((step.hidden + step.there).Milliseconds())
		now, truth = now.Add(step.there+step.back), told+shard.WallTime(step.back.Milliseconds())
		r = r.next(asked, told, now)
		if ahead := millis(now) + r.lead - truth; ahead < 0 || step.within && ahead > 2 {
			t.Errorf("%s: the gateway's time is %d ms ahead", step.name, ahead)
		}
		if (r.pausedAt == now) != step.paused {
			t.Errorf("%s: found a pause at %d, and it is %d", step.name, r.pausedAt, now)
		}
		now, truth = now.Add(readClockEvery), truth+shard.WallTime(readClockEvery.Milliseconds())
	}
}
