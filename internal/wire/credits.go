package wire

import "time"

// Grant is no request. A primary answers no call with it, to tell a link of shard.Level5 its Credits.
const Grant Verb = 56

// Credits size the window of writes that a link may have in flight to a primary. Package credit has the rules.
type Credits struct {
	Spare  int           // Beyond those that the link has earned.
	Burst  int           // Further ones, while the link's writes meet no queue.
	Commit time.Duration // How long the writes that are confirmed next have taken since their step.
	Rate   int           // The link's part of the operations that the primary takes in a second, while its followers limit those. Otherwise zero.
}

// Response returns the message that grants the credits.
func (c Credits) Response() *Response { return &Response{Call: noCall, Verb: Grant, Credits: c} }

func (c *codec) credits(credits *Credits) {
	number(c, &credits.Spare)
	number(c, &credits.Burst)
	number(c, &credits.Commit)
	number(c, &credits.Rate)
	if credits.Spare <= 0 || credits.Rate < 0 || credits.Burst < 0 || credits.Commit < 0 {
		c.fail()
	}
}
