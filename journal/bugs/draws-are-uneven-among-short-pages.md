# Random members are uneven among many short pages

Status: open.

**Found by** the check of [the fix for uneven draws](few-members-get-half-of-the-random-draws.md).

**How it shows.** A scan has removed all but many pages of about ten members. Some of those are then drawn 4 times where 100 is fair. [Even draws](../even-draws.md) has the table.

**Cause.** The sampler measures the density of hashes over 16 members, which then span several gaps. Its windows are too wide, and hold more members than they have slots.

**What is left to try.** Counts in the stored form would be exact, and need a feature level. A sampler could also narrow its windows once it meets one that is too full.

**Test.** `TestDrawsAreEvenAmongManyPagesOfAboutTen`.
