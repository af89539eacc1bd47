package sim

import (
	"bytes"
	"maps"
	"slices"
	"strconv"

	"github.com/cascade-kv/cascade/internal/server/script"
	"github.com/cascade-kv/cascade/internal/shard"
)

// interpreter serves all nodes. Whether it has cached a script changes only a few of that script's visits.
var interpreter = script.New(shard.MaxBatchBytes, shard.MaxBatchBytes)

// countingScript is the only script that the model knows. It idles for ARGV[1] rounds, and then increments the keys
// in the rest of ARGV, which it has not declared, and last its own key. It returns the sum of the results.
const countingScript = `for _ = 1, ARGV[1] do end
local sum = 0
for i = 2, #ARGV do sum = sum + redis.call('incr', ARGV[i]) end
return sum + redis.call('incr', KEYS[1])`

func modelScript(after rows, op shard.Op, position shard.Position) (sum int64) {
	const firstKey = 4 // Behind the name, the source, the number of keys and the rounds.
	words, _, _, _ := shard.Command(op.Value).Unpack(nil)
	for _, key := range append(words[firstKey:], op.Key) {
		row := after[string(key)]
		n, _ := strconv.ParseInt(string(row.Value), 10, 64)
		after[string(key)] = shard.Row{Value: strconv.AppendInt(nil, n+1, 10), Version: position, ExpiresAt: row.ExpiresAt}
		sum += n + 1
	}
	return sum
}

// EachKey implements replica.State.
func (s diskState) EachKey(id shard.ID, prefix []byte, _ func(int) bool, visit func(shard.Row) bool) error {
	all := s.states[id].rows
	for _, key := range slices.Sorted(maps.Keys(all)) {
		row := all[key]
		if row.Key = []byte(key); bytes.HasPrefix(row.Key, prefix) && !visit(row) {
			break
		}
	}
	return nil
}
