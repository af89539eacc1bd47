package bench

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

func TestAMergeAddsUpTheBurstsOfSomeRegions(t *testing.T) {
	m := newMerger(Selection{})
	admit := func(region shard.Region, b Burst) error {
		return m.admit(&head{Share: Share{Region: region, Part: 1, Parts: 1}, Portion: 0.25, Setup: Setup{Options: Options{Burst: b}}})
	}
	moved := Burst{ReadRate: 1000, At: time.Minute, For: time.Minute}
	for _, err := range []error{admit("calm", Burst{}), admit("near", moved), admit("next", moved)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if want := (Burst{ReadRate: 500, At: moved.At, For: moved.For}); m.burst != want {
		t.Errorf("the burst is %+v, want %+v", m.burst, want)
	}
	moved.At *= 2
	if admit("late", moved) == nil {
		t.Error("bursts at different times were merged")
	}
}
