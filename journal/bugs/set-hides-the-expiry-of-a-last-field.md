# A SET can hide the expiry of a hash's last field

Status: open.

**Found by** reading [the fix for other keys](expiry-before-a-set-is-not-announced.md).

**How it shows.** The last field of a hash expires, and a `SET` of that key comes before the sweep, which is usually within 50 ms. The key is not announced as expired.
By the code, the same goes for a key whose life of over 10 s ends before its own write has been applied.

**Cause.** A put looks only at its key's own deadline. Whether all of a hash's fields are due takes a walk of them, which must come before the write's effects.

**A fix to try.** Evaluate the write again, with a look at that key before the put.

**Test.** `TestAHashWhoseLastFieldExpiresJustBeforeASetIsAnnounced`, which is expected to fail.
