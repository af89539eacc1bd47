package resp

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/clock"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestLifetimesAreJudgedByTheClustersTime(t *testing.T) {
	f, cluster := newFake(), clock.Wall()+shard.WallTime((365*24*time.Hour).Milliseconds())
	f.rows["k"] = shard.Row{Value: []byte("v"), Version: 1, ExpiresAt: cluster + 100_000}
	_, addr := f.serve(t, Options{TimeOfDay: func() shard.WallTime { return cluster }})
	dial(t, addr).play(`TTL k => :100
		EXPIRE k 200 LT => :0
		EXPIRE k 50 GT  => :0
		EXPIRE k 200 GT => :1`)
}
