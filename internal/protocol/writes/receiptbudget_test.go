package writes

import "testing"

// indebted is the budget of a node that has applied 16 MiB too much for another primary.
func indebted() *receiptBudget {
	b := &receiptBudget{bytes: DefaultReceiptBytes, resting: DefaultReceiptBytes/2 + 1}
	b.tick()
	b.add(0, maxShardBytes, false)
	return b
}

func TestAShardKeepsItsShareOfWritesWhateverOthersHaveSpent(t *testing.T) {
	const ticks, greedy, modest, outcome = 100, 1, 2, 50
	b, taken := indebted(), 0
	for tick := range ticks {
		for ; !b.spent(greedy, 1); taken += outcome {
			b.add(greedy, outcome, true)
		}
		if b.spent(modest, 1) {
			t.Fatalf("a shard with one write in each tick is refused in tick %d", tick)
		}
		b.add(modest, outcome, true)
		b.tick()
	}
	if all := ticks * b.allowance(); taken < all/8 || taken > all/3 {
		t.Errorf("a greedy shard took %d bytes of the %d for all members", taken, all)
	}
}
