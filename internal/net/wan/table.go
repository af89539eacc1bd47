package wan

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// noiseMillis is how far two measurements of a short link may differ.
const noiseMillis = 10

// leastLongestMillis is above any round trip on Earth in seconds, and below any between regions in milliseconds.
const leastLongestMillis = 0.5

// settleTable turns round trips as they were measured into a symmetric table with zeros
// on its diagonal. data is the file, in which a null differs from a zero.
func (p *Profile) settleTable(data []byte) error {
	var given struct {
		RTT [][]*float64 `json:"rtt_ms"`
	}
	if err := json.Unmarshal(data, &given); err != nil {
		return err
	}
	for i, name := range p.Regions {
		p.Regions[i] = shard.Region(strings.TrimSpace(string(name)))
	}
	for i := range p.Regions {
		if err := p.checkRow(i); err != nil {
			return err
		}
	}
	for i, from := range p.Regions {
		for j, to := range p.Regions[:i] {
			low, high := min(p.RTT[i][j], p.RTT[j][i]), max(p.RTT[i][j], p.RTT[j][i])
			switch {
			case high == 0 && (given.RTT[i][j] == nil || given.RTT[j][i] == nil):
				return fmt.Errorf("rtt_ms holds a null between %s and %s; give that round trip at least one way", from, to)
			case low == 0: // Only half of the table was filled in.
				low = high
			case high > 2*low+noiseMillis: // A round trip covers both ways, so one of the two is a slip.
				return fmt.Errorf("rtt_ms from %s to %s is %v, but %v the other way; check which is right", from, to, p.RTT[i][j], p.RTT[j][i])
			}
			p.RTT[i][j], p.RTT[j][i] = (low+high)/2, (low+high)/2
		}
	}
	for i, row := range p.RTT {
		if row[i] > noiseMillis && row[i] >= slices.Max(row)/2 {
			return fmt.Errorf("rtt_ms from %s to itself is %v, as if it were far away; check the order of the columns", p.Regions[i], row[i])
		}
		row[i] = 0
	}
	if longest := slices.Max(slices.Concat(p.RTT...)); 0 < longest && longest < leastLongestMillis {
		return fmt.Errorf("the longest round trip in rtt_ms is %v, as within one building; if the table is in seconds, multiply it by 1000", longest)
	}
	return nil
}

// checkRow assumes that the rows before i are valid.
func (p *Profile) checkRow(i int) error {
	from, row := p.Regions[i], p.RTT[i]
	switch {
	case from == "":
		return fmt.Errorf("region %d has no name", i+1)
	case slices.Index(p.Regions, from) != i:
		return fmt.Errorf("region %s is listed twice", from)
	case slices.ContainsFunc(p.Regions[:i], func(r shard.Region) bool { return strings.EqualFold(string(r), string(from)) }):
		return fmt.Errorf("region %s is listed twice, with other capitals", from)
	case len(row) != len(p.Regions):
		return fmt.Errorf("the rtt_ms row of %s has %d values for %d regions", from, len(row), len(p.Regions))
	}
	for j, to := range p.Regions {
		if row[j] < 0 || row[j] > maxDelayMillis {
			return fmt.Errorf("rtt_ms from %s to %s is %v, and must be from 0 to %v", from, to, row[j], maxDelayMillis)
		}
	}
	return nil
}
