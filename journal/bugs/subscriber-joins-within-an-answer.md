# A new subscriber neither gets a message nor has to read its writes

Status: fixed.

**How it showed.** It was found by reading the code against the promise that reads after a confirmation show all that came before the first message. No record of a real cluster has shown it.

**Cause.** A feed lets go of the hub's lock between the messages of one answer, and moved its position only after the last. A subscriber could join in between, on a channel that another already had.
It missed the messages that had been handed out, and its session was bound only to the position before them. A quick read from another follower could then lack a write that no message would announce.
A node or gateway has one session for all subscribers, so only separate sessions of one Go client were exposed.

**Fix.** A feed's position moves with each message. `TestASubscriberWhoJoinsWithinAnAnswerObservesWhatItMissed` fails without that.
