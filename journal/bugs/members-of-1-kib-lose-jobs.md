# The limit of 1 KiB on members lost Sidekiq's jobs, and failed Celery's chords

Status: fixed.

**Found by** the tester of queues, and the tester of applications.

**How it showed.** A chord whose tasks returned 1,000 characters ended with `ChordError`. Sidekiq logged `TOOLARGE` when it scheduled the retry of a job with 800 bytes of arguments, and the job was gone.

**Cause.** Both keep whole results or jobs as members of a sorted set, and a member could be only as long as a key.

**Fix.** From feature level 6, a member or a field's name may have 64 KiB. [Long members](../long-members.md) has the design. Sidekiq 6.4.1 now retries a failing job of 10,000 bytes and keeps it in its dead set, where the build before lost it.

**Test.** `TestAMemberMayBeAsLongAsItsLevelAllows` and the others in the `longmembers_test.go` of `command`, `state` and `transfer`, `TestACallerOfLevel5IsToldThatItCannotFollowALongMember`, `TestCollectionsAreCarriedWhole`, the fixture of level 6, and the chord in `celery_jobs.py`.

**Cost.** Programs of f1b2a065 cannot read a feed or a snapshot past such a member. A job of over 64 KiB is still refused.
