# A new primary could refuse writes as overloaded

Status: fixed.

`TestAFailoverDoesNotPassForFollowersThatLag` failed on 2 seeds of 30, which came to light when another change moved one of those among its three.

After a failover every follower looks late, and a primary's tick excuses that. If writes came before a new primary's first tick, the throttle judged them first, and set a quota.

A takeover now excuses the followers at once. That costs nothing.
