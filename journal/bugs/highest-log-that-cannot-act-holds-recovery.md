# After a loss of power, one bad link kept a shard down

Status: fixed.

**Found by** the tester of histories, on real processes. Release `c8817e44` has it too.

**How it showed.** All members lost power under load, and came back. The one with the highest log could not reach the control store, or one of the other members. The shard served nothing for as long as that lasted.

**Cause.** With no disk proved whole, the end of the highest log may have been confirmed, so only its member could propose. Nothing passed those entries on.

**Fix.** Once that member's turn is over, another one fetches them, as it does from a follower that is ahead. It has heard every member, so it guesses nothing.

**Cost.** None. A member of an earlier release does not answer the request, so the wait stays until that one is upgraded.

**Test.** `TestS16TheHighestLogIsFetchedFromAMemberThatCannotAct`.
