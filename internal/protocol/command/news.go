package command

import (
	"encoding/binary"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
)

// KeyNews is what a listener learns of a key that has changed. It shows no value.
type KeyNews struct {
	Type shard.Type // Without shard.Large. A deleted key counts as a string.
	Size int        // The members that a collection has now.
}

func newsOf(effect *shard.Effect) KeyNews {
	if !effect.Type.IsCollection() {
		return KeyNews{}
	}
	return KeyNews{effect.Type &^ shard.Large, Size(shard.Row{Value: effect.Value})}
}

// Payload returns the news as a message has it.
func (n KeyNews) Payload() []byte { return binary.AppendUvarint([]byte{byte(n.Type)}, uint64(n.Size)) }

// NewsIn undoes Payload.
func NewsIn(payload []byte) KeyNews {
	if len(payload) == 0 {
		return KeyNews{}
	}
	size, _ := cutCount(payload[1:])
	return KeyNews{shard.Type(payload[0]), size}
}

// bareKey returns the key that is only a tag. A deletion of the tag is told as one of that key, since a listener's keys are known only by their hashes.
func bareKey(tag []byte) []byte {
	if database := shard.DatabaseOfTag(tag); database != 0 {
		return database.Prefix()
	}
	return slices.Concat([]byte("{"), tag, []byte("}"))
}

// NewsOfKeys returns a message for the last change that some entries make to each wanted key, with the key as its
// channel. The messages are in entries that keep their positions, and not their hashes.
func NewsOfKeys(entries []shard.Entry, wanted func(shard.ChannelHash) bool) (kept []shard.Entry) {
	told := map[string]bool{}
	var changes, messages []shard.Effect
	for _, e := range slices.Backward(entries) {
		changes, messages = changes[:0], messages[:0]
		for effect := range e.Effects() {
			if effect.Kind == shard.DeleteTag {
				effect = shard.Effect{Kind: shard.Delete, Key: bareKey(effect.Key)}
			}
			if effect.Kind.OfRow() && wanted(shard.Message{Channel: effect.Key}.Hash()) {
				changes = append(changes, effect)
			}
		}
		for _, effect := range slices.Backward(changes) {
			if !told[string(effect.Key)] {
				told[string(effect.Key)] = true
				messages = append(messages, shard.Message{Channel: effect.Key, Payload: newsOf(&effect).Payload()}.Effect())
			}
		}
		if len(messages) > 0 {
			kept = append(kept, shard.Draft{Epoch: e.Epoch, Time: e.Receipt().Time, Effects: messages}.After(shard.Point{Position: e.Position - 1}))
		}
	}
	slices.Reverse(kept)
	return kept
}
