# One node with an old file of tokens failed calls that any other would have served

Status: fixed.

**Found by** the tester of clients.

**How it showed.** One follower of a secure cluster lacked a token that had been added while it was down. When another follower restarted, each router that tried the first failed its calls with `NOAUTH`. Watches and subscriptions ended, and at a gateway the word made redis-py send an `INCR` again.

**Cause.** A refused dial was final for every call that waited on it, even for one that had another attempt open. A node's expired certificate did the same.

**Fix.** Such a node counts as down. A call ends with `NOAUTH` before its timeout only once three nodes in a row have refused, or all of a smaller group, while no other is connected. A forwarder, and a gateway for its Go clients, word a refusal of their own credentials as `UNAVAILABLE`.

**Cost.** A client whose token is revoked dials two more nodes before it says so.

**Test.** `TestOneNodesDenialDoesNotSpeakForTheCluster`. `TestACallEndsOnceSeveralNodesDenyItsClient` shows that a bad token still ends a call.
