# Reads returned keys after their deadline

Status: fixed.

The manual admitted this, and the tester of its admissions measured it. Most linearizable reads found a key 5 ms after its deadline. In a mass
expiry or an outage they found it for up to 5 s, while writes already took it for absent.

A read returned whatever rows its position held, and only the primary's sweep removed them.

A read that meets a row which was due at its arrival now waits for the delete, and refuses with `STALE` if that does not come. Hiding the row was
rejected, because the answer would not be the state at its position. Waiting for the sweep alone was rejected too, because in a mass expiry it is
seconds away. So the node asks the primary to check those keys, in one request for all its waiting reads.

Such a read costs one commit. It cannot be served while the shard has no primary. A scan over many due keys waits for all of them, a thousand to a commit.

`TestNoReadShowsAKeyThatIsDue` shows it, and the `expiry` check of `cascade verify` now allows only the clocks' skew.
