package node_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/cascade-kv/cascade"
)

// BenchmarkColdCollection removes a thousand fields that are on the device. A bystander's writes should not wait for them. Give it -benchtime 1x.
func BenchmarkColdCollection(b *testing.B) {
	c := startLarge(b, largeShards, 0)
	key := "{1}hash" // Not in the bystander's shard, whose writes would keep their order behind it.
	c.load(100_000, 1, func(_ string, i int) cascade.Op {
		return cascade.HSetOp(key, map[string][]byte{strconv.Itoa(i): filler()})
	})
	c.chill(deviceDelay)
	fields := make([]string, 1000)
	for i := range fields {
		fields[i] = strconv.Itoa(i)
	}
	_, err := c.Batch(b.Context(), cascade.CheckOp(key, cascade.IfExists())) // The head is then cached, and gives no warning.
	c.check(err)
	c.measure(b, func() {
		time.Sleep(100 * time.Millisecond)
		if w, err := c.HDel(b.Context(), key, fields); err != nil || w.Results[0] != int64(len(fields)) {
			b.Fatal(w, err)
		}
	})
}
