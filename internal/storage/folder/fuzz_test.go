package folder

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/durable"
)

// FuzzFiles replaces one of a folder's files, and may give it a right checksum.
// The folder is then refused, or a node can start in it and save what it has loaded.
func FuzzFiles(f *testing.F) {
	files := []struct{ name, sound string }{
		{labelNames[0], `{"format":2,"node":"n1","cluster":"c1"}`}, {labelNames[1], `{"format":1,"node":"n1","cluster":"c1"}`},
		{bootsName, ""}, {oldBootsName, `{"anchor":1,"boots":[1,2]}`}, {layoutName, "{}"},
		{standingName, marshal(f, Standing{Floor: 1, CaughtUp: 2, First: 3, Freed: shard.IDSet("").With(1, 9), FreedSince: 2})},
		{intentsName, marshal(f, Intents{1: {Epoch: 2, Nodes: []shard.NodeID{"n2"}}})},
		{seatsName, marshal(f, Seats{1: {}})}, {stopsName, "{}"}, {purgeName, marshal(f, Purge{Began: time.Unix(1, 0), Sealed: 2})},
	}
	for i, file := range files {
		for _, text := range []string{file.sound, "", "null"} {
			f.Add(uint8(i), []byte(text), true)
			f.Add(uint8(i), []byte(text), false)
		}
	}
	f.Fuzz(func(t *testing.T, which uint8, text []byte, sealed bool) {
		fs := vfs.NewMem()
		before := open(t, "node", fs)
		boot(t, before)
		if sealed {
			text = seal(text)
		}
		must(t, errors.Join(before.Close(), durable.WriteFile(fs, before.path(files[int(which)%len(files)].name), text)))
		after, err := Open("node", fs, "n1")
		if err == nil {
			defer after.Close()
			err = loadAndSave(after)
		}
		if err != nil && !sealed {
			t.Errorf("damage kept the node from starting: %v", err)
		}
	})
}

func marshal(f *testing.F, value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		f.Fatal(err)
	}
	return string(text)
}

func loadAndSave(f *Folder) error {
	if err := f.Bind("c1"); err != nil {
		return err
	}
	_, bootErr := f.NewBoot()
	intents, _, intentsErr := f.LoadIntents()
	seats, seatsErr := f.LoadSeats()
	stops, stopsErr := f.LoadStops()
	purge, purgeErr := f.LoadPurge()
	if err := errors.Join(bootErr, intentsErr, seatsErr, stopsErr, purgeErr); err != nil {
		return err
	}
	return errors.Join(f.IntentFile(intents).Save(intents), f.SaveSeats(seats), f.SaveStops(stops), f.SavePurge(purge),
		f.SaveStanding(f.Standing().Freeing(7)))
}
