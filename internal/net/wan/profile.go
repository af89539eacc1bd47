// Package wan emulates long links on one machine: delay, jitter, and the stalls
// that packet loss causes in a TCP stream.
package wan

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/textfile"
)

const (
	maxDelayMillis = float64(placement.MaxRoundTrip / time.Millisecond)
	maxLossPercent = 50
)

// Profile describes the links between regions.
type Profile struct {
	Regions []shard.Region `json:"regions"`
	RTT     [][]float64    `json:"rtt_ms"`
	Jitter  float64        `json:"jitter_ms"` // The most that is added to a round trip.
	Loss    float64        `json:"loss_pct"`  // Of packets, each way.
}

// Load reads a file shaped like regions.json.
func Load(path string) (*Profile, error) {
	data, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read the table of regions: %w", err)
	}
	p, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("table of regions %s: %w", path, err)
	}
	return p, nil
}

// Distances returns the round trips, for placement. A nil Profile has none.
func (p *Profile) Distances() placement.Distances {
	if p == nil {
		return placement.Distances{}
	}
	return placement.Distances{Regions: p.Regions, RTT: p.RTT}
}

func parse(data []byte) (*Profile, error) {
	var p Profile
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&p); err != nil {
		return nil, fmt.Errorf("not shaped like regions.json: %w", explain(err, data))
	}
	switch repeated := repeatedField(data); {
	case !utf8.Valid(data): // The decoder would alter the name, which then matches no node's region.
		return nil, errors.New("it is not UTF-8; save it again in that encoding")
	case decoder.More():
		return nil, errors.New("there is more text after the closing brace")
	case repeated != "":
		return nil, fmt.Errorf("%q is given twice", repeated)
	case len(p.Regions) == 0:
		return nil, errors.New("regions is empty")
	case len(p.RTT) != len(p.Regions):
		return nil, fmt.Errorf("rtt_ms has %d rows for %d regions", len(p.RTT), len(p.Regions))
	case p.Jitter < 0 || p.Jitter > maxDelayMillis:
		return nil, fmt.Errorf("jitter_ms is %v, and must be from 0 to %v", p.Jitter, maxDelayMillis)
	case p.Loss < 0 || p.Loss > maxLossPercent:
		return nil, fmt.Errorf("loss_pct is %v, and must be from 0 to %d", p.Loss, maxLossPercent)
	}
	if err := p.settleTable(data); err != nil {
		return nil, err
	}
	return &p, nil
}

// repeatedField returns a field of which encoding/json has silently taken the last value, or "".
func repeatedField(data []byte) string {
	decoder, seen := json.NewDecoder(bytes.NewReader(data)), map[string]bool{}
	for _, err := decoder.Token(); err == nil && decoder.More(); err = decoder.Decode(new(json.RawMessage)) {
		token, _ := decoder.Token()
		field, _ := token.(string)
		if seen[strings.ToLower(field)] {
			return field
		}
		seen[strings.ToLower(field)] = true
	}
	return ""
}

// explain says where in data the decoder failed, and leaves Go's types out.
func explain(err error, data []byte) error {
	line := func(offset int64) int { return 1 + bytes.Count(data[:min(int(offset), len(data))], []byte{'\n'}) }
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", line(syntax.Offset), err)
	}
	if kind, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: %s cannot hold this %s", line(kind.Offset), cmp.Or(kind.Field, "the file"), kind.Value)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("it is empty")
	}
	return err
}
