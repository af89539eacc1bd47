package migrate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/admin/rdb"
	"github.com/cascade-kv/cascade/internal/shard"
)

// dumpsAtOnce bounds the values that are in memory.
const dumpsAtOnce = 256

// dump is a key as the source had it at an offset.
type dump struct {
	rdb.Key
	at      offset
	payload []byte // Nil if the key is absent or foreign.
}

// visit does nothing for an absent key.
func (d *dump) visit(visit rdb.Visitor) error {
	switch {
	case d.payload != nil:
		return rdb.ReadDump(&d.Key, d.payload, visit)
	case d.Foreign != "":
		return visit(&d.Key)
	}
	return nil
}

func isForeign(kind value) bool {
	return !slices.Contains([]string{"none", "string", "hash", "set", "zset"}, string(kind.text))
}

// eachDump fetches keys. It asks for their types first, so that a busy list is not sent again and again.
func (f *follower) eachDump(ctx context.Context, keys []string, take func(*dump) error) error {
	for keys := range slices.Chunk(keys, dumpsAtOnce) {
		var questions, transactions [][]string
		for _, key := range keys {
			questions = append(questions, []string{"TYPE", key})
		}
		kinds, err := f.askDatabase(ctx, questions)
		if err != nil {
			return err
		}
		for i, key := range keys {
			if !isForeign(kinds[i]) {
				transactions = append(transactions, dumpTransaction(key)[:]...)
			}
		}
		replies, err := f.askDatabase(ctx, transactions)
		for i := 0; i < len(keys) && err == nil; i++ {
			d := &dump{Key: rdb.Key{Database: f.Database, Name: []byte(keys[i])}}
			if isForeign(kinds[i]) {
				d.Foreign = "a " + string(kinds[i].text)
			} else {
				if err := d.fill(replies[dumpCommands-1]); err != nil {
					return err
				}
				if replies = replies[dumpCommands:]; d.at < f.at {
					return errWentBack
				}
			}
			err = take(d)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

const dumpCommands = 6

// dumpTransaction has one key, since a cluster allows only one slot. Its reply is for fill.
func dumpTransaction(key string) *[dumpCommands][]string {
	return &[...][]string{{"MULTI"}, {"TIME"}, {"PTTL", key}, {"DUMP", key}, {"ROLE"}, {"EXEC"}}
}

func (d *dump) fill(replies value) (err error) {
	now, lifetime := replies.at(0), replies.at(1).number()
	if d.payload = replies.at(2).text; lifetime >= 0 {
		d.ExpiresAt = timeIn(now) + shard.WallTime(lifetime)
	}
	d.at, err = offsetIn(replies.at(3))
	return err
}

// timeIn reads a reply to TIME.
func timeIn(reply value) shard.WallTime {
	return shard.WallTime(reply.at(0).number()*1000 + reply.at(1).number()/1000)
}

func (f *follower) askDatabase(ctx context.Context, commands [][]string) ([]value, error) {
	replies, err := f.source.pipeline(ctx, slices.Insert(commands, 0, []string{"SELECT", fmt.Sprint(f.Database)}))
	return replies[1:], err
}

// copyAgain replaces keys with what the source has now. The stream's commands on them up to that moment are then passed over.
func (f *follower) copyAgain(ctx context.Context, keys map[string]struct{}) error {
	maps.DeleteFunc(f.copiedAt, func(_ string, at offset) bool { return at <= f.at })
	l := loader{round: f.newRound(), stored: f.stored}
	err := f.eachDump(ctx, slices.Collect(maps.Keys(keys)), func(d *dump) error {
		f.stored.remove(d.Name)
		if f.copiedAt[string(d.Name)] = d.at; misnamed(d.Name) == "" {
			l.add(deletion(d.Name))
		}
		return d.visit(func(key *rdb.Key) error { return l.store(ctx, key) })
	})
	return cmp.Or(err, l.finish(ctx))
}
