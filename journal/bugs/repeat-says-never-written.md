# The repeat of an unknown write said that it would never be written

Status: fixed.

The tester of the Go client paused both secondaries, and repeated an increment under its `RequestID` after `ErrUnknown`. The third call
got `ErrUnavailable`, and the increment committed two seconds later.

A refusal speaks for one call, and the client worded it as if it spoke for the write. Looking the id up at the primary would not be enough:
the first call may still be in a forwarder or in the network, and many refusals never reach a primary.

A named write that gets no outcome now ends as `ErrUnknown`, with the refusal as its reason. [A refused token](refused-token-says-never-written.md) counts too.

The first call under a name can no longer fail with `ErrUnavailable` or `ErrOverloaded`, since no client can know that it is the first.

`TestCluster/Straight/RepeatStaysUnknown` shows it. `cascade verify` no longer excuses a refused repeat from the Go client.
