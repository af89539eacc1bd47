# A short note in shared memory crashed every node of its machine

Status: fixed.

`c8817e44` leaves a note of under 80 bytes for a folder whose path has under 32 characters. With one of 72 to 79 bytes in shared memory, every node of that user panicked at its start, until the machine was rebooted.

A node read each file there before it looked at the file's suffix. The head decodes from fewer bytes than the 80 that it is given, and the path was then sliced from beyond the end. The tests of upgrades passed because their paths are long.
A node now reads only the notes of its own format, and takes one that is shorter than a head for an empty one.

The seeds of `FuzzNote` show it. The other decoders of files now have [fuzz tests](../../docs/testing.md) too.
