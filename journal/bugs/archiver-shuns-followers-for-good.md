# An archiver asked a follower last for good, once it had failed

Status: fixed.

**Found by** the tester of the operator's tools.

**How it showed.** It was found by reading. After a failure of each follower, every base would come from a member.

**Cause.** The list of failed donors was made for commands that end, and was never cleared.

**Fix.** A failure counts for ten minutes.

**Cost.** A donor that stays away costs one more try in that time.

**Test.** `TestADonorThatFailedOnceIsTrustedAgain`.
