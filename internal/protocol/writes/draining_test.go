package writes

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAScriptCanDrainACollection(t *testing.T) {
	for _, source := range []string{
		`for i = 1, 3000 do redis.call('zrem', 'z', redis.call('zrangebyscore', 'z', '-inf', 5000, 'limit', 0, 1)[1]) end`,
		`for i = 1, 3000 do redis.call('zrem', 'z', redis.call('zrevrange', 'z', 0, 0)[1]) end`,
		`for i = 1, 1000 do redis.call('zremrangebyscore', 'z', 0, 2500) redis.call('zadd', 'z', 9000 + i, -i) end`,
	} {
		e := newBench(t).prepare(shard.MaxWriteVisits)
		e.run(scriptOp(t, source))
		if e.outcome.Failure != shard.NoFailure || e.outcome.Replies[0][0] == '-' {
			t.Errorf("%s ended with %+v", source, e.outcome)
		}
	}
}

func TestAScriptCanPopThousandsOfMembersOneByOne(t *testing.T) {
	b := newBench(t)
	b.shard.Write(opsOf(t, hugeSize+1, hugeSize, "sadd s [ # ]"))
	for b.later = range shard.WallTime(5) { // The time seeds the draws.
		e := b.prepare(shard.MaxWriteVisits)
		e.run(scriptOp(t, "for i = 1, 2500 do redis.call('spop', 's') end return redis.call('scard', 's')"))
		if e.outcome.Failure != shard.NoFailure || e.outcome.Results[0] != 2*hugeSize-2500 {
			t.Errorf("it ended with %+v", e.outcome)
		}
	}
}
