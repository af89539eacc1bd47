package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/shard"
)

// shrinking is a memory that takes removals of members too.
type shrinking struct{ *memory }

func (m shrinking) Apply(e shard.Effect) {
	e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
	if m.memory.Apply(e); e.Kind == shard.DeleteElement {
		delete(m.elements, string(e.Key))
		m.sorted = nil
	}
}

func (m shrinking) do(format string, args ...any) string {
	return runnerWith(WriteBudget()).do(m, fmt.Sprintf(format, args...))
}

var memberName = regexp.MustCompile(`member\d{4}`)

func (m shrinking) checkHead(t *testing.T, after string) {
	t.Helper()
	for _, name := range memberName.FindAll(m.rows["z"].Value, -1) {
		if m.do("ZSCORE z %s", name) == "$-1\r\n" {
			t.Fatalf("after %s, the head names %s, which was removed", after, name)
		}
	}
	for _, walk := range []string{"ZRANGEBYSCORE z -inf +inf", "ZREVRANGEBYSCORE z +inf -inf"} {
		if got, want := strings.Count(m.do("%s", walk), "member"), len(m.elements)/2; got != want {
			t.Fatalf("after %s, %s gives %d of %d members", after, walk, got, want)
		}
	}
}

func TestAHeadNamesNoRemovedMember(t *testing.T) {
	const members = 300
	for _, scores := range []int{1, 40} {
		m, rng := shrinking{newMemory()}, rand.New(rand.NewPCG(1, 2))
		add := func() string { return fmt.Sprintf("ZADD z %d member%04d", rng.IntN(scores), rng.IntN(2*members)) }
		for range 400 {
			for len(m.elements) < 2*members {
				m.do("%s", add())
			}
			lowest, highest := memberName.FindString(m.do("ZRANGE z 0 0")), memberName.FindString(m.do("ZRANGE z -1 -1"))
			commands := []string{
				add(), "ZPOPMIN z", "ZPOPMAX z 3", "ZREMRANGEBYRANK z 0 4", "ZREMRANGEBYRANK z -2 -1", "ZREMRANGEBYSCORE z 39 +inf",
				"ZREM z " + lowest, "ZREM z " + highest, "ZINCRBY z 2 " + lowest, "ZINCRBY z -2 " + highest,
			}
			command := commands[rng.IntN(len(commands))]
			m.do("%s", command)
			m.checkHead(t, command)
		}
	}
}

// withEarlierBounds returns a set that has lost its first and last members, and whose bounds were made from their places.
func withEarlierBounds(bounds func(lowest, highest []byte) (floor, ceiling []byte)) shrinking {
	m := shrinking{newMemory()}
	for i := range 200 {
		m.do("ZADD z 1 member%04d", i)
	}
	m.do("ZREM z member0000 member0199")
	var score []byte
	m.Walk([]byte("z"), shard.Walk{Prefix: placePrefix}, func(name, value []byte) bool {
		score = itemOf(name, value).value
		return false
	})
	floor, ceiling := bounds(item{[]byte("member0000"), score}.place(), item{[]byte("member0199"), score}.place())
	row := m.rows["z"]
	_, old := cutCount(row.Value)
	row.Value = appendBytes(appendBytes(row.Value[:len(row.Value)-len(old)], floor), ceiling)
	m.rows["z"] = row
	return m
}

func TestAWriteReplacesBoundsThatAnEarlierReleaseTookFromRemovedMembers(t *testing.T) {
	m := withEarlierBounds(func(lowest, highest []byte) ([]byte, []byte) { return justAbove(lowest), highest })
	m.do("ZREM z member0100")
	m.checkHead(t, "a write")
}

// An earlier release made an added member the floor, and left it there when the member was removed.
func TestAWriteReplacesAFloorThatAnEarlierReleaseTookFromAnAddedMember(t *testing.T) {
	m := withEarlierBounds(func(lowest, _ []byte) ([]byte, []byte) { return lowest, nil })
	m.do("ZREM z member0100")
	m.checkHead(t, "a write")
}
