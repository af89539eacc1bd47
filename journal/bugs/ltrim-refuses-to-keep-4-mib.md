# `LTRIM` refuses to keep 4 MiB of a list

Status: open.

**Found by** a comparison with Valkey.

**How it shows.** `LTRIM log 0 499` on 1,600 values of 10 kB gets `TOOLARGE`, and so does keeping 5,000 of 11,000 values of 1 kB. A capped list that has once grown so long is not capped again.

**Cause.** `list.keep` chooses by counts between logging the removals and writing the kept values anew. It does the latter if it removes over 1,000 values and more than it keeps. But a removal logs only a name, and a kept value all its bytes.

**No fix has been tried.** It could remove one by one whenever that fits a write.

**Test.** `TestATrimCostsWhatItRemoves`.
