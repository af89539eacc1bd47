# A crash let a copy that was given up pass for a whole one

Status: fixed.

**Found by** a review of [giving up a copy](follower-needs-room-twice.md), and reproduced in the simulator. No run lost a write by it.

**Cause.** The copy was marked as refilled only after its log and its state had gone, and the mark reached the disk up to 2 s after that. A crash in between left a copy with no mark.
It was either the old state without its log, or an empty one that a lagging donor could then refill.

**What such a copy could do.**

| Part | Verdict |
|---|---|
| Answer a read | No. It is a true state at an earlier position, and needs a new proof like any other. |
| Acknowledge as a member | No. It was not listed when it was freed (S11), and the restart gives it a new boot (S8). |
| Witness a recovery | The same as with no crash, since a recovery never reads the mark. Its intents are kept. The commits past its log are by then 2 s old, so others have witnessed them (S13). |
| Speak for its disk in a rebuild of the control store | **Yes.** A loss would also need every node that has held its last entries since to be lost, or unknown to the rebuild. |

**Fix.** The mark is durable before the log is emptied. A crash just after it leaves a whole copy that is marked, until its next proof.

**Cost.** The space comes back up to 2 s later.

**Test.** `TestS11AGivenUpCopyDoesNotSpeakForItsDiskAfterACrash` cuts the power after each of the two steps.
