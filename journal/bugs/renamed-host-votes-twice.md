# One wrong clock deleted every key with a lifetime, once its host was renamed

Status: fixed.

**Found by** the tester of recorded histories, on real processes.

**How it showed.** Of three hosts, one was down and one had a clock a year ahead. That one restarted under another host name, as a container that is made anew does. The primary then deleted 100 of 100 keys that had 30 days to live. Two such restarts did the same with no host down.

**Cause.** Votes on the time are kept by host name, for 5 s. After the change, one clock voted under both names, and two clocks are enough to end a life (W3).

**Fix.** A new layout ends the vote of every host that a node has left, and of the voter's own host, which the planner may have joined with another.

**Cost.** The other nodes of such a host have no vote until their next answer.

**Test.** `TestW3AHostThatIsRenamedHasOneVote`.
