package wan

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

func TestTablesAreTakenAsPeopleMeasureThem(t *testing.T) {
	want := placement.Distances{Regions: []shard.Region{"a", "b"}, RTT: [][]float64{{0, 70.5}, {70.5, 0}}}
	for _, input := range []string{
		`{"regions":["a","b"],"rtt_ms":[[0.4,70],[71,0.4]]}`,
		`{"regions":["a","b"],"rtt_ms":[[null,70.5],[null,null]]}`,
		`{"regions":["a","b"],"rtt_ms":[[0,0],[70.5,0]]}`,
		`{"regions":["a "," b"],"rtt_ms":[[2,7.05e1],[70.50,12]]}`,
	} {
		if p, err := parse([]byte(input)); err != nil || !p.Distances().Equal(want) {
			t.Errorf("%s: got %v and %v, want %v", input, p.Distances(), err, want)
		}
	}
}

func TestATableThatWouldBeMisreadIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		`{"regions":["a","b"],"rtt_ms":[[0,0.07],[0.07,0]]}`:                 "in seconds",
		`{"regions":["a","b"],"rtt_ms":[[0,70],[70,0]],"Regions":["c","d"]}`: `"Regions" is given twice`,
		`{"regions":["eu-west","EU-West"],"rtt_ms":[[0,70],[70,0]]}`:         "other capitals",
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v, want an error with %q", text, err, want)
		}
	}
}
