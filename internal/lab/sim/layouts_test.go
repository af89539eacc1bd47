package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// TestRandomLayoutsAroundARollback changes a shard's holders, differently on each side of a cut, while one side takes over.
// That side then goes silent, and the store goes back. It checks only safety, so a shard may wait for ever.
func TestRandomLayoutsAroundARollback(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		d := &drawnStory{story: &story{requests: make(map[string]*request)}, draw: rand.New(rand.NewPCG(uint64(seed), 77))}
		// A group of ten or more goes on without a silent member, if another has gone back.
		first := fmt.Sprintf("cluster nodes=%d level=%d", pick(d.draw, 6, 7, 9), pick(d.draw, 4, 5, 5, 5))
		if err := d.begin(strings.Fields(first), seed, trace); err != nil {
			return Summary{}, err
		}
		d.lines = []string{first}
		d.changeHolders(anyNode)
		d.say("advance 3s")
		d.say("load 100ms")
		d.say("backup *")
		saved := len(d.store.history[0])
		d.takeOverBehindACut()
		d.restoreStore(min(len(d.store.history[0]), saved+d.draw.IntN(2)))
		if d.err != nil {
			return Summary{}, fmt.Errorf("seed %d: %w\n%s", seed, d.err, strings.Join(d.lines, "\n"))
		}
		return Summary{}, nil
	})
}

// drawnStory makes its lines up as it goes.
type drawnStory struct {
	*story
	draw  *rand.Rand
	lines []string
}

func anyNode(*node) bool { return true }

func (d *drawnStory) say(format string, args ...any) {
	if d.err == nil {
		line := fmt.Sprintf(format, args...)
		d.lines = append(d.lines, line)
		d.play(strings.Fields(line), nil)
	}
}

// sayOf ends a command with the nodes that meet a test, and leaves it out if none does.
func (d *drawnStory) sayOf(command string, meets func(*node) bool) {
	if names := d.names(meets); names != "" {
		d.say("%s %s", command, names)
	}
}

func (d *drawnStory) names(meets func(*node) bool) string {
	var names []string
	for _, n := range d.nodes {
		if meets(n) {
			names = append(names, string(n.ID))
		}
	}
	return strings.Join(names, ",")
}

func (d *drawnStory) wait(milliseconds ...int) { d.say("advance %dms", pick(d.draw, milliseconds...)) }

func (d *drawnStory) firstMember(n *node) bool { return slices.Contains(d.named("a,b,c"), n) }

// changeHolders tells some nodes of a new layout, which keeps the members.
func (d *drawnStory) changeHolders(told func(*node) bool) {
	share := pick(d.draw, 0, 0.4, 0.7, 1)
	holders := d.names(func(n *node) bool {
		_, member := d.store.config(0).Listed(n.ID)
		return member || d.firstMember(n) || d.draw.Float64() < share
	})
	d.sayOf("holders "+holders, func(n *node) bool { return n.process != nil && told(n) })
}

// disturb may change the holders again, or stop a member.
func (d *drawnStory) disturb() {
	switch d.draw.IntN(6) {
	case 0, 1:
		d.changeHolders(func(n *node) bool { return !n.storeCut && d.draw.IntN(5) > 0 })
	case 2:
		d.say("%s %s", pick(d.draw, "restart", "restart", "kill", "crash"), pick(d.draw, d.store.config(0).Members...).Node)
	default:
		return
	}
	d.wait(5, 300, 1500, 3000)
}

// takeOverBehindACut mostly lets the primary's swap land only once it is cut off. The heir is a secondary or a joiner.
func (d *drawnStory) takeOverBehindACut() {
	if d.draw.IntN(4) > 0 {
		d.say("store parks")
	}
	d.changeHolders(anyNode)
	d.wait(5, 1500, 1500)
	d.disturb()
	heir, share := pick(d.draw, "b", "b", "c", "a joiner"), pick(d.draw, 0, 0.3, 0.5)
	if heir == "a joiner" {
		d.say("isolate c")
		d.wait(2000)
	}
	d.sayOf("isolate", func(n *node) bool { return string(n.ID) != heir && (d.firstMember(n) || d.draw.Float64() < share) })
	for range d.draw.IntN(3) {
		d.changeHolders(func(n *node) bool { return n.storeCut })
		if d.draw.IntN(2) == 0 {
			d.say("restart a")
		}
		d.wait(300, 3000)
	}
	d.say("store up")
	d.wait(3000, 8000, 12000)
	d.disturb()
}

// restoreStore cuts off most of the side that has gone on. One of its members may go back too, and is then heard.
func (d *drawnStory) restoreStore(epoch int) {
	config := d.store.config(0)
	silent := map[*node]bool{d.byID[config.Primary().Node]: true}
	for _, n := range d.nodes {
		silent[n] = silent[n] || !n.storeCut && d.draw.IntN(12) > 0
	}
	if len(config.Members) > 1 && d.draw.IntN(3) > 0 {
		back := d.byID[pick(d.draw, config.Members...).Node]
		d.say("rollback-silently %s", back.ID)
		silent[back] = false
	}
	d.say("mend")
	d.sayOf("isolate", func(n *node) bool { return silent[n] })
	d.say("restart-store %d", epoch)
	d.say("start *")
	d.wait(14000)
}
