package folder

import "github.com/cascade-kv/cascade/internal/shard"

const (
	stopsName     = "stops"
	maxStopsBytes = 64 << 20
)

// LoadStops returns what was last saved, or nothing if that is missing or damaged.
func (f *Folder) LoadStops() (shard.Stops, error) {
	return loadOptional[shard.Stops](f, stopsName, maxStopsBytes)
}

// SaveStops replaces the stops durably.
func (f *Folder) SaveStops(stops shard.Stops) error { return saveJSON(f, stopsName, stops) }
