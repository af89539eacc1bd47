package folder

import "github.com/cascade-kv/cascade/internal/shard"

const (
	seatsName     = "seats"
	maxSeatsBytes = 256 << 20
)

// Seats holds what each of a node's copies remembers of its shard's configs.
type Seats map[shard.ID]shard.Seats

// LoadSeats returns what was last saved, or nothing if that is missing or damaged.
func (f *Folder) LoadSeats() (Seats, error) { return loadOptional[Seats](f, seatsName, maxSeatsBytes) }

// SaveSeats replaces the seats durably.
func (f *Folder) SaveSeats(seats Seats) error {
	var table shardTable[shard.Seats]
	table.update(seats)
	return f.save(seatsName, table.text(), new([]byte))
}

// Boots returns every boot that is Verified.
func (f *Folder) Boots() (boots []shard.BootID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, b := range f.boots {
		boots = append(boots, b.Boot)
	}
	return boots
}
