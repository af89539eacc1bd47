# One node's wrong clock misdated the archive

Status: fixed.

**Found by** the tester of backups, on real processes.

**How it showed.** A node started first, with its clock an hour ahead. Long after that was put right, `restore --at` lacked a write from 5 s before its moment and exited with 0, in six archives of six. `restore --tag` left out live keys that expire within the hour.

**Cause.** The archiver took the time that nodes tell every client. That is the latest that anybody allows for, which is the safe side for request ids and the wrong one here. Dates never go back, so the next hour's writes all got its last moment.

**Fix.** From feature level 4 the archiver and `restore --tag` ask with `AgreedTime`, which a node answers only if another host has confirmed its time. Meanwhile the last answer runs on.
A vote among the nodes' told times would not do, since each passes on the latest that it has heard.

**Cost.** An archiver waits to start, or to finish a base, while no two hosts have agreed on the time since they started.

**Test.** `TestOneNodesWrongClockDatesNothing`.
