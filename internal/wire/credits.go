package wire

import "time"

// These are no requests. A primary answers no call with them, to tell a link its Credits.
const (
	Grant     Verb = 56
	GrantRate Verb = 57 // It also has a Rate, and is only for a link of shard.Level6.
)

// Credits size the window of writes that a link may have in flight to a primary. Package credit has the rules.
type Credits struct {
	Spare  int           // Beyond those that the link has earned.
	Burst  int           // Further ones, while the link's writes meet no queue.
	Commit time.Duration // How long the writes that are confirmed next have taken since their step.
	Rate   int           // The link's part of the operations that the primary takes in a second, while its followers limit those. Otherwise zero.
}

// Response returns the message that grants the credits.
func (c Credits) Response() *Response {
	if c.Rate != 0 {
		return &Response{Call: noCall, Verb: GrantRate, Credits: c}
	}
	return &Response{Call: noCall, Verb: Grant, Credits: c}
}

func (c *codec) credits(verb Verb, credits *Credits) {
	number(c, &credits.Spare)
	number(c, &credits.Burst)
	number(c, &credits.Commit)
	if verb == GrantRate {
		number(c, &credits.Rate)
	} else {
		credits.Rate = 0
	}
	if credits.Spare <= 0 || credits.Rate < 0 || credits.Burst < 0 || credits.Commit < 0 {
		c.fail()
	}
}
