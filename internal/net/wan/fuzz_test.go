package wan

import (
	"os"
	"testing"
)

// FuzzTable requires that a table of regions which is accepted is square and symmetric, with zeros on its diagonal.
func FuzzTable(f *testing.F) {
	shipped, err := os.ReadFile("../../../deploy/regions.json")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(shipped)
	f.Add([]byte(`{"regions":["a","b"],"rtt_ms":[[0,20],[null,0]]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		p, err := parse(text)
		if err != nil {
			return
		}
		for i := range p.Regions {
			for j := range p.Regions {
				if p.RTT[i][j] != p.RTT[j][i] || p.RTT[i][i] != 0 {
					t.Fatalf("it accepted %v", p.RTT)
				}
			}
		}
	})
}
