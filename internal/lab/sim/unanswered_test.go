package sim

import "testing"

func TestAPrimaryThatTakesNothingInIsReplaced(t *testing.T) {
	for _, shards := range []string{"1", "40"} { // Most of the many rest.
		t.Run(shards, func(t *testing.T) {
			tell(t, `
			cluster nodes=6 shards=`+shards+`
			advance 10s
			unanswered c a
			within 6s primary=c a.member=no size=3 writable=yes
		`)
		})
	}
}

// A flood may keep one link waiting.
func TestAPrimaryThatTakesOthersWritesInStays(t *testing.T) {
	tell(t, `
		cluster nodes=6
		load 500ms
		advance 5s
		unanswered c a
		advance 20s
		expect epoch=1
	`)
}
